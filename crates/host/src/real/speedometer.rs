//! Measures this machine's [speed](crate::Speeds), for as long as some gateway keeps asking.
//!
//! There are two readings, and the worse counts. Linux says how much of the time that its cores
//! wanted to run was *stolen* by their host. And a timer shows for how long the process could not
//! run at all, which also covers a container's quota, and a host that does not say. Neither falls
//! with the machine's own load, so taking work away does not make it seem to have recovered.
//!
//! Its spare time does rise when work is taken away, so that counts only through [`Shedding`].

use std::sync::Arc;
use std::time::Duration;

use nix::sched::sched_getaffinity;
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::shedding::Shedding;
use crate::SpeedReport;

const TICK: Duration = Duration::from_millis(10);
/// A timer may be so late on a machine that is well.
const SLACK: Duration = Duration::from_millis(2);
const READ_EVERY: Duration = Duration::from_secs(1);
const ASKED_WITHIN: Duration = Duration::from_secs(10);

/// The weight of a reading in the moving average. A machine that has been slow often is again.
const WEIGHT_IF_WORSE: f32 = 0.35;
const WEIGHT_IF_BETTER: f32 = 0.1;
const WEIGHT_OF_SPARE: f32 = 0.35;
/// The speed that is told stays until the average is off by this share, since each change may move
/// some slices to colder caches.
const TOLD_WITHIN: f32 = 0.12;
const LEAST_SPEED: f32 = 0.05;
/// So many hundredths of a second count as run in each reading, so that an idle machine is not
/// judged by a few late wake-ups.
const CREDITED_TICKS: f32 = 25.0;

pub struct Speedometer {
    /// Nothing else may keep its thread for long.
    runtime: Handle,
    /// `None` unless it is measuring.
    state: Mutex<Option<Readings>>,
}

#[derive(Clone, Copy)]
struct Average {
    moving: f32,
    told: f32,
}

impl Average {
    const FULL: Average = Average { moving: 1.0, told: 1.0 };

    fn add(&mut self, reading: f32) {
        let weight = if reading < self.moving { WEIGHT_IF_WORSE } else { WEIGHT_IF_BETTER };
        self.moving += weight * (reading.max(LEAST_SPEED) - self.moving);
        if (self.moving - self.told).abs() > TOLD_WITHIN * self.told {
            self.told = self.moving;
        }
    }
}

struct Readings {
    speed: Average,
    /// A moving average.
    spare: Option<f32>,
    /// As the latest gateway to know it has said.
    usual_spare: Option<f32>,
    shedding: Shedding,
    asked_at: Instant,
}

impl Readings {
    fn new() -> Readings {
        let (spare, usual_spare, shedding) = Default::default();
        Readings { speed: Average::FULL, spare, usual_spare, shedding, asked_at: Instant::now() }
    }

    fn add_spare(&mut self, reading: f32) {
        let spare = self.spare.map_or(reading, |it| it + WEIGHT_OF_SPARE * (reading - it));
        self.spare = Some(spare);
        if let Some(usual) = self.usual_spare {
            self.shedding.review(spare, usual);
        }
    }

    fn report(&mut self, usual_spare: Option<f32>) -> SpeedReport {
        (self.usual_spare, self.asked_at) = (usual_spare.or(self.usual_spare), Instant::now());
        SpeedReport { speed: self.speed.told * self.shedding.share(), spare: self.spare }
    }
}

/// The time of this process's cores since the machine started, in hundredths of a second.
#[derive(Clone, Copy, Default)]
struct CoreTimes {
    run: u64,
    stolen: u64,
    idle: u64,
}

impl CoreTimes {
    fn now() -> CoreTimes {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let allowed = sched_getaffinity(Pid::this()).unwrap_or_default();
        CoreTimes::parse(&text, |core| allowed.is_set(core) == Ok(true)).unwrap_or_default()
    }

