//! The settings that `--set` and a topology file can change. `docs/operations.md` describes each.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use understudy_files::Locations;
use understudy_placement::NodeId;
use understudy_sql::parse_milliseconds;

const MIN_BUDGET: ByteSize = ByteSize::mib(1);
const MIN_WORKER_MEMORY: ByteSize = ByteSize::mib(8);
const DEFAULT_UNDO_BUDGET: ByteSize = ByteSize::gib(16);
const DEFAULT_TEMPORARY_QUOTA: ByteSize = ByteSize::gib(2);
const DEFAULT_MISSED_CHANGE_BUDGET: ByteSize = ByteSize::gib(1);
const DEFAULT_DISK_RESERVE: ByteSize = ByteSize::mib(64);
const DEFAULT_HISTORY_RETENTION: Duration = Duration::from_secs(24 * 3600);
const DEFAULT_HEAL_AFTER: Duration = Duration::from_secs(20 * 60);
/// When a machine's eight workers are rebuilt from three others, each of those sends 7 Gbit/s.
const DEFAULT_REBUILD_RATE: ByteSize = ByteSize::mib(320);
const MIN_REBUILD_RATE: ByteSize = ByteSize::kib(64);
const DEFAULT_MAX_CONNECTIONS: usize = 10_000;
/// Longer than a login waits for a council that is down, so that the client is told of that.
const DEFAULT_LOGIN_TIMEOUT: Duration = Duration::from_secs(15);

/// The rest is left to the page cache, the gateways and the operating system.
const WORKERS_SHARE_OF_MEMORY: f64 = 0.5;
/// The same, on a machine that has taken in a silent one's workers.
const MAX_WORKERS_SHARE_OF_MEMORY: f64 = 0.75;

#[derive(Debug, thiserror::Error)]
pub enum SettingError {
    #[error("\"{0}\" is not of the form KEY=VALUE")]
    Malformed(String),
    #[error(
        "unknown setting \"{0}\"; the settings are undo_budget, missed_change_budget, \
         temporary_quota, disk_reserve, worker_memory, gateway_memory, max_connections, \
         workers_per_process, login_timeout, file_locations, history_retention, heal_after, \
         rebuild_rate, statement_timeout, lock_timeout and idle_in_transaction_session_timeout"
    )]
    Unknown(String),
    #[error("{name} must be a size such as 64MiB, not \"{value}\"")]
    NotASize { name: String, value: String },
    #[error("{name} must be a time such as 30s or 5min, not \"{value}\"")]
    NotATime { name: String, value: String },
    #[error("file_locations: {0}")]
    NotALocation(String),
    #[error("{0} must be a number above zero")]
    NotPositive(&'static str),
    #[error("{name} must be at least {least}")]
    TooSmall { name: &'static str, least: ByteSize },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    undo_budget: Option<Size>,
    missed_change_budget: Option<Size>,
    temporary_quota: Option<Size>,
    disk_reserve: Option<Size>,
    worker_memory: Option<Size>,
    gateway_memory: Option<Size>,
    rebuild_rate: Option<Size>,
    max_connections: Option<NonZeroU32>,
    /// Above 1, a machine's workers share connections, threads, caches and the tasks of short
    /// queries, which then cost far less. It is 1 by default, because a process that crashes takes
    /// all its workers with it. Raise it where a machine has many workers, and above all where
    /// their peers are on other machines. See `journal/shared-processes.md`.
    workers_per_process: Option<NonZeroU32>,
    /// Prefixes, with commas between them, under which `COPY` may use files. All workers then read
    /// or write at once, where a client sends one stream, though that gain was not measured by
    /// itself. It is empty by default, because it lets SQL reach the machines' files. Set it for
    /// large loads and exports. See `journal/files.md`.
    file_locations: Option<String>,
    // Times are written as in SQL's `SET`.
    history_retention: Option<String>,
    #[serde(default, deserialize_with = "time_or_zero")]
    heal_after: Option<String>,
    login_timeout: Option<String>,
    // These three free what a runaway statement or a forgotten transaction holds. That gain was not
    // measured. They are off, as in PostgreSQL, because any one limit would fail somebody's batch.
    // Set them where analysts share a system with a feed. See `journal/statement-budgets.md`.
    statement_timeout: Option<String>,
    lock_timeout: Option<String>,
    idle_in_transaction_session_timeout: Option<String>,
}

/// New values by the names of their settings, as `--set` takes them. `None` is the default.
pub type Changes = BTreeMap<String, Option<String>>;

/// Read as people write it, and written back exactly.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
struct Size(ByteSize);

impl Serialize for Size {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.as_u64() {
            bytes if bytes % bytesize::MIB == 0 => {
                serializer.collect_str(&format_args!("{}MiB", bytes >> 20))
            }
            bytes => serializer.serialize_u64(bytes),
        }
    }
}

