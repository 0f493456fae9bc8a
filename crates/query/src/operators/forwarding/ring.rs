//! Who sends to whom, when rows are forwarded.
//!
//! Tasks sit on a ring. A row's distance to its task is written in some base, and each hop covers
//! one digit, the highest first. With 3,200 tasks that is three hops in base 15, so a task sends to
//! 45 others and not to 3,199.

/// One hop: every task sends to those that lie `0, stride, 2 × stride …` places ahead, `peers` in
/// all, and so hears from as many.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hop {
    pub stride: u32,
    pub peers: u32,
}

/// The fewest hops that give no task more than `max_peers` in any.
pub(super) fn hops(tasks: u32, max_peers: u32) -> Vec<Hop> {
    let covers = |base: u32, count: u32| base.saturating_pow(count) >= tasks;
    let count = (1..).find(|&count| covers(max_peers.max(2), count)).expect("powers grow");
    let base = (1..).find(|&base| covers(base, count)).expect("powers grow");
    let strides = (0..count).rev().map(|digit| base.pow(digit));
    strides.map(|stride| Hop { stride, peers: base.min(tasks.div_ceil(stride)) }).collect()
}

impl Hop {
    /// For a row that has `distance` to go: the peer to send it to, and how far it then has to go.
    pub fn step(self, distance: u32) -> (u32, u32) {
        (distance / self.stride, distance % self.stride)
    }

    /// For a row that this task and the next `reach - 1` must get: how many tasks `peer`'s copy is
    /// for, if it gets one.
    pub fn fan_out(self, reach: u32, peer: u32) -> Option<u32> {
        Some(reach.saturating_sub(peer * self.stride).min(self.stride)).filter(|&reach| reach > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shuffled_row_arrives_and_a_broadcast_one_reaches_each_task_once() {
        for (tasks, max_peers) in
            (1..70).map(|tasks| (tasks, 3)).chain([(400, 20), (3192, 20), (3200, 20)])
        {
            let hops = hops(tasks, max_peers);
            assert!(hops.iter().all(|hop| hop.peers <= max_peers));
            for distance in 0..tasks {
                let arrived = hops.iter().fold((0, distance), |(at, to_go), hop| {
                    let (peer, to_go) = hop.step(to_go);
                    assert!(peer < hop.peers);
                    (at + peer * hop.stride, to_go)
                });
                assert_eq!(arrived, (distance, 0));
            }
            let copies = hops.iter().fold(vec![(0, tasks)], |copies, &hop| {
                let send = |(at, reach)| {
                    (0..hop.peers).filter_map(move |peer| {
                        Some((at + peer * hop.stride, hop.fan_out(reach, peer)?))
                    })
                };
                copies.into_iter().flat_map(send).collect()
            });
            assert!(copies.into_iter().eq((0..tasks).map(|task| (task, 1))));
        }
    }
}