    /// A container may number its cores anew. If none is listed, the first line's total counts.
    fn parse(text: &str, is_allowed: impl Fn(usize) -> bool) -> Option<CoreTimes> {
        let core = |line: &str| line.strip_prefix("cpu")?.split_once(' ')?.0.parse().ok();
        let own = text.lines().filter(|line| core(line).is_some_and(&is_allowed));
        let sum = own.filter_map(CoreTimes::of_line).reduce(|sum, it| CoreTimes {
            run: sum.run + it.run,
            stolen: sum.stolen + it.stolen,
            idle: sum.idle + it.idle,
        });
        sum.or_else(|| CoreTimes::of_line(text.lines().next()?))
    }

    fn of_line(line: &str) -> Option<CoreTimes> {
        let fields = line.split_whitespace().skip(1).take(8).map(|it| it.parse().ok());
        let fields: [u64; 8] = fields.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let [user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen] = fields;
        let run = user + nice + system + interrupts + soft_interrupts;
        Some(CoreTimes { run, stolen, idle: idle + disk_wait })
    }

    fn speed_since(self, before: CoreTimes) -> f32 {
        let run = self.run.saturating_sub(before.run) as f32 + CREDITED_TICKS;
        run / (run + self.stolen.saturating_sub(before.stolen) as f32)
    }

    /// `None` if the system does not say.
    fn spare_since(self, before: CoreTimes) -> Option<f32> {
        let idle = self.idle.saturating_sub(before.idle);
        let all = idle + (self.run + self.stolen).saturating_sub(before.run + before.stolen);
        (all > 0).then(|| idle as f32 / all as f32)
    }
}

impl Speedometer {
    pub fn new(runtime: Handle) -> Arc<Speedometer> {
        Arc::new(Speedometer { runtime, state: Mutex::default() })
    }

    pub fn report(self: &Arc<Self>, usual_spare: Option<f32>) -> SpeedReport {
        let mut state = self.state.lock();
        let is_measuring = state.is_some();
        let report = state.get_or_insert_with(Readings::new).report(usual_spare);
        drop(state);
        if !is_measuring {
            self.runtime.spawn(self.clone().measure());
        }
        report
    }

    async fn measure(self: Arc<Self>) {
        let mut latest = CoreTimes::now();
        loop {
            let running = share_able_to_run().await;
            let before = std::mem::replace(&mut latest, CoreTimes::now());
            let mut state = self.state.lock();
            // Its own pause may be why nobody has asked.
            state.take_if(|it| it.asked_at.elapsed() > ASKED_WITHIN && running > 0.5);
            let Some(readings) = &mut *state else { return };
            readings.speed.add(running.min(latest.speed_since(before)));
            if let Some(spare) = latest.spare_since(before) {
                readings.add_spare(spare);
            }
        }
    }
}