impl Settings {
    /// Applies one `KEY=VALUE`.
    pub fn set(&mut self, assignment: &str) -> Result<(), SettingError> {
        let (name, value) =
            assignment.split_once('=').ok_or_else(|| SettingError::Malformed(assignment.into()))?;
        let not_a_size = |_| SettingError::NotASize { name: name.into(), value: value.into() };
        let size = || value.parse().map(|size| Some(Size(size))).map_err(not_a_size);
        let time = || Some(value.to_owned());
        match name {
            "undo_budget" => self.undo_budget = size()?,
            "missed_change_budget" => self.missed_change_budget = size()?,
            "temporary_quota" => self.temporary_quota = size()?,
            "disk_reserve" => self.disk_reserve = size()?,
            "worker_memory" => self.worker_memory = size()?,
            "gateway_memory" => self.gateway_memory = size()?,
            "rebuild_rate" => self.rebuild_rate = size()?,
            "max_connections" => {
                self.max_connections =
                    Some(value.parse().map_err(|_| SettingError::NotPositive("max_connections"))?);
            }
            "workers_per_process" => {
                let not_positive = |_| SettingError::NotPositive("workers_per_process");
                self.workers_per_process = Some(value.parse().map_err(not_positive)?);
            }
            "file_locations" => self.file_locations = Some(value.to_owned()),
            "history_retention" => self.history_retention = time(),
            "heal_after" => self.heal_after = time(),
            "login_timeout" => self.login_timeout = time(),
            "statement_timeout" => self.statement_timeout = time(),
            "lock_timeout" => self.lock_timeout = time(),
            "idle_in_transaction_session_timeout" => {
                self.idle_in_transaction_session_timeout = time()
            }
            _ => return Err(SettingError::Unknown(name.into())),
        }
        self.validate()
    }

    /// Those that have been given, by name.
    fn values(&self) -> BTreeMap<String, String> {
        let table = toml::Table::try_from(self).expect("settings hold only what TOML can");
        let text =
            |value: toml::Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        table.into_iter().map(|(name, value)| (name, text(value))).collect()
    }

    /// What turns these settings into `new`.
    pub fn changes_to(&self, new: &Settings) -> Changes {
        let (old, new) = (self.values(), new.values());
        let changed = old.keys().chain(new.keys()).filter(|name| old.get(*name) != new.get(*name));
        changed.map(|name| (name.clone(), new.get(name).cloned())).collect()
    }

    /// These settings, after `changes`.
    pub fn with(&self, changes: &Changes) -> Result<Settings, SettingError> {
        let mut values: Changes =
            self.values().into_iter().map(|(name, it)| (name, Some(it))).collect();
        values.extend(changes.clone());
        let mut settings = Settings::default();
        for (name, value) in values {
            if let Some(value) = value {
                settings.set(&format!("{name}={value}"))?;
            }
        }
        Ok(settings)
    }

