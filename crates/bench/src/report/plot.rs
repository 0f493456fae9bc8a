//! Wait against time, as an SVG file: a panel for each class, with the start of each phase marked.

use std::error::Error;
use std::path::Path;

use plotters::coord::Shift;
use plotters::prelude::*;

use super::{Report, Waits};
use crate::class::Class;
use crate::error::BenchError;
use crate::record::{Phase, Request};

const WIDTH: u32 = 1100;
const PANEL_HEIGHT: u32 = 190;
const STEPS: f64 = 120.0;
const WORST: RGBColor = RGBColor(213, 94, 0);
const MEDIAN: RGBColor = RGBColor(0, 114, 178);
const MARK: RGBColor = RGBColor(90, 90, 90);

impl Report {
    pub(crate) fn plot(&self, path: &Path) -> Result<(), BenchError> {
        let mut svg = String::new();
        let drawn = self.draw(&mut svg).map_err(|error| std::io::Error::other(error.to_string()));
        drawn
            .and_then(|()| std::fs::write(path, svg))
            .map_err(BenchError::io(format!("draw {}", path.display())))
    }

    fn draw(&self, svg: &mut String) -> Result<(), Box<dyn Error>> {
        let height = PANEL_HEIGHT * self.classes.len() as u32 + 40;
        let page = SVGBackend::with_string(svg, (WIDTH, height)).into_drawing_area();
        page.fill(&WHITE)?;
        let title = format!(
            "{} on {:?}: median (blue) and worst (orange) wait, against the second when due",
            self.workload, self.engine
        );
        let panels =
            page.titled(&title, ("sans-serif", 20))?.split_evenly((self.classes.len().max(1), 1));
        for (panel, class) in panels.iter().zip(self.classes.keys()) {
            self.draw_class(panel, *class)?;
        }
        Ok(page.present()?)
    }

    fn draw_class(
        &self,
        panel: &DrawingArea<SVGBackend<'_>, Shift>,
        class: Class,
    ) -> Result<(), Box<dyn Error>> {
        let end = self.requests.last().map_or(1.0, |request| request.due.as_secs_f64());
        let step = |request: &Request| (request.due.as_secs_f64() / end * STEPS).floor();
        let requests: Vec<&Request> =
            self.requests.iter().filter(|request| request.class == class).collect();
        let points: Vec<(f64, [f64; 2])> = requests
            .chunk_by(|one, other| step(one) == step(other))
            .filter_map(|requests| {
                let waits = Waits::of(requests.iter().copied())?;
                let milliseconds = [waits.p50_ms, waits.worst_ms]
                    .map(|wait| (wait.0.as_secs_f64() * 1e3).max(0.01));
                Some((requests[0].due.as_secs_f64(), milliseconds))
            })
            .collect();
        let decade = |milliseconds: f64| 10f64.powf(milliseconds.log10().floor());
        let low = decade(points.iter().map(|(_, [median, _])| *median).fold(1e3, f64::min));
        let high =
            decade(points.iter().map(|(_, [_, worst])| *worst * 1.5).fold(low, f64::max)) * 10.0;

        let mut chart = ChartBuilder::on(panel)
            .margin(10)
            .x_label_area_size(22)
            .y_label_area_size(75)
            .build_cartesian_2d(0.0..end, (low..high).log_scale())?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .y_desc(format!("{}, ms", class.label()))
            .axis_desc_style(("sans-serif", 16))
            .x_label_formatter(&|second| format!("{second:.0}"))
            .y_label_formatter(&|milliseconds| format!("{}", *milliseconds as f32))
            .draw()?;
        for (index, colour) in [(1, WORST), (0, MEDIAN)] {
            let line = points.iter().map(|(second, waits)| (*second, waits[index]));
            chart.draw_series(LineSeries::new(line, colour.stroke_width(1)))?;
        }
        // Labels alternate between two heights, since a phase may be shorter than its name.
        for (mark, lowered) in self
            .timeline
            .iter()
            .filter(|mark| mark.phase != Phase::WarmUp)
            .zip([0, 12].iter().cycle())
        {
            let at = mark.at_seconds.min(end);
            chart.draw_series(DashedLineSeries::new([(at, low), (at, high)], 4, 4, MARK.into()))?;
            let label = Text::new(
                mark.phase.label(),
                (3, *lowered),
                ("sans-serif", 13).into_font().color(&MARK),
            );
            chart.draw_series([EmptyElement::at((at, high)) + label])?;
        }
        Ok(())
    }
}
