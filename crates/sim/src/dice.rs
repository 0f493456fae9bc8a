//! Choices, all drawn from the world's one seed.

use std::ops::RangeInclusive;
use std::time::Duration;

use understudy_host::simulated::World;

#[derive(Clone)]
pub struct Dice(World);

impl Dice {
    pub fn new(world: &World) -> Dice {
        Dice(world.clone())
    }

    pub fn roll(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.roll(range)
    }

    pub fn below(&self, limit: i64) -> i64 {
        self.roll(0..=limit as u64 - 1) as i64
    }

    pub fn percent(&self, chance: u64) -> bool {
        self.roll(1..=100) <= chance
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len() as i64) as usize].clone()
    }

    pub fn shuffled<T>(&self, choices: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        choices.sort_by_cached_key(|_| self.roll(0..=u64::MAX));
        choices
    }

    pub fn milliseconds(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.roll(range))
    }

    pub async fn sleep_ms(&self, range: RangeInclusive<u64>) {
        tokio::time::sleep(self.milliseconds(range)).await;
    }
}
