//! The policy, on fleets of which each machine begins with two workers or none.

use understudy_placement::{CouncilId, Epoch, Incarnation, Layout, Member, Roles, Site, WorkerId};

use super::*;
use crate::state::State;
use crate::{Change, Room};

const HEAL_AFTER: Duration = Duration::from_secs(60);

struct Scene {
    fleet: Fleet,
    state: State,
    survey: Survey,
}

/// Two clusters of three and the council are on the first three machines.
fn scene(racks: &[u32]) -> Scene {
    let layout = Arc::new(Layout::even(6, 3).unwrap());
    let machine =
        |(machine, &rack)| (machine, (format!("m{machine}"), Site { machine, rack: Some(rack) }));
    let workers = layout.workers().map(|it| (it.into(), it.0 % 3));
    let homes = BTreeMap::from_iter(workers.chain((0..3).map(|it| (CouncilId(it).into(), it))));
    let room = |machine| Room {
        free_bytes: 1_000,
        max_workers: 4,
        ports: vec![1, 2, 3],
        stored_bytes: [(WorkerId(machine), 100), (WorkerId(machine + 3), 100)].into(),
        ..Room::default()
    };
    let survey = Survey {
        answers: (0..3).map(|it| (it, true)).collect(),
        ready: homes.keys().copied().collect(),
        attending: (0..racks.len() as u32).map(|it| (it, Some(room(it)))).collect(),
        ..Survey::default()
    };
    let machines = (0..).zip(racks).map(machine).collect();
    let fleet = Fleet { machines, homes, heal_after: HEAL_AFTER };
    Scene { fleet, state: State::initial(layout), survey }
}

impl Scene {
    fn without(mut self, machine: u32) -> Scene {
        self.survey.attending.remove(&machine);
        if machine < 3 {
            self.survey.answers.insert(machine, false);
            self.survey.silent.insert(machine, HEAL_AFTER);
            self.survey.ready.retain(|node| self.fleet.homes[node] != machine);
        }
        self
    }

    fn room(&mut self, machine: u32) -> &mut Room {
        self.survey.attending.get_mut(&machine).unwrap().as_mut().unwrap()
    }

    fn plan(&self) -> Plan {
        policy::plan(&self.fleet, &self.state, &self.survey)
    }

    fn moves(&self) -> String {
        let describe = |it: &Move| format!("{} m{}:{}", it.node, it.to, it.port);
        Vec::from_iter(self.plan().moves.iter().map(describe)).join(", ")
    }

    fn alerts(&self) -> String {
        self.plan().alerts.join("; ")
    }
}

#[test]
fn nodes_are_spread_over_the_emptiest_machines_once_the_time_is_up() {
    let mut scene = scene(&[0, 1, 2, 3, 4]).without(0);
    assert_eq!(scene.moves(), "council-0 m3:1, worker-0 m3:2, worker-3 m4:1");
    for heal_after in [2 * HEAL_AFTER, Duration::ZERO] {
        scene.fleet.heal_after = heal_after;
        assert_eq!(scene.moves() + &scene.alerts(), "");
    }
}

#[test]
fn a_peers_rack_is_used_only_if_there_is_no_other_and_a_peers_machine_never() {
    let mut roomy = scene(&[0, 1, 2, 1, 0]).without(0);
    assert_eq!(roomy.moves(), "council-0 m4:1, worker-0 m4:2, worker-3 m4:3");
    roomy.room(4).free_bytes = 0;
    assert_eq!(roomy.moves(), "");
    assert!(scene(&[0, 1, 2, 1]).without(0).moves().contains("worker-0 m3"));
    let tight = scene(&[0, 1, 2]).without(0);
    assert!(tight.moves().is_empty() && tight.alerts().contains("has one of its peers"));
}

#[test]
fn a_machine_is_given_no_more_than_its_disk_and_its_memory_hold() {
    let limits: [fn(&mut Room); 2] = [|it| it.free_bytes = 200, |it| it.max_workers = 1];
    for limit in limits {
        let mut scene = scene(&[0, 1, 2, 3]).without(0);
        scene.room(3).stored_bytes.clear();
        limit(scene.room(3));
        assert_eq!(scene.moves(), "council-0 m3:1, worker-0 m3:2");
        // The first worker has yet to fill the room that it was given.
        scene.state.apply_all(scene.plan().moves.into_iter().map(Command::Reseat).collect());
        assert_eq!(scene.moves(), "");
        assert!(scene.alerts().starts_with("worker-3 cannot be moved from m0: no machine"));
    }
}

#[test]
fn nothing_moves_while_a_rack_or_many_machines_are_silent() {
    let rack = scene(&[0, 1, 2, 0, 4]).without(0).without(3);
    assert!(rack.moves().is_empty() && rack.alerts().contains("the whole rack of m0"));
    let many = scene(&[0, 1, 2, 3, 4]).without(0).without(1);
    assert!(many.moves().is_empty() && many.alerts().contains("2 machines are silent"));
}

#[test]
fn a_node_stays_if_the_others_could_not_rebuild_it() {
    let scene = scene(&[0, 1, 2, 3, 4, 5, 6, 7]).without(0).without(1);
    assert_eq!(scene.moves(), "");
    assert!(scene.alerts().contains("too few") && scene.alerts().contains("no current copy"));
}

