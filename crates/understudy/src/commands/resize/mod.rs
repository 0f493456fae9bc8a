//! `understudy resize`: make a topology's machines the system's, by moving whole nodes.
//!
//! The command keeps no state. It stores the new shares in the council's roster, and then works out
//! each step from where the nodes are. So it may be stopped at any point, and run again with the
//! same file or another.

mod headway;
mod moving;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use understudy_council::{
    Client, Intent, KeptDirectory, Move, PlannedMove, Prospects, Roster, SeedProgress, Standing,
};
use understudy_placement::{Layout, NodeId};

use self::headway::Headway;
use self::moving::Scene;
use self::plan::{Itinerary, Step};
use crate::enrolment::as_running;
use crate::error::{Error, Result};
use crate::observer::Observer;
use crate::polling::State;
use crate::system::System;
use crate::topology::Topology;
use crate::topology::racks::first_few;

const PAUSE: Duration = Duration::from_millis(200);
/// The command gives up after this long in which no byte was copied and no node moved.
const STALL_LIMIT: Duration = Duration::from_secs(90);
/// Well beyond the time for which the leader remembers a command that has ended.
const RIVAL_LIMIT: Duration = Duration::from_secs(10);
/// For the machines to delete the directories that their nodes have left.
const TIDYING_LIMIT: Duration = Duration::from_secs(10);
const REPORT_PERIOD: Duration = Duration::from_secs(5);

pub async fn run(system: &System, file: &Path, may_join_copies: bool) -> Result<()> {
    let (file, system) = (Topology::read(file)?, &as_running(system).await?);
    let layout = system.layout()?;
    let observer = Observer::new(system)?;
    let council = Client::new(&observer.host, system.council_config()?);
    let (intent, (heard, prospects)) = (watch::Sender::default(), watch::channel(None));
    let repeating = keep_intending(council.clone(), intent.subscribe(), heard);
    let resize = Resize { observer, council, layout, intent, prospects };
    tokio::select! {
        _ = tokio::signal::ctrl_c() => Err(Error::ResizeStopped("it was interrupted".into())),
        Err(error) = repeating => Err(error),
        done = resize.run(&file, may_join_copies) => done,
    }
}

/// Repeats the intent, whatever else the command is waiting for, and passes on each answer.
async fn keep_intending(
    council: Client,
    intent: watch::Receiver<Vec<PlannedMove>>,
    heard: watch::Sender<Option<Prospects>>,
) -> Result<Infallible> {
    let (command, mut answered) = (rand::random(), Instant::now());
    loop {
        let moves = intent.borrow().clone();
        let answer = match council.intend(Intent { command, moves }).await {
            Ok(None) if answered.elapsed() > RIVAL_LIMIT => {
                return Err(Error::AlreadyRunning("another resize".into()));
            }
            Err(error) if answered.elapsed() > STALL_LIMIT => {
                return Err(Error::ResizeStopped(error.to_string()));
            }
            answer => answer.ok().flatten(),
        };
        if answer.is_some() {
            answered = Instant::now();
        }
        heard.send_replace(answer);
        sleep(PAUSE).await;
    }
}

struct Resize {
    observer: Observer,
    council: Client,
    layout: Layout,
    intent: watch::Sender<Vec<PlannedMove>>,
    prospects: watch::Receiver<Option<Prospects>>,
}

/// What is left after one round.
#[derive(Default)]
struct Remainder {
    /// Each completes "waiting for".
    awaited: Vec<String>,
    /// By the copiers and the catch-ups that are under way.
    copied_bytes: u64,
    total_bytes: u64,
}

impl Resize {
    async fn run(mut self, file: &Topology, may_join_copies: bool) -> Result<()> {
        let (before, layout) = (self.observer.system.clone(), self.layout.clone());
        let wanted = |system: &System| {
            let roster = plan::roster_for(system, &layout, file).map_err(Error::NotAResize)?;
            let hosts = plan::hosts_that_join_copies(system, &layout, &roster);
            match may_join_copies || hosts.is_empty() {
                true => Ok(roster),
                false => Err(Error::CopiesTogether(first_few(hosts))),
            }
        };
        self.amend(wanted).await?;
        self.move_nodes().await?;
        self.amend(|system| Ok(plan::without_old_gateways(system))).await?;
        self.wait_for_tidying().await?;
        self.amend(finished).await?;
        conclude(&before, &self.observer.system, &layout);
        Ok(())
    }

