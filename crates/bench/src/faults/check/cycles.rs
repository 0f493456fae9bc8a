//! The serialization graph: which transactions must come before which. A cycle in it proves that
//! the history is not strictly serializable.
//!
//! A transaction that was acknowledged precedes all that begin later. An edge for each such pair
//! would take quadratic space, so the acknowledgements form a chain of extra nodes, called
//! *moments*. Each transaction has an edge to the moment of its own acknowledgement, and an edge
//! from the last moment before it began.

use std::collections::VecDeque;

use crate::faults::history::{ListId, Transaction};

#[derive(Clone, Copy)]
pub enum Reason {
    WroteBefore(ListId),
    WasReadBy(ListId),
    Missed(ListId),
    EndedBefore,
}

pub struct Graph<'h> {
    transactions: &'h [Transaction],
    /// The transactions by their places in the history, and then the moments.
    successors: Vec<Vec<(usize, Reason)>>,
}

impl<'h> Graph<'h> {
    pub fn new(transactions: &'h [Transaction]) -> Self {
        let acknowledged = transactions
            .iter()
            .enumerate()
            .filter(|(_, transaction)| transaction.is_acknowledged());
        let mut moments: Vec<_> =
            acknowledged.map(|(place, transaction)| (transaction.ended, place)).collect();
        moments.sort_unstable();
        let first_moment = transactions.len();
        let mut graph =
            Self { transactions, successors: vec![Vec::new(); first_moment + moments.len() + 1] };
        for (moment, (_, place)) in (first_moment + 1..).zip(&moments) {
            graph.add(*place, moment, Reason::EndedBefore);
            graph.add(moment - 1, moment, Reason::EndedBefore);
        }
        for (place, transaction) in transactions.iter().enumerate() {
            let earlier = moments.partition_point(|(ended, _)| *ended < transaction.began);
            graph.add(first_moment + earlier, place, Reason::EndedBefore);
        }
        graph
    }

    pub fn add(&mut self, earlier: usize, later: usize, reason: Reason) {
        if earlier != later {
            self.successors[earlier].push((later, reason));
        }
    }

    /// A cycle in words, if there is one.
    pub fn cycle(&self) -> Option<String> {
        let steps = self.shortest_cycle_through(self.node_on_cycle()?);
        let step = |(node, reason): (usize, Reason)| {
            let transaction = self.transactions.get(node)?;
            Some(match reason {
                Reason::WroteBefore(list) => format!("{transaction} wrote {list:?} before"),
                Reason::WasReadBy(list) => {
                    format!("{transaction} wrote what was read in {list:?} by")
                }
                Reason::Missed(list) => format!("{transaction} read {list:?} without the write of"),
                Reason::EndedBefore => {
                    format!("{transaction} was acknowledged before the start of")
                }
            })
        };
        Some(format!(
            "a cycle: {} the first",
            steps.into_iter().filter_map(step).collect::<Vec<_>>().join(" -> ")
        ))
    }

    /// A depth-first search with its own stack, since a path may be as long as the history.
    fn node_on_cycle(&self) -> Option<usize> {
        let mut is_on_path = vec![false; self.successors.len()];
        let mut unexplored: Vec<_> = self.successors.iter().map(|edges| edges.iter()).collect();
        let mut path: Vec<usize> = Vec::new();
        for root in 0..self.successors.len() {
            path.push(root);
            while let Some(&node) = path.last() {
                is_on_path[node] = true;
                match unexplored[node].next() {
                    Some(&(next, _)) if is_on_path[next] => return Some(next),
                    Some(&(next, _)) => path.push(next),
                    None => {
                        is_on_path[node] = false;
                        path.pop();
                    }
                }
            }
        }
        None
    }

    /// Each node with the reason why it precedes the next. Steps along the chain of moments are
    /// free.
    fn shortest_cycle_through(&self, start: usize) -> Vec<(usize, Reason)> {
        let mut came_from = vec![None; self.successors.len()];
        let mut queue = VecDeque::from([start]);
        while let Some(node) = queue.pop_front().filter(|_| came_from[start].is_none()) {
            for &(next, reason) in &self.successors[node] {
                if came_from[next].is_none() {
                    came_from[next] = Some((node, reason));
                    if next < self.transactions.len() {
                        queue.push_back(next)
                    } else {
                        queue.push_front(next)
                    }
                }
            }
        }
        let back = |&(node, _): &(usize, Reason)| came_from[node].filter(|_| node != start);
        let mut steps: Vec<_> = std::iter::successors(came_from[start], back).collect();
        steps.reverse();
        steps
    }
}
