//! `understudy backup` and `understudy restore`: start the job on a gateway, and show how it is
//! going. Verifying and pruning need no system, and are done by the command itself.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use understudy_files::Location;
use understudy_host::{HUNG_AFTER, Host};
use understudy_jobs::backup::{
    self, JobId, Progress, Verified, doubt_about, show_coverage, show_time,
};
use understudy_placement::NodeId;
use understudy_sql::entry_of_unnumbered_backup;
use understudy_values::{Context, SqlState, calendar_text};

use crate::admin::{self, Reply, Request, a_gateway};
use crate::error::{Error, Result};
use crate::jobs::Job;
use crate::system::System;

const REFRESH: Duration = Duration::from_millis(200);
/// Between lines of progress, where they go to a file.
const LINE_GAP: Duration = Duration::from_secs(10);
const MAX_LOST_GATEWAYS: u32 = 5;

pub async fn run(system: &System, job: Job) -> Result<()> {
    let (host, started) = (system.operator()?, Instant::now());
    let mut gateway = a_gateway(system, &host, false).await.ok_or(Error::NoGateway)?;
    let mut id = JobId { command: host.random(), attempt: 0 };
    let (progress, warnings) = loop {
        if let Some(Reply::Finished(outcome)) = attempt(&host, gateway, id, &job).await {
            break outcome.map_err(Error::Job)?;
        }
        id.attempt += 1;
        if id.attempt > MAX_LOST_GATEWAYS {
            return Err(Error::JobLost(gateway));
        }
        eprintln!("{gateway} stopped answering; the work goes on as soon as a gateway does");
        tokio::time::sleep(REFRESH).await;
        gateway = a_gateway(system, &host, true).await.ok_or(Error::JobLost(gateway))?;
    };
    let seconds = started.elapsed().as_secs_f64();
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    let what = format!("{} tables ({})", progress.tables, amount(progress));
    match job {
        Job::Backup(to) | Job::IncrementalBackup { to, .. } => {
            println!("Backed up {what} to {to} in {seconds:.1} s.")
        }
        Job::Restore { from, at, .. } => {
            let when = at.map(|time| format!(" as of {}", show_time(time))).unwrap_or_default();
            println!("Restored {what} from {from}{when} in {seconds:.1} s.")
        }
        Job::Follow(from) => {
            println!("Restored {what} from {from} in {seconds:.1} s. The system now follows it.")
        }
        Job::Promote => {
            let when =
                progress.covers.map(|it| format!(" It has the backup of {}.", show_time(it.1)));
            println!("The system now takes writes.{}", when.unwrap_or_default());
            return Ok(());
        }
        Job::DiscardRestores => println!("Discarded the rows of {} tables.", progress.tables),
    }
    progress.covers.iter().for_each(|span| println!("It covers {}.", show_coverage(&[*span])));
    match progress.broken_keys {
        0 => Ok(()),
        count => Err(Error::BrokenKeys(count)),
    }
}

/// `None` if the gateway was lost.
async fn attempt(host: &Host, gateway: NodeId, id: JobId, job: &Job) -> Option<Reply> {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} files, {msg}, {eta} left");
    let bar = ProgressBar::new(0).with_style(style.expect("the template is valid"));
    let watch = async {
        let mut last_line = Instant::now();
        // The death of the gateway breaks the connection. Its pause is waited out.
        while let Some(Reply::Progress(progress)) =
            admin::ask(host, gateway, Request::Progress(id), HUNG_AFTER).await
        {
            bar.set_length(progress.total_files);
            bar.set_position(progress.files);
            bar.set_message(amount(progress));
            if !std::io::stderr().is_terminal() && last_line.elapsed() > LINE_GAP {
                eprintln!(
                    "{}/{} files, {}",
                    progress.files,
                    progress.total_files,
                    amount(progress)
                );
                last_line = Instant::now();
            }
            tokio::time::sleep(REFRESH).await;
        }
    };
    let reply = tokio::select! {
        reply = admin::ask(host, gateway, Request::Run(id, job.clone()), Duration::MAX) => reply,
        () = watch => None,
    };
    bar.finish_and_clear();
    reply
}

pub async fn verify(path: &Location, accepts_doubt: bool) -> Result<()> {
    let (mut damaged, mut in_doubt) = (0, Vec::new());
    let report = |Verified { number, begins_chain, is_in_doubt, covers, amount, flaws }| {
        let name = number.map_or("A full backup".to_owned(), |it| format!("Backup {it}"));
        let chain = if begins_chain { " (begins a chain)" } else { "" };
        let covers = covers.map(|it| format!(", covers {}", show_coverage(&[it])));
        let (files, bytes) = (amount.files, ByteSize(amount.bytes));
        let doubt = if is_in_doubt { ", in doubt" } else { "" };
        println!("{name}{chain}: {files} files, {bytes}{doubt}{}", covers.unwrap_or_default());
        in_doubt.extend(number.filter(|_| is_in_doubt));
        flaws.iter().for_each(|flaw| eprintln!("{}", flaw.message));
        damaged += usize::from(!flaws.is_empty());
    };
    let numbered = |key: &str, bytes: Vec<u8>| entry_of_unnumbered_backup(key, bytes.into());
    backup::verify(path, numbered, report).await.map_err(Error::Job)?;
    doubt_about(&in_doubt).iter().for_each(|warning| eprintln!("warning: {warning}"));
    if damaged > 0 {
        let message =
            format!("{damaged} of the backups in {path} cannot be read as they were written");
        return Err(Error::Job(SqlState::DATA_CORRUPTED.error(message)));
    }
    println!("Every file matches its checksum.");
    if !in_doubt.is_empty() && !accepts_doubt {
        return Err(Error::BackupsInDoubt(in_doubt.len()));
    }
    Ok(())
}

pub async fn prune(path: &Location, chains: NonZeroUsize) -> Result<()> {
    let (backups, bytes) = backup::prune(path, chains).await.map_err(Error::Job)?;
    println!("Removed {backups} backups and {} from {path}.", ByteSize(bytes));
    Ok(())
}

/// In microseconds since 1970.
pub fn parse_time(text: &str) -> std::result::Result<i64, String> {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let parsed =
        calendar_text::parse_instant(text.as_bytes(), Context { now, ..Context::default() });
    parsed.map(|instant| instant.0).map_err(|error| error.message)
}

fn amount(progress: Progress) -> String {
    let stage = if progress.is_reviewing { ", committed, checking keys" } else { "" };
    let unit = if progress.is_of_series { "versions of rows" } else { "rows" };
    format!("{} {unit}, {}{stage}", HumanCount(progress.rows), ByteSize(progress.bytes))
}