    /// A machine that leaves may be switched off, so it must have nothing that may be needed.
    async fn wait_for_tidying(&mut self) -> Result<()> {
        let (began, mut reported) = (Instant::now(), Instant::now());
        loop {
            let Prospects { attending, kept, .. } = self.look().await?;
            let system = &self.observer.system;
            let host_of = |place: u32| &system.topology.machines[place as usize].host;
            let is_awaited = |place: &u32| {
                kept.get(place).is_none_or(|all| all.iter().any(|it| it.may_be_needed))
                    && (system.standing_of(*place) == Standing::Leaving
                        || began.elapsed() < TIDYING_LIMIT)
            };
            let alerts_of = |&place: &u32| {
                kept.get(&place)
                    .into_iter()
                    .flatten()
                    .filter_map(move |it| it.alert_on(host_of(place)))
            };
            let awaited = Vec::from_iter(attending.into_iter().filter(is_awaited));
            if awaited.is_empty() {
                kept.keys().flat_map(alerts_of).for_each(|alert| eprintln!("warning: {alert}"));
                return Ok(());
            }
            let hosts = first_few(awaited.iter().map(|&place| host_of(place)));
            let is_reading = |place| {
                let all: &Vec<KeptDirectory> = kept.get(place)?;
                all.iter().find(|it| it.may_be_needed && it.alert.is_none())
            };
            if began.elapsed() > STALL_LIMIT && awaited.iter().find_map(is_reading).is_none() {
                let alert = awaited.iter().flat_map(alerts_of).next();
                let silence = || format!("it gave up waiting for {hosts} to save the seats");
                return Err(Error::ResizeStopped(alert.unwrap_or_else(silence)));
            } else if reported.elapsed() > REPORT_PERIOD {
                println!("Waiting for the files that were on {hosts} to be read back elsewhere");
                reported = Instant::now();
            }
        }
    }

    /// The leader's next answer.
    async fn look(&mut self) -> Result<Prospects> {
        loop {
            self.prospects.mark_unchanged();
            _ = self.prospects.changed().await;
            let answer = self.prospects.borrow().clone();
            let Some(prospects) = answer else {
                self.observer.find_seats().await?;
                continue;
            };
            self.observer.adopt(Arc::new(prospects.seats.clone()))?;
            return Ok(prospects);
        }
    }

    /// Returns once the council's roster is as `wanted` would have it.
    async fn amend(&mut self, wanted: impl Fn(&System) -> Result<Roster>) -> Result<()> {
        loop {
            self.look().await?;
            let roster = wanted(&self.observer.system)?;
            if roster == self.observer.system.roster() {
                return Ok(());
            }
            _ = self.council.set_roster(roster).await;
        }
    }

    async fn move_nodes(&mut self) -> Result<()> {
        let (mut itinerary, mut reported) = (Itinerary::default(), Instant::now());
        let mut headway = Headway::new(Instant::now());
        loop {
            let Remainder { awaited, copied_bytes, total_bytes } =
                self.round(&mut itinerary).await?;
            let steps = &itinerary.steps;
            if awaited.is_empty() {
                return Ok(());
            }
            let awaited = first_few(awaited);
            if headway.note(Instant::now(), steps.len(), copied_bytes, total_bytes) > STALL_LIMIT {
                return Err(Error::ResizeStopped(format!("it gave up waiting for {awaited}")));
            }
            if reported.elapsed() > REPORT_PERIOD {
                let copied = match [copied_bytes, total_bytes].map(ByteSize) {
                    [_, ByteSize(0)] => String::new(),
                    [copied, total] => format!(" ({copied} of {total})"),
                };
                println!("Moves left: {}. Waiting for {awaited}{copied}", steps.len());
                reported = Instant::now();
            }
        }
    }

    /// Makes the moves that can be made now, of which each cluster has one at most.
    async fn round(&mut self, itinerary: &mut Itinerary) -> Result<Remainder> {
        let prospects = &self.look().await?;
        let nodes = &self.observer.poll().await?;
        let (system, layout) = (&self.observer.system, &self.layout);
        let scene = Scene { system, layout, prospects, nodes };
        let mut left = Remainder::default();

        let with_gateways = plan::with_new_gateways(system, &prospects.rooms);
        if with_gateways != system.roster() {
            _ = self.council.set_roster(with_gateways).await;
            return Ok(Remainder { awaited: vec!["the new gateways".into()], ..left });
        }
        itinerary.follow(system, layout);
        let steps = &itinerary.steps;
        let next = next_steps(&scene, steps);
        let planned =
            |it: &Step| PlannedMove { node: it.node, to: it.to, is_next: next.contains(it) };
        self.intent.send_replace(steps.iter().map(planned).collect());

        let mut moves = Vec::new();
        for (node, _) in system.seats.rebuilding() {
            moves.extend(scene.retreat(node, &moves));
        }
        for step in next {
            if let Some(seed) = seed_for(&scene, step)?.filter(|seed| !seed.is_ready) {
                left.copied_bytes += seed.copied_bytes;
                left.total_bytes += seed.total_bytes;
            }
            match scene.prepare(step, &moves) {
                Ok(wanted) => moves.push(wanted),
                Err(awaited) => left.awaited.push(awaited),
            }
        }
        left.awaited.extend(self.make(&scene, moves).await);
        left.add_unready(&scene);
        Ok(left)
    }