/// Of the time until the next reading is due.
async fn share_able_to_run() -> f32 {
    let (began, mut stopped) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < READ_EVERY {
        let slept_at = Instant::now();
        sleep(TICK).await;
        let late = slept_at.elapsed().saturating_sub(TICK);
        stopped += if late > SLACK { late } else { Duration::ZERO };
    }
    1.0 - stopped.div_duration_f32(began.elapsed())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::speeds::TAKING_SHARES;

    #[test]
    fn stolen_time_counts_against_the_time_that_was_wanted() {
        let parse = |text| CoreTimes::parse(text, |_| true);
        let before = parse("cpu  10 10 10 500 7 0 10 30 0 0\ncpu0 1 2 3").unwrap();
        let after = parse("cpu  40 30 25 510 9 0 20 330 0 0\ncpu0 1 2 3").unwrap();
        assert_eq!(after.speed_since(before), 0.25);
        assert!(parse("cpu 1 2 3 4\ncpu0 1 2 3 4").is_none());
    }

    #[test]
    fn spare_time_is_that_of_the_cores_which_the_process_may_use() {
        let text = "cpu  100 0 0 170 10 0 0 20\ncpu0 0 0 0 100 0 0 0 0\n\
            cpu1 70 0 0 0 10 0 0 20\ncpu2 30 0 0 70 0 0 0 0\nintr 1 2 3 4 5 6 7 8";
        let spare = |cores: &[usize]| {
            CoreTimes::parse(text, |it| cores.contains(&it))?.spare_since(CoreTimes::default())
        };
        assert_eq!([&[1][..], &[1, 2], &[9]].map(spare), [0.1, 0.4, 0.6].map(Some));
        assert_eq!(CoreTimes::default().spare_since(CoreTimes::default()), None);
    }

    /// A machine whose three peers each take a third of its reads, as a gateway has them do.
    struct Model {
        readings: Readings,
        /// The share of the usual machine's work that is reads.
        reads: f32,
        random: ChaCha8Rng,
    }

    impl Model {
        fn new(seed: u64) -> Model {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            Model { readings: Readings::new(), reads: random.random_range(0.5..0.7), random }
        }

        /// For each second, how many thirds it has shed, and its spare time. The usual machine is
        /// `busy` for that share of its time, and this one needs `cost` times as long.
        fn run(&mut self, seconds: usize, busy: f32, cost: f32) -> Vec<(usize, f32)> {
            let second = |_| {
                let speed = self.readings.report(Some(1.0 - busy)).speed;
                let shed = TAKING_SHARES.iter().filter(|&&share| speed < share).count();
                let needed = busy * cost * (1.0 - self.reads * shed as f32 / 3.0);
                let noise = self.random.random_range(-0.05..0.05);
                self.readings.add_spare((1.0 - needed + noise).clamp(0.0, 1.0));
                (shed, 1.0 - needed)
            };
            (0..seconds).map(second).collect()
        }
    }

    fn moves_in(run: &[(usize, f32)]) -> usize {
        run.windows(2).filter(|it| it[0].0 != it[1].0).count()
    }

    #[test]
    fn a_saturated_machine_sheds_reads_until_it_has_time_and_takes_them_back_once_it_is_well() {
        let mut restless = 0;
        for seed in 0..200 {
            let mut model = Model::new(seed);
            let cost = model.random.random_range(1.7..2.4);
            let slow = model.run(1_500, 0.5, cost);
            assert!(slow[30].0 > 0 && slow[30].1 > 0.15, "seed {seed}: {:?}", slow[30]);
            restless += usize::from(moves_in(&slow[30..]) > 1);
            assert_eq!(model.run(420, 0.5, 1.0)[419].0, 0, "seed {seed}");
        }
        // A step too many may be taken back. More happens only where one step spans the gap.
        assert!(restless <= 6, "{restless}");
    }

    #[test]
    fn a_step_that_spans_the_whole_gap_is_taken_back_ever_more_seldom() {
        let mut model = Model { reads: 1.0, ..Model::new(0) };
        let run = model.run(1_500, 0.5, 2.6);
        assert!(moves_in(&run[..300]) > 4, "the steps span the gap");
        assert!(moves_in(&run[900..]) <= 4);
    }

    #[test]
    fn nothing_is_shed_among_equally_busy_machines_or_with_time_to_spare_or_for_a_moment() {
        let mut model = Model::new(0);
        let spells =
            [(100, 1.0, 1.0), (100, 0.9, 2.0), (100, 0.3, 2.0), (4, 0.3, 9.0), (9, 0.3, 1.0)];
        for (seconds, busy, cost) in spells {
            assert!(model.run(seconds, busy, cost).iter().all(|it| it.0 == 0), "{busy}, {cost}");
        }
    }

    #[test]
    fn the_speed_that_is_told_falls_soon_rises_slowly_and_ignores_noise() {
        let mut average = Average::FULL;
        let mut after = |readings: &[f32], times| {
            readings.repeat(times).into_iter().for_each(|reading| average.add(reading));
            average.told
        };
        assert_eq!(after(&[0.85, 1.0, 0.95], 20), 1.0);
        assert!(after(&[0.3], 4) < 0.5);
        assert!(after(&[1.0], 4) < 0.7);
        assert!(after(&[1.0], 30) > 0.85);
    }
}
