//! The list of a gateway's sessions, through which they are counted, cancelled and terminated.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use understudy_catalog::access::{Account, RoleId};
use understudy_compiler::monitor::{LiveSystem, Signal, SystemMonitor, Viewer};
use understudy_host::Host;
use understudy_introspection::SystemTable;
use understudy_rows::TableId;
use understudy_values::{Result, SqlError, SqlState};

use super::Activity;
use super::history::History;
use super::report::gateway_of;
use super::waits::LatencyHistograms;

/// Kept for superusers beyond `max_connections`, so that they can find and end others' sessions.
const RESERVED_CONNECTIONS: usize = 16;

/// Lets another connection cancel a session's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CancelKey {
    pub process_id: i32,
    pub secret: i32,
}

pub struct SessionRegistry {
    host: Host,
    max_connections: usize,
    /// By process id, with the secret of each one's cancel key.
    sessions: Mutex<HashMap<i32, (i32, Arc<Activity>)>>,
    pub waits: LatencyHistograms,
    pub(super) history: History,
    monitor: OnceLock<Arc<dyn SystemMonitor>>,
}

impl SessionRegistry {
    pub fn new(host: Host, max_connections: usize) -> SessionRegistry {
        SessionRegistry {
            host,
            max_connections,
            sessions: Mutex::default(),
            waits: LatencyHistograms::default(),
            history: History::default(),
            monitor: OnceLock::new(),
        }
    }

    /// Adds the session to the gateway's, if the limits on connections allow it.
    ///
    /// A session is added here before other gateways are asked for their counts. So two logins
    /// that race for a role's last connection may both be refused, but are never both admitted.
    pub async fn register(
        &self,
        key: CancelKey,
        activity: &Arc<Activity>,
        account: &Account,
    ) -> Result<()> {
        let role = &account.role.id;
        let too_many = || {
            SqlState::TOO_MANY_CONNECTIONS
                .error(format!("too many connections for role \"{}\"", role.name))
        };
        let spare = {
            let mut sessions = self.sessions.lock();
            let reserved = if account.role.is_superuser { RESERVED_CONNECTIONS } else { 0 };
            if sessions.len() >= self.max_connections + reserved {
                return Err(SqlState::TOO_MANY_CONNECTIONS.error("sorry, too many clients already"));
            }
            if !account.role.is_superuser
                && self.is_kept_for_others(sessions.len(), || count_of(&sessions, role))
            {
                return Err(SqlState::TOO_MANY_CONNECTIONS.error(format!(
                    "too many connections for role \"{}\": the rest are kept for other roles",
                    role.name
                )));
            }
            let spare = |limit: u32| (limit as usize).checked_sub(count_of(&sessions, role) + 1);
            let spare = account
                .connection_limit
                .map(|limit| spare(limit).ok_or_else(too_many))
                .transpose()?;
            sessions.insert(key.process_id, (key.secret, activity.clone()));
            spare
        };
        if let Some((spare, monitor)) = spare.zip(self.monitor())
            && monitor.count_sessions_elsewhere(role.clone()).await > spare
        {
            return Err(too_many());
        }
        Ok(())
    }

    /// The last tenth of `max_connections` is for roles that hold less than a hundredth of it, so
    /// that one role can have most of the sessions but cannot lock the others out.
    fn is_kept_for_others(&self, open: usize, held_by_role: impl FnOnce() -> usize) -> bool {
        let max = self.max_connections;
        open >= max - max / 10 && held_by_role() >= max.div_ceil(100)
    }

    /// How many sessions the role has on this gateway.
    pub fn count_sessions(&self, role: &RoleId) -> usize {
        count_of(&self.sessions.lock(), role)
    }

    /// Fails the statement that the session is running, if any, with `57014`. A wrong key does
    /// nothing.
    pub fn cancel(&self, key: CancelKey) {
        if let Some((secret, activity)) = self.sessions.lock().get(&key.process_id)
            && *secret == key.secret
        {
            activity.interrupt.cancel();
        }
    }

    pub fn disconnect(&self, key: CancelKey) {
        self.sessions.lock().remove(&key.process_id);
    }

    /// Gives statements the system tables that show other nodes. Only the first call counts.
    pub fn set_monitor(&self, monitor: Arc<dyn SystemMonitor>) {
        self.monitor.get_or_init(|| monitor);
    }

    pub fn monitor(&self) -> Option<Arc<dyn SystemMonitor>> {
        self.monitor.get().cloned()
    }

    pub fn activity(&self, process_id: i32) -> Option<Arc<Activity>> {
        self.sessions.lock().get(&process_id).map(|(_, activity)| activity.clone())
    }

    pub fn activities(&self) -> Vec<Arc<Activity>> {
        self.sessions.lock().values().map(|(_, activity)| activity.clone()).collect()
    }

    /// Whether there is such a session here.
    pub fn apply_signal(&self, Signal { process_id, terminates, from }: Signal) -> Result<bool> {
        let Some(activity) = self.activity(process_id) else { return Ok(false) };
        if !(from.acts_for(&activity.identity.login) || from.is_among(RoleId::SIGNALLERS))
            || (activity.identity.is_superuser && !from.is_superuser)
        {
            return Err(SqlState::INSUFFICIENT_PRIVILEGE
                .error("permission denied to stop another user's session"));
        }
        tracing::info!(process_id, terminates, "a session is told to stop");
        if terminates {
            activity.termination.cancel()
        } else {
            activity.interrupt.cancel()
        }
        Ok(true)
    }
}

impl LiveSystem for SessionRegistry {
    fn tables(&self, viewer: Viewer) -> Vec<Arc<dyn SystemTable>> {
        self.monitor().map(|monitor| monitor.tables(viewer)).unwrap_or_default()
    }

    fn signal(&self, signal: Signal) -> Result<bool> {
        let is_elsewhere =
            gateway_of(signal.process_id).is_some_and(|gateway| self.host.node != gateway.into());
        let Some(monitor) = self.monitor().filter(|_| is_elsewhere) else {
            return self.apply_signal(signal);
        };
        self.wait_for(monitor.signal(signal))?
    }

    fn stored_bytes(&self) -> Option<BTreeMap<TableId, u64>> {
        self.wait_for(self.monitor()?.stored_bytes()).ok()
    }
}

impl SessionRegistry {
    /// A function cannot await, so one that asks other nodes holds up its thread for a round trip.
    fn wait_for<T: Send + 'static>(&self, answer: BoxFuture<'static, T>) -> Result<T> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let wait = || {
            self.host.spawn(async move { drop(sender.send(answer.await)) });
            receiver.recv().map_err(SqlError::internal)
        };
        match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
            Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(wait),
            _ => wait(),
        }
    }
}

fn count_of(sessions: &HashMap<i32, (i32, Arc<Activity>)>, role: &RoleId) -> usize {
    sessions.values().filter(|(_, activity)| activity.identity.login.oid == role.oid).count()
}