    /// Gives what is awaited after each move, or in its place.
    async fn make(&self, scene: &Scene<'_>, mut moves: Vec<Move>) -> Vec<String> {
        // A drain needs the council, which is best left in peace while one of its members moves.
        if let Some(&member) = moves.iter().find(|it| matches!(it.node, NodeId::Council(_))) {
            moves = vec![member];
        }
        let make = async |wanted @ Move { node, from, to, .. }: Move| {
            let is_up = scene.nodes[&node].state != State::Down;
            let made = moving::make(&self.observer.host, &self.council, wanted, is_up).await;
            made.err().unwrap_or_else(|| {
                println!("Moved {node} from {} to {}", scene.host_of(from), scene.host_of(to));
                format!("{node} to start")
            })
        };
        join_all(moves.into_iter().map(make)).await
    }
}

impl Remainder {
    /// Adds the nodes that are not whole, and the gateways that have yet to be made. A gateway that
    /// is about to be removed may be down.
    fn add_unready(&mut self, scene: &Scene) {
        let machines = &scene.system.topology.machines;
        let mut gateways = Vec::from_iter(machines.iter().map(|machine| 0..machine.gateways));
        for location in scene.system.locations() {
            let (node, place) = (location.node, location.place as usize);
            let stays = !matches!(node, NodeId::Gateway(_)) || gateways[place].next().is_some();
            if stays && !scene.is_whole(node) {
                self.awaited.push(format!("{node} on {} to serve", location.machine.host));
                let worker = scene.nodes[&node].worker.as_ref();
                if let Some(catch_up) = worker.and_then(|it| it.catch_up.as_ref()) {
                    self.copied_bytes += catch_up.copied_bytes;
                    self.total_bytes += catch_up.total_bytes;
                }
            }
        }
        let lacking = (0..).zip(gateways).filter(|(_, lacking)| !lacking.is_empty());
        self.awaited.extend(lacking.map(|(place, _)| scene.lack_of_room(place)));
        self.awaited.sort();
        self.awaited.dedup();
    }
}

/// The next of each cluster and of the council. A node that is not whole goes first, since none of
/// its group can move before it is.
fn next_steps(scene: &Scene, steps: &[Step]) -> Vec<Step> {
    let mut next = BTreeMap::new();
    for step in steps.iter().filter(|step| !scene.is_whole(step.node)).chain(steps) {
        next.entry(scene.group_of(step.node)).or_insert(*step);
    }
    next.into_values().collect()
}

/// Fails if the machine has given up.
fn seed_for<'a>(scene: &Scene<'a>, step: Step) -> Result<Option<&'a SeedProgress>> {
    let NodeId::Worker(worker) = step.node else { return Ok(None) };
    match scene.prospects.rooms.get(&step.to).and_then(|room| room.seeds.get(&worker)) {
        Some(SeedProgress { failure: Some(failure), .. }) => {
            let host = scene.host_of(step.to);
            Err(Error::ResizeStopped(format!("{host} cannot take {worker}: {failure}")))
        }
        seed => Ok(seed),
    }
}

/// This command may have been suspended while another marked more machines as leaving.
fn finished(system: &System) -> Result<Roster> {
    match system.locations().iter().find(|it| system.standing_of(it.place) != Standing::Joined) {
        Some(it) => Err(Error::ResizeStopped(format!("{} still has {}", it.machine.host, it.node))),
        None => Ok(system.roster().finished()),
    }
}

fn conclude(before: &System, after: &System, layout: &Layout) {
    println!("Every node is where it belongs, and is serving.");
    let machines = (0..).zip(&after.topology.machines);
    let left = machines.filter(|(place, _)| after.has_left(*place) && !before.has_left(*place));
    let left = first_few(left.map(|(_, machine)| &machine.host));
    if !left.is_empty() {
        println!("These machines have left, and may be switched off: {left}");
    }
    let mut machines = before.topology.machines.iter().zip(&after.topology.machines);
    if machines.any(|(was, is)| was.workers != is.workers && was.workers.min(is.workers) > 0) {
        println!(
            "The workers that stayed keep their shares of memory and cores until `understudy \
             restart`."
        );
    }
    let sites = after.worker_sites();
    let together = layout.slices().iter().filter_map(|slice| {
        let [one, other] = [slice.primary, slice.fallback].map(|it| sites[it.0 as usize].machine);
        (one == other).then(|| &after.topology.machines[one as usize].host)
    });
    let together = first_few(BTreeSet::from_iter(together));
    if !together.is_empty() {
        eprintln!("warning: with these shares, both copies of some rows are on {together}");
    }
    after.rack_warnings(layout).iter().for_each(|warning| eprintln!("warning: {warning}"));
}
