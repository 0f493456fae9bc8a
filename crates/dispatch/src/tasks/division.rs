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

#[derive(PartialEq, Eq, Hash)]
enum Place {
    Process(ProcessId),
    Alone(WorkerId),
}

/// The slices that fall to one place.
#[derive(Default)]
struct Share {
    slices: Vec<(SliceId, Epoch)>,
    /// Its workers, each with where its slices begin.
    workers: Vec<(WorkerId, usize)>,
}

/// Tasks in order of their workers. Each goes to the worker of its first slice. A worker has tasks
/// to itself unless `process_of` gives a process for it.
pub(super) fn divide(
    chosen: impl Iterator<Item = (WorkerId, (SliceId, Epoch))>,
    process_of: impl Fn(WorkerId) -> Option<ProcessId>,
    most_tasks: usize,
) -> Vec<Assignment> {
    let (mut places, mut shares) = (HashMap::new(), Vec::<Share>::new());
    let mut latest = None;
    for (worker, slice) in chosen {
        let nth = match latest {
            Some((same, nth)) if same == worker => nth,
            _ => {
                let place = process_of(worker).map_or(Place::Alone(worker), Place::Process);
                *places.entry(place).or_insert(shares.len())
            }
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
    fn tasks(most_tasks: usize, alone: Option<WorkerId>) -> Vec<Assignment> {
        let layout = Layout::even(3200, 4).unwrap();
        let process = |WorkerId(number)| ProcessId(u64::from(number / 64 * 4 + number % 4));
        let chosen = layout.slices().iter().map(|it| (it.primary, (it.id, Epoch::default())));
        let tasks = divide(chosen, |it| (Some(it) != alone).then(|| process(it)), most_tasks);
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
        let counts = [0, 200, 399, 400, 600, 3200, 9600].map(|most| tasks(most, None).len());
        assert_eq!(counts, [200, 200, 200, 400, 600, 3200, 3200]);
    }

    #[test]
    fn a_worker_that_is_set_apart_has_only_its_own_slices() {
        let tasks = tasks(0, Some(WorkerId(0)));
        assert_eq!((tasks.len(), tasks[0].0, tasks[0].1.len()), (201, WorkerId(0), 3));
    }
}
