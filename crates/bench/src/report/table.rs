//! The report as a printed table.

use std::fmt::{self, Formatter};
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};

use super::{Report, Wait, Waits};
use crate::engine::Engine;
use crate::plan::Arrivals;
use crate::record::catch_up::CatchUp;

const PROGRESS_LINES: usize = 8;

impl fmt::Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.write_heading(out)?;
        self.write_waits(out)?;
        for (nth, (phase, rates)) in self.rates.iter().enumerate() {
            let rates = rates.iter().map(|(class, rate)| format!("{rate:.1} {}", class.label()));
            let heading = if nth == 0 { "\nAnswered each second:\n" } else { "" };
            writeln!(out, "{heading}  {:<18}{}", phase.label(), Vec::from_iter(rates).join(", "))?;
        }
        if let Some((catch_up, took)) = self.catch_up.as_ref().zip(self.catch_up_seconds) {
            self.write_catch_up(catch_up, took, out)?;
        }
        if let Some(night) = &self.night {
            super::night::write(night, self.engine, out)?;
        }
        self.write_checks(out)
    }
}

impl Report {
    fn write_heading(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n{}, seed {}, on {}", self.workload, self.seed, self.version)?;
        let (lines, stock) =
            (HumanCount(self.size.lines_loaded()), HumanCount(self.size.stock_rows()));
        writeln!(out, "{lines} sale lines, {stock} stock rows, {} analysts", self.plan.analysts)?;
        if let Some(load) = &self.load {
            writeln!(
                out,
                "Loaded {} rows in {} ({} a second, {} streams){}",
                HumanCount(load.rows),
                seconds(load.copy_seconds),
                count(load.rows as f64 / load.copy_seconds),
                load.streams,
                match self.engine {
                    Engine::Postgres =>
                        format!(", and indexed them in {}", seconds(load.finish_seconds)),
                    Engine::Understudy if load.multiplied_rows > 0 => format!(
                        ", and the workers made {} more in {}",
                        HumanCount(load.multiplied_rows),
                        seconds(load.multiply_seconds)
                    ),
                    Engine::Understudy => String::new(),
                }
            )?;
        }
        let offered = match self.plan.arrivals {
            Arrivals::PerSecond(rate) => format!(" of {rate}"),
            Arrivals::BackToBack => String::new(),
        };
        writeln!(
            out,
            "Each second for {:.0} s: {:.1} queries{offered} ({:.0}% never repeated), \
             {} changes of {}",
            self.measured_seconds,
            self.queries_per_second,
            self.never_repeated_share * 100.0,
            count(self.changes_per_second),
            count(self.plan.feed.iter().map(|(_, rate)| rate).sum()),
        )?;
        if self.unsent > 0 {
            writeln!(
                out,
                "The load was NOT held: {} requests were never sent, so waits are understated",
                self.unsent
            )?;
        }
        Ok(())
    }

    fn write_waits(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "\n{:<20}  requests  retried       p50       p99     worst  worst 10 s p99  \
             longest stall",
            ""
        )?;
        for (class, report) in &self.classes {
            let (window, stall) =
                (report.worst_10s_p99_ms.to_string(), report.longest_stall_ms.to_string());
            writeln!(out, "{:<20}{}{window:>16}{stall:>15}", class.label(), columns(&report.all))?;
            let phases = report.phases.iter().filter(|_| report.phases.len() > 1);
            let never_repeated =
                report.never_repeated.iter().map(|waits| ("never repeated", waits));
            for (label, waits) in
                never_repeated.chain(phases.map(|(phase, waits)| (phase.label(), waits)))
            {
                writeln!(out, "  {label:<18}{}", columns(waits))?;
            }
        }
        Ok(())
    }

    fn write_catch_up(
        &self,
        catch_up: &CatchUp,
        took: f64,
        out: &mut Formatter<'_>,
    ) -> fmt::Result {
        writeln!(out, "\nEvery node was serving {} after the return", seconds(took))?;
        let (missed, stored) =
            (DecimalBytes(catch_up.missed_change_bytes), DecimalBytes(catch_up.stored_bytes));
        writeln!(
            out,
            "  {missed} of missed changes had been kept, and the victims ended with {stored}"
        )?;
        let mut samples = catch_up
            .progress
            .iter()
            .step_by(catch_up.progress.len().div_ceil(PROGRESS_LINES).max(1));
        samples.try_for_each(|progress| writeln!(out, "  {progress}"))
    }

    fn write_checks(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out)?;
        for (code, tally) in &self.errors {
            writeln!(
                out,
                "Saw {} errors of kind {code}, such as {}",
                tally.count, tally.examples[0]
            )?;
        }
        if let Some(failovers) = self.failovers {
            writeln!(out, "Slices failed over {failovers} times")?;
        }
        let checked = &self.checked;
        write!(
            out,
            "Checked {} answers: {} live, {} racing a commit",
            checked.answers, checked.live, checked.racing
        )?;
        if checked.within_bounds_only > 0 {
            write!(out, ", {} of them only against bounds", checked.within_bounds_only)?;
        }
        writeln!(
            out,
            "; the tables were {}{}",
            if self.tables_compared { "compared too" } else { "NOT compared" },
            if self.catch_up.is_some() { ", and the two copies with each other" } else { "" },
        )?;
        for (label, tally) in [("FAILED", &self.failed), ("WRONG", &checked.wrong)] {
            for example in &tally.examples {
                writeln!(out, "{label}: {example}")?;
            }
        }
        write!(out, "{} wrong, {} failed", checked.wrong.count, self.failed.count)
    }
}

fn columns(waits: &Waits) -> String {
    let [p50, p99, worst] =
        [waits.p50_ms, waits.p99_ms, waits.worst_ms].map(|wait| wait.to_string());
    format!("{:>10}{:>9}{p50:>10}{p99:>10}{worst:>10}", waits.requests, waits.retried)
}

pub(super) fn seconds(seconds: f64) -> Wait {
    Wait(Duration::from_secs_f64(seconds))
}

pub(super) fn count(count: f64) -> HumanCount {
    HumanCount(count.round() as u64)
}
