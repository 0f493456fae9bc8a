//! An explained plan, and its two forms: lines of text, and JSON with PostgreSQL's keys.

use std::time::Duration;

use serde::Serialize;

/// What `EXPLAIN` says of one statement.
#[derive(Debug, Serialize)]
pub struct Explanation {
    #[serde(rename = "Plan")]
    pub plan: Step,
    /// The number of rows, or the command's tag, if the statement was run.
    #[serde(rename = "Result", skip_serializing_if = "Option::is_none")]
    pub result: Option<String>,
    /// In milliseconds, as are all the times below.
    #[serde(rename = "Execution Time", skip_serializing_if = "Option::is_none")]
    pub execution_time: Option<f64>,
}

/// One line of a plan, with the steps that give it its rows. Counts are summed over all tasks.
#[derive(Debug, Default, Serialize)]
pub struct Step {
    #[serde(rename = "Node Type")]
    pub kind: String,
    #[serde(rename = "Detail", skip_serializing_if = "String::is_empty")]
    pub detail: String,
    #[serde(rename = "Plan Rows", skip_serializing_if = "Option::is_none")]
    pub estimated_rows: Option<u64>,
    /// Present in a plan's first step.
    #[serde(flatten)]
    pub cost: Option<Cost>,
    #[serde(rename = "Actual Rows", skip_serializing_if = "Option::is_none")]
    pub rows: Option<u64>,
    /// What the step itself used, without its inputs.
    #[serde(rename = "Processor Time", skip_serializing_if = "Option::is_none")]
    pub processor_time: Option<f64>,
    /// From when it was first asked for a row until it gave its last, in its slowest task.
    #[serde(rename = "Actual Total Time", skip_serializing_if = "Option::is_none")]
    pub elapsed_time: Option<f64>,
    /// Present if rows leave a fragment here.
    #[serde(flatten)]
    pub edge: Option<Edge>,
    #[serde(rename = "Plans", skip_serializing_if = "Vec::is_empty")]
    pub inputs: Vec<Step>,
}

/// What tools look for in a plan of PostgreSQL's. The planner here does not go by it.
#[derive(Debug, Serialize)]
pub struct Cost {
    #[serde(rename = "Startup Cost")]
    startup: f64,
    #[serde(rename = "Total Cost")]
    total: f64,
    #[serde(rename = "Plan Width")]
    width: usize,
}

/// The workers that run the steps beneath a gather or an exchange, and what they did.
#[derive(Debug, Serialize)]
pub struct Edge {
    #[serde(rename = "Workers")]
    pub workers: usize,
    /// Empty if they are many.
    #[serde(rename = "Worker Names", skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// Present if tasks stood for several workers.
    #[serde(rename = "Tasks", skip_serializing_if = "Option::is_none")]
    pub tasks: Option<u64>,
    #[serde(rename = "Rows Read", skip_serializing_if = "Option::is_none")]
    pub rows_read: Option<u64>,
    #[serde(rename = "Rows Moved", skip_serializing_if = "Option::is_none")]
    pub rows_moved: Option<u64>,
}

/// Rounded to a microsecond.
pub fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

impl Explanation {
    /// A plan that was not run.
    pub fn of(plan: Step) -> Explanation {
        Explanation { plan, result: None, execution_time: None }
    }

    /// The text form.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        self.plan.write(0, &mut lines);
        lines.extend(self.result.iter().map(|result| format!("Result: {result}")));
        lines.extend(self.execution_time.map(|time| format!("Execution Time: {time:.3} ms")));
        lines
    }
}

impl Step {
    /// A step without figures.
    pub fn new(kind: impl Into<String>, detail: impl Into<String>, inputs: Vec<Step>) -> Step {
        Step { kind: kind.into(), detail: detail.into(), inputs, ..Step::default() }
    }

    /// Gives it a cost: PostgreSQL's hundredth for each row that it or a step beneath is estimated
    /// to give. A step without an estimate counts as one row. Its own rows are `width` bytes long.
    pub fn add_cost(&mut self, width: usize) {
        self.cost = Some(Cost { startup: 0.0, total: self.rows_handled() / 100.0, width });
    }

    fn rows_handled(&self) -> f64 {
        let beneath: f64 = self.inputs.iter().map(Step::rows_handled).sum();
        beneath + self.estimated_rows.unwrap_or(1) as f64
    }

    /// Calls `change` on this step and on all those beneath it.
    pub fn for_each(&mut self, change: &impl Fn(&mut Step)) {
        change(self);
        self.inputs.iter_mut().for_each(|input| input.for_each(change));
    }

    fn write(&self, depth: usize, lines: &mut Vec<String>) {
        let mut line = "  ".repeat(depth) + &self.kind;
        line.extend((!self.detail.is_empty()).then(|| format!(" {}", self.detail)));
        if self.edge.as_ref().is_some_and(|edge| edge.workers == 0) {
            line += " from no worker";
        } else if let Some(Edge { workers, names, tasks, rows_read, rows_moved }) = &self.edge {
            line += &format!(" from {workers} worker{}", if *workers == 1 { "" } else { "s" });
            line.extend((!names.is_empty()).then(|| format!(" ({})", names.join(", "))));
            line.extend(tasks.map(|it| format!(" in {it} task{}", if it == 1 { "" } else { "s" })));
            let counts = rows_read.zip(*rows_moved);
            line.extend(
                counts.map(|(read, moved)| format!(": {read} rows read, {moved} rows moved")),
            );
        }
        let figures = [
            self.estimated_rows.map(|rows| format!("estimated rows={rows}")),
            self.rows.map(|rows| format!("actual rows={rows}")),
            self.processor_time.map(|time| format!("processor={time:.3} ms")),
            // Elsewhere it would say little, since most steps end when their inputs do.
            (self.elapsed_time.filter(|_| self.edge.is_some()))
                .map(|time| format!("elapsed={time:.3} ms")),
        ];
        let figures = Vec::from_iter(figures.into_iter().flatten());
        line.extend((!figures.is_empty()).then(|| format!("  ({})", figures.join(", "))));
        if let Some(Cost { startup, total, width }) = &self.cost {
            let rows = self.estimated_rows.unwrap_or(1);
            line += &format!("  (cost={startup:.2}..{total:.2} rows={rows} width={width})");
        }
        lines.push(line);
        self.inputs.iter().for_each(|input| input.write(depth + 1, lines));
    }
}
