//! Running a change whose `VALUES` list was taken out of its text: see `syntax::literal_rows`.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_values::{Result, SqlType};

use super::{Prepared, Session};
use crate::plan::Plan;
use crate::statements::{Response, find_plan, run_plan_repeatedly};
use crate::syntax::{Command, Parsed, Templated};

impl Session {
    /// Converts the literals now, since that is when a prepared statement's get their values.
    pub(super) async fn describe_templated(
        &mut self,
        parsed: &Parsed,
        templated: &Templated,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let plan = self.plan_template(templated).await?.filter(|_| declared.is_empty());
        let values = plan.as_ref().and_then(|plan| self.convert(parsed, templated, plan));
        let Some((plan, values)) = plan.zip(values) else {
            let original = self.statement_context().await?.as_written(&parsed.text)?;
            return self.describe(&original, declared).await;
        };
        let bytes = parsed.bytes + values.iter().map(ScalarValue::size).sum::<usize>();
        let converted = Some((plan.parameter_types.clone(), values));
        let (template, rows) = (templated.template.clone(), templated.rows.clone());
        let command = Arc::new(Command::Templated(Templated { template, rows, converted }));
        Ok(Prepared {
            statement: Parsed { command, bytes, ..parsed.clone() },
            parameter_types: Arc::default(),
            columns: plan.columns.clone(),
            reads_rows: false,
            gains_by_early_start: false,
            plan: None,
            charge: None,
            context: self.context(),
        })
    }

    pub(super) async fn run_templated(
        &mut self,
        parsed: &Parsed,
        templated: &Templated,
    ) -> Result<Response> {
        if let Some(response) = self.try_template(parsed, templated).await? {
            return Ok(response);
        }
        let original = self.statement_context().await?.as_written(&parsed.text)?;
        self.dispatch(&original, None, &[]).await
    }

    /// `None`, having changed nothing, if the statement must be run from its original text.
    async fn try_template(
        &mut self,
        parsed: &Parsed,
        templated: &Templated,
    ) -> Result<Option<Response>> {
        let Some(plan) = self.plan_template(templated).await? else { return Ok(None) };
        let fresh;
        let values = match &templated.converted {
            Some((types, values)) if *types == plan.parameter_types => values,
            _ => {
                fresh = self.convert(parsed, templated, &plan);
                let Some(values) = &fresh else { return Ok(None) };
                values
            }
        };
        let mut context = self.statement_context().await?;
        let Templated { template, rows, .. } = templated;
        run_plan_repeatedly(&mut context, &template.command, &plan, values, rows.count()).await
    }

    /// `None` unless it takes the keyed path, which alone can repeat a row. If it has an error,
    /// the original text will report that in the client's own terms.
    async fn plan_template(&mut self, templated: &Templated) -> Result<Option<Arc<Plan>>> {
        let (mut context, declared) = (self.statement_context().await?, &templated.rows.declared);
        let plan = find_plan(&mut context, &templated.template, declared.clone(), None).await;
        Ok(plan.ok().filter(|plan| plan.is_keyed()))
    }

    fn convert(
        &self,
        parsed: &Parsed,
        templated: &Templated,
        plan: &Plan,
    ) -> Option<Vec<ScalarValue>> {
        templated.rows.values(&parsed.text, &plan.parameter_types, self.context())
    }
}
