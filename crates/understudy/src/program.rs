//! Which program this is, and whether the one that is now installed in its place will do instead.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use understudy_formats::Format;
use understudy_host::codec::MESSAGE_FORMAT;

use crate::error::{Context, Error, Result};

/// The running program, even after its file has been replaced or deleted.
const ITSELF: &str = "/proc/self/exe";
const ANSWER_LIMIT: Duration = Duration::from_secs(10);

/// What `--version` prints after the program's name. Other releases look for its formats there.
pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    let build = build_id().unwrap_or_else(|| "unknown".to_owned());
    format!("{} (build {build}, {}", env!("CARGO_PKG_VERSION"), formats())
});

fn formats() -> String {
    format!("disk format {}, message format {MESSAGE_FORMAT})", Format::CURRENT)
}

/// The start of the hash that the linker wrote into the program's header. Unlike a commit's name it
/// needs no repository, and nothing is compiled again for its sake.
fn build_id() -> Option<String> {
    const NOTE: &[u8] = b"\x03\0\0\0GNU\0";
    let mut header = [0; 4096];
    File::open(ITSELF).and_then(|mut file| file.read_exact(&mut header)).ok()?;
    let hash = header.windows(NOTE.len() + 6).find_map(|bytes| bytes.strip_prefix(NOTE))?;
    Some(hash.iter().map(|byte| format!("{byte:02x}")).collect())
}

/// The same hash, as a number.
pub fn build_number() -> Option<u64> {
    u64::from_str_radix(&build_id()?, 16).ok()
}

/// Runs the installed program if its nodes could join this one's, and otherwise this one again.
pub fn command() -> Result<Command> {
    let path = installed()?;
    let Err(error) = check(&path) else { return Ok(Command::new(path)) };
    tracing::warn!("{error}; launching the running program instead");
    let mut command = Command::new(ITSELF);
    command.arg0(path);
    Ok(command)
}

/// Fails unless a node of the installed program could join this one's.
pub fn check_installed() -> Result<()> {
    check(&installed()?)
}

/// Once the program's file has been replaced, Linux marks its path.
fn installed() -> Result<PathBuf> {
    let path = std::env::current_exe().doing("find this program")?;
    let unmarked = path.to_str().and_then(|text| text.strip_suffix(" (deleted)"));
    Ok(unmarked.map_or_else(|| path.clone(), PathBuf::from))
}

/// Whether another program has been installed in this one's place.
pub fn is_replaced() -> bool {
    installed().is_ok_and(|path| path.exists() && !is_itself(&path))
}

fn is_itself(path: &Path) -> bool {
    let identity = |path: &Path| fs::metadata(path).map(|file| (file.dev(), file.ino())).ok();
    identity(path).is_some_and(|file| identity(Path::new(ITSELF)) == Some(file))
}

fn check(path: &Path) -> Result<()> {
    if is_itself(path) {
        return Ok(());
    }
    let version = version_of(path).doing(format!("run the installed {}", path.display()))?;
    match version.contains(&formats()) {
        true => Ok(()),
        false => Err(Error::OtherReleaseInstalled {
            path: path.to_owned(),
            installed: version,
            running: VERSION.clone(),
        }),
    }
}

fn version_of(path: &Path) -> std::io::Result<String> {
    let mut command = Command::new(path);
    command.arg("--version").stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let (mut child, began) = (command.spawn()?, Instant::now());
    while child.try_wait()?.is_none() {
        if began.elapsed() > ANSWER_LIMIT {
            child.kill().and_then(|()| child.wait())?;
            return Err(std::io::ErrorKind::TimedOut.into());
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    let printed = child.wait_with_output()?.stdout;
    Ok(String::from_utf8_lossy(&printed).lines().next().unwrap_or_default().to_owned())
}
