//! Dividing the workers into groups that follow the machines.

use understudy_host::MachineId;
use understudy_placement::WorkerId;

/// So many workers usually share a machine. A machine with more counts as several.
pub const WORKERS_PER_MACHINE: usize = 8;

/// Gives each worker a *place* in a row. A machine's workers are numbered consecutively, and take
/// an aligned block of places whose size is a power of two. Any other such block is a *group*, and
/// holds either whole machines or a part of one.
///
/// Groups thus stay the same when some workers are absent, and small ones lie within large ones, so
/// that all queries use the same few connections.
pub struct Machines {
    places: Vec<usize>,
    /// How many places a machine has, up to [`WORKERS_PER_MACHINE`].
    pub size: usize,
    /// How many machines there really are.
    count: usize,
}

impl Machines {
    /// Takes the machine of each worker, in order.
    pub fn new(machines: &[MachineId]) -> Machines {
        let (mut places, mut end, mut largest) = (Vec::new(), 0usize, 1);
        for workers in machines.chunk_by(PartialEq::eq).map(<[_]>::len) {
            let size = workers.next_power_of_two();
            let start = end.next_multiple_of(size);
            places.extend(start..start + workers);
            (end, largest) = (start + size, size.max(largest));
        }
        let count = machines.chunk_by(PartialEq::eq).count();
        Machines { places, count, size: largest.min(WORKERS_PER_MACHINE) }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_single(&self) -> bool {
        self.count == 1
    }

    /// Whether a gateway should reach so many tasks through one in each group. On a single machine
    /// it asks up to `most` itself. Where groups keep most messages off the network, they pay much
    /// sooner. Where they would only add a second crossing, they pay much later.
    pub fn needs_groups(&self, tasks: usize, most: usize) -> bool {
        const MUCH: usize = 4;
        match self.count {
            1 => tasks > most,
            machines if tasks >= MUCH * machines => tasks > most / MUCH,
            _ => tasks > most * MUCH,
        }
    }

    /// The workers of this one's machine, itself included.
    pub fn beside(&self, worker: WorkerId) -> impl Iterator<Item = WorkerId> + use<> {
        let start = self.places[worker.0 as usize] / self.size * self.size;
        let first_from = |place| self.places.partition_point(|&it| it < place) as u32;
        (first_from(start)..first_from(start + self.size)).map(WorkerId)
    }

    /// Cuts `items`, which are in order of their workers, between groups of `size` places.
    pub fn groups<'i, T>(
        &self,
        size: usize,
        items: &'i [(WorkerId, T)],
    ) -> impl Iterator<Item = &'i [(WorkerId, T)]> {
        assert!(size.is_power_of_two());
        let group = move |worker: &WorkerId| self.places[worker.0 as usize] >> size.ilog2();
        items.chunk_by(move |(one, _), (other, _)| group(one) == group(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_has_whole_machines_or_a_part_of_one() {
        let workers = [6, 1, 1, 12, 3].into_iter().zip(0..);
        let ids = Vec::from_iter(workers.flat_map(|(count, id)| vec![MachineId(id); count]));
        let (machines, all) =
            (Machines::new(&ids), Vec::from_iter((0..23).map(|n| (WorkerId(n), ()))));
        let sizes = |size| Vec::from_iter(machines.groups(size, &all).map(<[_]>::len));
        assert_eq!(sizes(machines.size), [6, 2, 8, 4, 3]);
        assert_eq!(sizes(16), [8, 12, 3]);
        assert!(machines.beside(WorkerId(17)).eq((16..20).map(WorkerId)));
    }
}