    /// Whether a gateway must be restarted to take a new value of this setting.
    pub fn concerns_gateways(name: &str) -> bool {
        let of_workers =
            ["undo_budget", "missed_change_budget", "rebuild_rate", "workers_per_process"];
        !of_workers.contains(&name) && !["history_retention", "heal_after"].contains(&name)
    }

    pub fn validate(&self) -> Result<(), SettingError> {
        for (name, size, least) in [
            ("undo_budget", self.undo_budget, MIN_BUDGET),
            ("missed_change_budget", self.missed_change_budget, MIN_BUDGET),
            ("temporary_quota", self.temporary_quota, MIN_BUDGET),
            ("disk_reserve", self.disk_reserve, MIN_BUDGET),
            ("worker_memory", self.worker_memory, MIN_WORKER_MEMORY),
            ("gateway_memory", self.gateway_memory, MIN_WORKER_MEMORY),
            ("rebuild_rate", self.rebuild_rate, MIN_REBUILD_RATE),
        ] {
            if size.is_some_and(|size| size.0 < least) {
                return Err(SettingError::TooSmall { name, least });
            }
        }
        Locations::parse(self.file_locations.as_deref().unwrap_or_default())
            .map_err(|error| SettingError::NotALocation(error.message))?;
        for (name, time) in
            [("history_retention", &self.history_retention), ("heal_after", &self.heal_after)]
        {
            if let Some(value) = time.clone().filter(|it| long_time(it).is_none()) {
                return Err(SettingError::NotATime { name: name.to_owned(), value });
            }
        }
        let login_timeout =
            self.login_timeout.clone().map(|value| ("login_timeout".to_owned(), value));
        for (name, value) in self.default_variables().into_iter().chain(login_timeout) {
            parse_milliseconds(&value).ok_or(SettingError::NotATime { name, value })?;
        }
        if self.login_timeout().is_zero() {
            Err(SettingError::NotPositive("login_timeout"))
        } else {
            Ok(())
        }
    }

    /// The variables with which every session starts, unless its role or its client sets them.
    pub fn default_variables(&self) -> Vec<(String, String)> {
        let timeouts = [
            ("statement_timeout", &self.statement_timeout),
            ("lock_timeout", &self.lock_timeout),
            ("idle_in_transaction_session_timeout", &self.idle_in_transaction_session_timeout),
        ];
        timeouts
            .into_iter()
            .filter_map(|(name, value)| Some((name.to_owned(), value.clone()?)))
            .collect()
    }

    /// How long a client has to authenticate, at the SQL port and at the console.
    pub fn login_timeout(&self) -> Duration {
        self.login_timeout
            .as_deref()
            .and_then(parse_milliseconds)
            .map_or(DEFAULT_LOGIN_TIMEOUT, Duration::from_millis)
    }

    /// How far back `FOR SYSTEM_TIME AS OF` reaches.
    pub fn history_retention(&self) -> Duration {
        self.history_retention.as_deref().and_then(long_time).unwrap_or(DEFAULT_HISTORY_RETENTION)
    }

    /// How long a machine may be silent before its nodes are moved. Zero is for ever.
    pub fn heal_after(&self) -> Duration {
        self.heal_after.as_deref().and_then(long_time).unwrap_or(DEFAULT_HEAL_AFTER)
    }

    /// For each worker that is being moved.
    pub fn rebuild_bytes_per_second(&self) -> u64 {
        self.rebuild_rate.map_or(DEFAULT_REBUILD_RATE, |size| size.0).as_u64()
    }

    /// For how many workers this machine has memory, if it was meant for `planned`.
    pub fn max_workers(&self, planned: u32) -> u32 {
        let bytes = (machine_memory_bytes() as f64 * MAX_WORKERS_SHARE_OF_MEMORY) as u64;
        // By default a worker that arrives takes a smaller share, the more there are.
        self.worker_memory.map_or(2 * planned, |each| planned.max((bytes / each.0.as_u64()) as u32))
    }

