//! Where a process's log goes: always to its standard error, which the launcher has pointed at a
//! file.
//!
//! A line that cannot be written is dropped. The library would report that on the same stream, and
//! panic when this failed too.

use tracing_subscriber::EnvFilter;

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
        .with_writer(std::io::stderr)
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
