//! Where a process's log goes: to its standard error, which the launcher has pointed at a file. In
//! a shared process each worker has a file, and what concerns the whole process goes to them all.
//!
//! A line that cannot be written is dropped. The library would report that on the same stream, and
//! panic when this failed too.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use parking_lot::RwLock;
use tracing_subscriber::EnvFilter;
use understudy_host::real::LifeId;

/// `None` unless the process is shared.
static LOGS: RwLock<Option<BTreeMap<LifeId, Arc<File>>>> = RwLock::new(None);

/// Takes whole lines.
struct CurrentLog;

impl Write for CurrentLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let is_concerned = |life: &LifeId| LifeId::current().is_none_or(|current| current == *life);
        let concerned = |logs: &BTreeMap<LifeId, Arc<File>>| {
            Vec::from_iter(logs.iter().filter(|it| is_concerned(it.0)).map(|it| it.1.clone()))
        };
        let files = LOGS.read().as_ref().map(concerned);
        let Some(files) = files else { return io::stderr().write_all(line).map(|()| line.len()) };
        files.iter().for_each(|file| _ = (&**file).write_all(line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// From now on lines and panics go only to the logs that are [open].
pub fn divide() {
    *LOGS.write() = Some(BTreeMap::new());
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        let is_captured = trace.status() == std::backtrace::BacktraceStatus::Captured;
        let trace = if is_captured { trace.to_string() } else { String::new() };
        _ = CurrentLog.write_all(format!("thread '{name}' {panic}\n{trace}").as_bytes());
    }));
}

pub fn open(life: LifeId, log: File) {
    LOGS.write().get_or_insert_default().insert(life, log.into());
}

/// What the life's threads still have to say is about its own end, and is dropped.
pub fn close(life: LifeId) {
    LOGS.write().iter_mut().for_each(|logs| drop(logs.remove(&life)));
}

/// For nodes and their supervisor: a JSON object to a line.
pub fn for_a_server() {
    let filter = EnvFilter::try_from_env("UNDERSTUDY_LOG")
        .unwrap_or_else(|_| "warn,understudy=info,openraft=off".into());
    // The parser logs the text that it reads, passwords and all.
    let filter = filter.add_directive("sqlparser=off".parse().expect("the directive is valid"));
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_env_filter(filter)
        .with_writer(|| CurrentLog)
        .log_internal_errors(false)
        .init();
}

/// For a person: why a node turned the command away, as when it is of another version, and which
/// nodes have died.
pub fn for_a_command() {
    tracing_subscriber::fmt()
        .with_env_filter("understudy_host=warn,understudy::supervisor=warn")
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .without_time()
        .with_target(false)
        .init();
}
