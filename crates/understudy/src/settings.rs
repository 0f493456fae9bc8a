//! The settings that `--set` and a topology file can change. `docs/operations.md` describes each.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

const LEAST_BUDGET: ByteSize = ByteSize::mib(1);
const LEAST_WORKER_MEMORY: ByteSize = ByteSize::mib(8);
const DEFAULT_UNDO_BUDGET: ByteSize = ByteSize::gib(16);
const DEFAULT_TEMPORARY_QUOTA: ByteSize = ByteSize::gib(2);
const DEFAULT_MISSED_CHANGE_BUDGET: ByteSize = ByteSize::gib(1);
const DEFAULT_DISK_RESERVE: ByteSize = ByteSize::mib(64);

/// The rest is left to the page cache, the gateways and the operating system.
const WORKERS_SHARE_OF_MEMORY: f64 = 0.5;

#[derive(Debug, thiserror::Error)]
pub enum SettingError {
    #[error("\"{0}\" is not of the form KEY=VALUE")]
    Malformed(String),
    #[error(
        "unknown setting \"{0}\"; the settings are undo_budget, missed_change_budget, temporary_quota, disk_reserve, worker_memory and gateway_memory"
    )]
    Unknown(String),
    #[error("{name} must be a size such as 64MiB, not \"{value}\"")]
    NotASize { name: String, value: String },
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
}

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
        let setting = match name {
            "undo_budget" => &mut self.undo_budget,
            "missed_change_budget" => &mut self.missed_change_budget,
            "temporary_quota" => &mut self.temporary_quota,
            "disk_reserve" => &mut self.disk_reserve,
            "worker_memory" => &mut self.worker_memory,
            "gateway_memory" => &mut self.gateway_memory,
            _ => return Err(SettingError::Unknown(name.into())),
        };
        let not_a_size = |_| SettingError::NotASize { name: name.into(), value: value.into() };
        *setting = Some(Size(value.parse().map_err(not_a_size)?));
        self.validate()
    }

    pub fn validate(&self) -> Result<(), SettingError> {
        for (name, size, least) in [
            ("undo_budget", self.undo_budget, LEAST_BUDGET),
            ("missed_change_budget", self.missed_change_budget, LEAST_BUDGET),
            ("temporary_quota", self.temporary_quota, LEAST_BUDGET),
            ("disk_reserve", self.disk_reserve, LEAST_BUDGET),
            ("worker_memory", self.worker_memory, LEAST_WORKER_MEMORY),
            ("gateway_memory", self.gateway_memory, LEAST_WORKER_MEMORY),
        ] {
            if size.is_some_and(|size| size.0 < least) {
                return Err(SettingError::TooSmall { name, least });
            }
        }
        Ok(())
    }

    /// Whether the operator has given workers so little that keeping to it matters more than speed.
    pub fn has_little_memory(&self) -> bool {
        self.worker_memory.is_some_and(|size| size.0.as_u64() < bytesize::GIB)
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
        self.worker_memory.map_or_else(|| fair_share().max(64 * bytesize::MIB), |size| size.0.as_u64())
    }
}

/// The machine's memory, or the container's if that is less.
pub fn machine_memory_bytes() -> u64 {
    let installed = nix::sys::sysinfo::sysinfo().map_or(4 * bytesize::GIB, |machine| machine.ram_total());
    let allowed =
        std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    allowed.map_or(installed, |allowed| installed.min(allowed))
}
