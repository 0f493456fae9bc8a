//! One gateway's sessions and transactions at one moment, as other nodes are told of them.

use std::sync::atomic::Ordering;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_catalog::access::{Actor, RoleId};
use understudy_catalog::error::failed;
use understudy_compiler::plan::ExecutionPath;
use understudy_compiler::scope::{CONCEALED_PLAN, Concealment};
use understudy_compiler::services::Services;
use understudy_files::progress::Counts;
use understudy_placement::{GatewayId, NodeId};
use understudy_transaction::OpenTransaction;
use understudy_values::Result;

use super::registry::SessionRegistry;
use super::waits::LatencyHistograms;
use super::{Activity, PastStatement, TransactionStatus, now};

const MAX_TEXT_BYTES: usize = 4096;
const HIDDEN_TEXT: &str = "<insufficient privilege>";

/// A process id begins with its gateway's number, so it names one session in the whole system.
const IDS_PER_GATEWAY: u32 = 1_000_000;

pub fn process_id(gateway: GatewayId, connection: u64) -> i32 {
    let own = 1 + connection % u64::from(IDS_PER_GATEWAY - 1);
    ((u64::from(gateway.0) * u64::from(IDS_PER_GATEWAY) + own) % (1 << 31)) as i32
}

pub fn gateway_of(process_id: i32) -> Option<GatewayId> {
    Some(GatewayId(u32::try_from(process_id).ok()? / IDS_PER_GATEWAY))
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub gateway: NodeId,
    pub sessions: Vec<SessionReport>,
    pub waits: LatencyHistograms,
    /// How many plans of each kind the gateway has made since it started.
    pub logical_plans: u64,
    pub distributed_plans: u64,
}

/// Times are in microseconds since 1970, by its gateway's clock.
#[derive(Clone, Serialize, Deserialize)]
pub struct SessionReport {
    pub process_id: i32,
    pub gateway: NodeId,
    pub role: RoleId,
    pub application: String,
    /// In the words of `pg_stat_activity`.
    pub state: String,
    pub is_queued: bool,
    pub text: String,
    pub connected: i64,
    pub transaction_began: Option<i64>,
    pub statement_began: Option<i64>,
    pub state_changed: i64,
    pub now: i64,
    /// Once it has locked or written.
    pub transaction: Option<OpenTransaction>,
    /// Only for a viewer who may see its statement.
    pub copy: Option<CopyReport>,
}

/// A `COPY` from or to files, while it runs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CopyReport {
    /// The oid of the table that is being loaded, or `None` for an export.
    pub table: Option<u64>,
    /// The size of a load's files.
    pub total_bytes: u64,
    pub done: Counts,
}

impl SessionReport {
    pub fn is_active(&self) -> bool {
        self.state == "active"
    }

    pub fn is_blocked(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| !transaction.blockers.is_empty())
    }

    /// What an active session's statement is doing.
    pub fn progress(&self) -> &'static str {
        match &self.transaction {
            _ if self.is_queued => "queued",
            _ if self.is_blocked() => "waiting for a lock",
            Some(transaction) if transaction.is_committing => "committing",
            _ => "running",
        }
    }

    pub fn seconds_since(&self, moment: Option<i64>) -> Option<f64> {
        moment.map(|moment| (self.now - moment) as f64 / 1e6)
    }
}

impl SessionRegistry {
    /// Shows the text of a statement only if `viewer` acts for its user.
    pub fn report(&self, services: &Services, viewer: &Actor) -> Report {
        let open = services.coordinator().open_transactions().into_iter();
        let mut open: BTreeMap<_, _> =
            open.filter_map(|open| Some((open.session?, open))).collect();
        let gateway = services.host().node;
        let describe = |activity: &Activity| {
            let (identity, state) = (&activity.identity, activity.state.lock().clone());
            let text = state
                .statement
                .as_ref()
                .map_or("", |(text, _)| &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]);
            let words = match state.idle_status {
                None => "active",
                Some(TransactionStatus::Idle) => "idle",
                Some(TransactionStatus::InTransaction) => "idle in transaction",
                Some(TransactionStatus::Failed) => "idle in transaction (aborted)",
            };
            let application = state.variables.get("application_name").map_or("", |(_, name)| name);
            SessionReport {
                process_id: identity.process_id,
                gateway,
                role: identity.login.clone(),
                application: application[..application.floor_char_boundary(MAX_TEXT_BYTES)]
                    .to_owned(),
                state: words.to_owned(),
                is_queued: activity.queueing.is_waiting(),
                text: if viewer.acts_for(&identity.login) || viewer.is_among(RoleId::MONITORS) {
                    text
                } else {
                    HIDDEN_TEXT
                }
                .to_owned(),
                connected: activity.connected,
                transaction_began: state.transaction_began,
                statement_began: state.statement.as_ref().map(|(_, began)| *began),
                state_changed: state.changed,
                now: now(),
                copy: (state.copy.clone())
                    .filter(|_| state.idle_status.is_none() && viewer.acts_for(&identity.login))
                    .map(|(copy, meter)| CopyReport { done: meter.read(), ..copy }),
                transaction: open.remove(&identity.process_id),
            }
        };
        let sessions = self.activities().iter().map(|activity| &**activity).map(describe).collect();
        let logical_plans = services.plans_made().load(Ordering::Relaxed);
        let distributed_plans = services.engine().plans_made();
        Report { gateway, sessions, waits: self.waits.copy(), logical_plans, distributed_plans }
    }

    /// The plan of the statement that a session is running, if it has one and `viewer` acts for its
    /// user.
    pub async fn plan_of(
        &self,
        services: &Services,
        process_id: i32,
        viewer: &Actor,
    ) -> Result<Vec<String>> {
        let activity =
            self.activity(process_id).filter(|activity| viewer.acts_for(&activity.identity.login));
        let running = |activity: &Activity| {
            let state = activity.state.lock();
            Some((state.plan.clone()?, state.query.clone(), state.running.as_ref()?.verb))
        };
        let Some((plan, query, verb)) = activity.as_deref().and_then(running) else {
            return Ok(Vec::new());
        };
        let query = match &plan.path {
            _ if plan.dependencies.concealment == Concealment::Everything => {
                return Ok(vec![CONCEALED_PLAN.to_owned()]);
            }
            Some(ExecutionPath::Keyed(keyed)) => {
                return Ok(keyed.explanation(verb).lines());
            }
            Some(ExecutionPath::Query(_)) if let Some(query) = query => query,
            Some(ExecutionPath::Bulk(write)) => write.query.plan.clone().into(),
            _ => return Ok(Vec::new()),
        };
        let mut transaction = services.coordinator().begin();
        transaction.next_statement().await.map_err(failed)?;
        let view = transaction.view(&[]).await.map_err(failed)?;
        Ok(services.engine().explain(query, view, false).await?.lines())
    }

    /// The statements that have ended here and that `viewer` may see: at most the latest `most` of
    /// the failed ones, and as many of each other class.
    pub fn history(&self, services: &Services, viewer: &Actor, most: usize) -> Vec<PastStatement> {
        self.history.report(services.host().node, viewer, most)
    }
}