    /// Where `COPY` may read and write files.
    pub fn file_locations(&self) -> Locations {
        Locations::parse(self.file_locations.as_deref().unwrap_or_default()).unwrap_or_default()
    }

    /// For each gateway.
    pub fn max_connections(&self) -> usize {
        self.max_connections.map_or(DEFAULT_MAX_CONNECTIONS, |limit| limit.get() as usize)
    }

    /// The most workers of a machine that share a process.
    pub fn workers_per_process(&self) -> usize {
        self.workers_per_process.map_or(1, |most| most.get() as usize)
    }

    /// Lets so many workers share a process.
    pub fn share_processes(&mut self, workers: u32) {
        self.workers_per_process = NonZeroU32::new(workers);
    }

    /// Whether the operator has given a process of so many such nodes so little that keeping to it
    /// matters more than speed.
    pub fn has_little_memory(&self, node: NodeId, sharers: usize) -> bool {
        let setting = match node {
            NodeId::Worker(_) => self.worker_memory,
            NodeId::Gateway(_) => self.gateway_memory,
            NodeId::Council(_) | NodeId::Operator => None,
        };
        setting.is_some_and(|size| size.0.as_u64() < bytesize::GIB / sharers as u64)
    }

    pub fn undo_budget_bytes(&self) -> u64 {
        self.undo_budget.map_or(DEFAULT_UNDO_BUDGET, |size| size.0).as_u64()
    }

    pub fn missed_change_budget_bytes(&self) -> u64 {
        self.missed_change_budget.map_or(DEFAULT_MISSED_CHANGE_BUDGET, |size| size.0).as_u64()
    }

    pub fn temporary_quota_bytes(&self) -> u64 {
        self.temporary_quota.map_or(DEFAULT_TEMPORARY_QUOTA, |size| size.0).as_u64()
    }

    pub fn disk_reserve_bytes(&self) -> u64 {
        self.disk_reserve.map_or(DEFAULT_DISK_RESERVE, |size| size.0).as_u64()
    }

    /// For the parts of queries that run there.
    pub fn gateway_memory_bytes(&self, gateways_on_machine: u32) -> u64 {
        let fair_share = || machine_memory_bytes() / 8 / u64::from(gateways_on_machine.max(1));
        self.gateway_memory.map_or_else(fair_share, |size| size.0.as_u64())
    }

    pub fn worker_memory_bytes(&self, workers_on_machine: u32) -> u64 {
        let fair_share = || {
            (machine_memory_bytes() as f64 * WORKERS_SHARE_OF_MEMORY) as u64
                / u64::from(workers_on_machine.max(1))
        };
        self.worker_memory
            .map_or_else(|| fair_share().max(64 * bytesize::MIB), |size| size.0.as_u64())
    }
}

/// Zero needs no unit, and so is often written without quotes.
fn time_or_zero<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    match toml::Value::deserialize(from)? {
        toml::Value::String(time) => Ok(Some(time)),
        toml::Value::Integer(0) => Ok(Some("0".to_owned())),
        _ => Err(serde::de::Error::custom("expected a time such as \"20min\", or 0")),
    }
}

/// A time as in SQL's `SET`, but of up to ten years, where that stops at 24 days.
fn long_time(text: &str) -> Option<Duration> {
    let time = parse_milliseconds(text).map(Duration::from_millis);
    time.or_else(|| humantime::parse_duration(text).ok()).filter(|it| it.as_secs() <= 3660 * 86400)
}

/// The machine's memory, or the container's if that is less.
pub fn machine_memory_bytes() -> u64 {
    let installed =
        nix::sys::sysinfo::sysinfo().map_or(4 * bytesize::GIB, |machine| machine.ram_total());
    let allowed = std::fs::read_to_string("/sys/fs/cgroup/memory.max")
        .ok()
        .and_then(|text| text.trim().parse().ok());
    allowed.map_or(installed, |allowed| installed.min(allowed))
}