#[test]
fn the_log_refuses_a_move_that_is_repeated_or_would_take_a_last_copy() {
    let Scene { mut state, .. } = scene(&[0, 1, 2, 3]);
    let slice = state.slices.layout().slices()[0];
    let from = Member { worker: slice.primary, incarnation: Incarnation::default() };
    let roles = Roles { standby: None, ..Roles::initial(&slice) };
    let changes = vec![Change { slice: slice.id, from_epoch: Epoch(0), roles, claim: None }];
    state.apply_all(vec![Command::Reconfigure { from, changes }]);
    let nodes: [NodeId; 5] = [
        slice.primary.into(),
        slice.fallback.into(),
        slice.fallback.into(),
        CouncilId(0).into(),
        CouncilId(1).into(),
    ];
    let reseat = |node| Command::Reseat(Move { node, generation: 0, from: 0, to: 3, port: 1 });
    let answers = state.apply_all(nodes.map(reseat).into());
    let moved = Vec::from_iter(answers.iter().map(|it| decode::<bool>(it).unwrap()));
    assert_eq!(moved, [false, true, false, true, false]);
    assert_eq!(State::from_snapshot(&state.to_snapshot()).unwrap().seats, state.seats);
}

#[test]
fn the_log_moves_a_worker_on_purpose_only_if_nothing_relies_on_it() {
    let Scene { mut state, .. } = scene(&[0, 1, 2, 3]);
    let member = |worker| Member { worker: WorkerId(worker), incarnation: Incarnation::default() };
    let drain = |state: &mut State, worker, third_worker: Option<u32>| {
        for slice in Vec::from_iter(state.slices.layout().slices_on(WorkerId(worker)).copied()) {
            let from = member(slice.peer_of(WorkerId(worker)).0);
            let (before, third_worker) =
                (state.slices.roles(slice.id).unwrap(), third_worker.map(member));
            let roles = Roles { acting: from, standby: None, third_worker, ..before };
            let change = Change { slice: slice.id, from_epoch: before.epoch, roles, claim: None };
            state.apply_all(vec![Command::Reconfigure { from, changes: vec![change] }]);
        }
    };
    let can_move = |state: &State, worker| {
        let wanted = Move { node: WorkerId(worker).into(), generation: 0, from: 0, to: 3, port: 1 };
        decode::<bool>(&state.clone().apply_all(vec![Command::Relocate(wanted)])[0]).unwrap()
    };
    assert!(!can_move(&state, 0), "it has not been drained");
    drain(&mut state, 0, None);
    assert!(can_move(&state, 0));
    drain(&mut state, 3, Some(0));
    assert!(!can_move(&state, 0), "it is a third worker");
    assert!(can_move(&state, 3));
    state.nodes.end_incarnation(WorkerId(4).into());
    assert!(!can_move(&state, 3), "a peer has restarted");
}

/// Worker 0 was left alone with the first slice, and has restarted since. Worker 5 is or was its
/// third worker.
fn scene_with_lost_survivor(third_worker: u32) -> Scene {
    let mut scene = scene(&[0, 1, 2, 3]);
    let member = |worker| Member { worker: WorkerId(worker), incarnation: Incarnation::default() };
    let (slice, from) = (scene.state.slices.layout().slices()[0], member(0));
    let third_worker = Some(member(third_worker));
    let roles = Roles { acting: from, standby: None, third_worker, ..Roles::initial(&slice) };
    let changes = vec![Change { slice: slice.id, from_epoch: Epoch(0), roles, claim: None }];
    scene.state.apply_all(vec![Command::Reconfigure { from, changes }]);
    scene.state.nodes.end_incarnation(from.worker.into());
    scene
}

#[test]
fn a_third_worker_that_has_restarted_is_still_relied_on() {
    let mut scene = scene_with_lost_survivor(5).without(2);
    scene.state.nodes.end_incarnation(WorkerId(5).into());
    assert!(scene.alerts().contains("worker-5 cannot be moved"), "{}", scene.moves());
}

#[test]
fn a_worker_goes_back_to_a_record_without_which_a_slice_cannot_come_back() {
    let (mut scene, node) = (scene_with_lost_survivor(2), WorkerId(5).into());
    let moved = Command::Reseat(Move { node, generation: 0, from: 2, to: 3, port: 1 });
    scene.state.apply_all(vec![moved, Command::ReleaseFormerSeats { node, generation: 1 }]);
    let mut moves_for = |slice: usize| {
        let records = [scene.state.slices.layout().slices()[slice].id].into();
        let kept = crate::KeptDirectory { node, may_be_needed: true, alert: None, records };
        scene.survey.kept = vec![(2, kept)];
        scene.moves()
    };
    assert_eq!([moves_for(0), moves_for(1)], ["worker-5 m2:1", ""]);
}

#[test]
fn a_snapshot_from_before_rosters_keeps_its_seats() {
    let Scene { mut state, .. } = scene(&[0, 1, 2, 3]);
    let wanted = Move { node: WorkerId(0).into(), generation: 0, from: 0, to: 3, port: 1 };
    state.apply_all(vec![Command::Reseat(wanted)]);
    let snapshot = state.to_snapshot();
    let (no_roster, earlier) = snapshot.bytes().split_last().unwrap();
    assert_eq!((*no_roster, state.seats.version), (0, 1));
    assert_eq!(State::from_snapshot(&earlier.to_vec().into()).unwrap().seats, state.seats);

    state.apply_all(vec![Command::SetRoster(crate::Roster { revision: 1, ..Default::default() })]);
    assert!(State::from_snapshot(&state.to_snapshot()).unwrap().seats.roster.is_some());
}
