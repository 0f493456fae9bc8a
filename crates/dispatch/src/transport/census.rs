//! What a gateway knows of the workers' processes.
//!
//! A node learns who shares a process only by calling one of its workers. So a gateway calls one
//! stranger on each machine until it knows them, and does not leave that to its first wide query,
//! which would have a task for each worker.

use std::collections::HashMap;

use understudy_host::ProcessId;
use understudy_placement::WorkerId;

use super::Machines;

/// The process in which each worker was last seen. It is kept when that process dies.
#[derive(Default)]
pub struct Census {
    homes: Vec<Option<ProcessId>>,
    sizes: HashMap<ProcessId, usize>,
    /// About how many processes the workers have, if any is known.
    pub processes: Option<usize>,
}

impl Census {
    /// Takes the process of each worker in order, where that is known now.
    pub fn updated(&self, homes: impl Iterator<Item = Option<ProcessId>>) -> Census {
        let earlier = self.homes.iter().copied().chain(std::iter::repeat(None));
        let homes = Vec::from_iter(homes.zip(earlier).map(|(now, earlier)| now.or(earlier)));
        let mut sizes = HashMap::new();
        homes.iter().flatten().for_each(|&process| *sizes.entry(process).or_default() += 1);
        let processes = (homes.len() * sizes.len()).checked_div(sizes.values().sum());
        Census { homes, sizes, processes }
    }

    pub fn neighbours_of(&self, worker: WorkerId) -> Vec<WorkerId> {
        let Some(home) = self.home_of(worker) else { return Vec::new() };
        let all = (0..self.homes.len() as u32).map(WorkerId);
        all.filter(|&other| other != worker && self.home_of(other) == Some(home)).collect()
    }

    /// One worker that is up and has never been seen, from each machine that may share processes.
    pub fn strangers(
        &self,
        machines: &Machines,
        is_up: impl Fn(WorkerId) -> bool,
    ) -> Vec<WorkerId> {
        let all = Vec::from_iter((0..).map(WorkerId).zip(self.homes.iter().copied()));
        let stranger = |machine: &[(WorkerId, Option<ProcessId>)]| {
            let has_loner = machine.iter().flat_map(|(_, home)| home).any(|it| self.sizes[it] == 1);
            let mut unseen = machine.iter().filter(|(_, home)| home.is_none() && !has_loner);
            unseen.find(|(worker, _)| is_up(*worker)).map(|(worker, _)| *worker)
        };
        machines.groups(machines.size, &all).filter_map(stranger).collect()
    }

    fn home_of(&self, worker: WorkerId) -> Option<ProcessId> {
        *self.homes.get(worker.0 as usize)?
    }
}

#[cfg(test)]
mod tests {
    use understudy_host::MachineId;

    use super::*;

    /// The calls by which a gateway comes to know 200 machines of 16 workers, and what it finds.
    fn survey(per_process: u32) -> (usize, Census) {
        let machines = Machines::new(&Vec::from_iter((0..3200).map(|it| MachineId(it / 16))));
        let process = |WorkerId(number)| ProcessId(u64::from(number / per_process));
        let (mut called, mut census) = (Vec::new(), Census::default());
        for _ in 0..4 {
            let homes = (0..3200).map(|it| process(WorkerId(it)));
            census = census.updated(homes.map(|it| called.contains(&it).then_some(it)));
            called.extend(census.strangers(&machines, |_| true).into_iter().map(process));
        }
        (called.len(), census)
    }

    #[test]
    fn a_gateway_calls_few_workers_to_count_the_processes() {
        let found = [1, 4, 16].map(survey).map(|(calls, census)| (calls, census.processes));
        assert_eq!(found, [(400, Some(3200)), (800, Some(800)), (400, Some(200))]);
    }

    #[test]
    fn a_dead_process_still_says_who_its_workers_were() {
        let census = survey(4).1.updated(std::iter::repeat_n(None, 3200));
        assert_eq!(census.neighbours_of(WorkerId(5)), [4, 6, 7].map(WorkerId));
    }
}
