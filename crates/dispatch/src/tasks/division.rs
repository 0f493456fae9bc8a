//! Dividing slices among tasks, once a copy of each has been chosen.

use std::collections::HashMap;

use understudy_host::ProcessId;
use understudy_placement::{Epoch, SliceId, WorkerId};

/// A worker, and the slices that its task reads, each with the epoch in which it was routed. They
/// may be those of [others in its process](Division::ByProcess).
pub type Assignment = (WorkerId, Vec<(SliceId, Epoch)>);

/// Whose slices one task has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Division {
    ByWorker,
    /// Those of all the workers of a process. If that makes fewer than so many tasks in all, each
    /// process gets several, though never more than it has workers.
    ByProcess {
        most_tasks: usize,
    },
}

impl Division {
    pub const ONE_FOR_EACH_PROCESS: Division = Division::ByProcess { most_tasks: 0 };
}

/// The workers that have the same place may share a task.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum Place {
    Process(ProcessId),
    /// They are kept from the others in their process, but not from each other. When every process
    /// is overloaded all workers are suspect, and a task for each would multiply the load.
    SuspectsIn(ProcessId),
    Alone(WorkerId),
}

impl Place {
    /// That of a worker which has so many `failures` in the query.
    pub fn of(
        worker: WorkerId,
        process: Option<ProcessId>,
        (failures, is_suspect): (usize, bool),
    ) -> Place {
        match process.filter(|_| failures == 0) {
            Some(process) if is_suspect => Place::SuspectsIn(process),
            Some(process) => Place::Process(process),
            None => Place::Alone(worker),
        }
    }
}

/// The slices that fall to one place.
#[derive(Default)]
struct Share {
    slices: Vec<(SliceId, Epoch)>,
    /// Its workers, each with where its slices begin.
    workers: Vec<(WorkerId, usize)>,
}

/// Tasks in order of their workers. Each goes to the worker of its first slice.
pub(super) fn divide(
    chosen: impl Iterator<Item = (WorkerId, (SliceId, Epoch))>,
    place_of: impl Fn(WorkerId) -> Place,
    most_tasks: usize,
) -> Vec<Assignment> {
    let (mut places, mut shares) = (HashMap::new(), Vec::<Share>::new());
    let mut latest = None;
    for (worker, slice) in chosen {
        let nth = match latest {
            Some((same, nth)) if same == worker => nth,
            _ => *places.entry(place_of(worker)).or_insert(shares.len()),
        };
        latest = Some((worker, nth));
        shares.extend((nth == shares.len()).then(Share::default));
        let Share { slices, workers } = &mut shares[nth];
        if workers.last().is_none_or(|(last, _)| *last != worker) {
            workers.push((worker, slices.len()));
        }
        slices.push(slice);
    }
    let (each, mut tasks) = (most_tasks / shares.len().max(1), Vec::with_capacity(shares.len()));
    for Share { mut slices, workers } in shares {
        let count = each.clamp(1, workers.len());
        for nth in (1..count).rev() {
            let (worker, start) = workers[nth * workers.len() / count];
            tasks.push((worker, slices.split_off(start)));
        }
        tasks.push((workers[0].0, slices));
    }
    tasks.sort_unstable_by_key(|(worker, _)| *worker);
    tasks
}

#[cfg(test)]
mod tests {
    use understudy_placement::Layout;

    use super::*;

    /// Among 3,200 workers in clusters of four, with sixteen in each process.
    fn tasks(most_tasks: usize, standing: impl Fn(WorkerId) -> (usize, bool)) -> Vec<Assignment> {
        let layout = Layout::even(3200, 4).unwrap();
        let process = |WorkerId(number)| ProcessId(u64::from(number / 64 * 4 + number % 4));
        let chosen = layout.slices().iter().map(|it| (it.primary, (it.id, Epoch::default())));
        let place = |it| Place::of(it, Some(process(it)), standing(it));
        let tasks = divide(chosen, place, most_tasks);
        let mut covered = Vec::new();
        for (worker, slices) in &tasks {
            assert_eq!(layout.slice(slices[0].0).primary, *worker);
            assert!(
                slices.iter().all(|it| process(layout.slice(it.0).primary) == process(*worker))
            );
            covered.extend(slices.iter().map(|(slice, _)| *slice));
        }
        covered.sort();
        assert!(covered.into_iter().eq(layout.slices().iter().map(|it| it.id)));
        tasks
    }

    #[test]
    fn tasks_follow_the_processes_and_cover_each_slice_once() {
        let counts =
            [0, 200, 399, 400, 600, 3200, 9600].map(|most| tasks(most, |_| (0, false)).len());
        assert_eq!(counts, [200, 200, 200, 400, 600, 3200, 3200]);
    }

    #[test]
    fn a_worker_that_is_set_apart_has_only_its_own_slices() {
        for standing in [(1, false), (0, true)] {
            let tasks = tasks(0, |it| if it == WorkerId(0) { standing } else { (0, false) });
            assert_eq!((tasks.len(), tasks[0].0, tasks[0].1.len()), (201, WorkerId(0), 3));
        }
    }

    #[test]
    fn however_many_are_suspect_a_process_has_at_most_two_tasks() {
        assert_eq!(tasks(0, |_| (0, true)).len(), 200);
        assert_eq!(tasks(0, |WorkerId(it)| (0, it % 8 < 4)).len(), 400);
        assert_eq!(tasks(0, |WorkerId(it)| (usize::from(it < 64), true)).len(), 196 + 64);
    }
}
