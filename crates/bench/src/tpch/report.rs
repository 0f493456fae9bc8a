//! Each query's time beside DuckDB's, and whether its answer was right.

use std::fmt;

use serde::Serialize;

use crate::error::BenchError;

#[derive(Serialize)]
pub struct Report {
    pub server: String,
    pub scale_factor: f64,
    pub cores: usize,
    /// What the answers were compared with, besides each other.
    pub references: Vec<&'static str>,
    pub geometric_mean: Times,
    pub queries: Vec<Outcome>,
}

#[derive(Serialize)]
pub struct Outcome {
    pub query: usize,
    pub rows: usize,
    #[serde(flatten)]
    pub median: Times,
    pub wrong: Option<String>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Times {
    pub seconds: f64,
    pub duckdb_seconds: Option<f64>,
}

impl Times {
    pub fn geometric_mean(outcomes: &[Outcome]) -> Self {
        let times = || outcomes.iter().map(|outcome| outcome.median);
        let mean = |logarithms: f64| (logarithms / outcomes.len() as f64).exp();
        Self {
            seconds: mean(times().map(|times| times.seconds.ln()).sum()),
            duckdb_seconds: times()
                .map(|times| times.duckdb_seconds.map(f64::ln))
                .sum::<Option<f64>>()
                .map(mean),
        }
    }
}

impl Report {
    pub fn verdict(&self) -> Result<(), BenchError> {
        let complaint =
            |outcome: &Outcome| Some(format!("Q{}: {}", outcome.query, outcome.wrong.as_ref()?));
        let wrong: Vec<_> = self.queries.iter().filter_map(complaint).collect();
        match wrong.first() {
            Some(first) => {
                Err(BenchError::WrongAnswers { count: wrong.len(), first: first.clone() })
            }
            None => Ok(()),
        }
    }
}

impl fmt::Display for Times {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:9.1} ms", self.seconds * 1e3)?;
        match self.duckdb_seconds {
            Some(theirs) => {
                write!(out, "   DuckDB {:8.1} ms {:6.2} ×", theirs * 1e3, self.seconds / theirs)
            }
            None => Ok(()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            out,
            "TPC-H at scale factor {} on {} cores: {}\n",
            self.scale_factor, self.cores, self.server
        )?;
        for Outcome { query, rows, median, wrong } in &self.queries {
            let complaint =
                wrong.as_ref().map(|how| format!("   WRONG: {how}")).unwrap_or_default();
            writeln!(out, "Q{query:<2} {rows:6} rows{median}{complaint}")?;
        }
        writeln!(out, "geometric mean {}\n", self.geometric_mean)?;
        if self.references.is_empty() {
            write!(
                out,
                "Answers were compared only from run to run: pass --duckdb, or use scale factor 1."
            )
        } else {
            write!(out, "Answers were compared with {}.", self.references.join(" and "))
        }
    }
}
