//! `understudy backup` and `understudy restore`: start the job on a gateway, and show how it is
//! going.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use understudy_host::{HUNG_AFTER, Host};
use understudy_jobs::backup::Progress;
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Error, Result};
use crate::jobs::Job;
use crate::system::System;

const REFRESH: Duration = Duration::from_millis(200);
/// Between lines of progress, where they go to a file.
const LINE_GAP: Duration = Duration::from_secs(10);

pub async fn run(system: &System, job: Job) -> Result<()> {
    let (host, started) = (system.operator()?, Instant::now());
    let gateway = a_gateway(system, &host).await?;
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} files, {msg}, {eta} left");
    let bar = ProgressBar::new(0).with_style(style.expect("the template is valid"));
    let watch = async {
        let mut last_line = Instant::now();
        // The death of the gateway breaks the connection. Its pause is waited out.
        while let Some(Reply::Progress(progress)) =
            admin::ask(&host, gateway, Request::Progress, HUNG_AFTER).await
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
        reply = admin::ask(&host, gateway, Request::Run(job.clone()), Duration::MAX) => reply,
        () = watch => None,
    };
    bar.finish_and_clear();
    let Some(Reply::Finished(outcome)) = reply else { return Err(Error::JobLost(gateway)) };
    let ((progress, warnings), seconds) =
        (outcome.map_err(Error::Job)?, started.elapsed().as_secs_f64());
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    let what = format!("{} tables ({})", progress.tables, amount(progress));
    match job {
        Job::Backup(to) => println!("Backed up {what} to {to} in {seconds:.1} s."),
        Job::Restore(from, _) => {
            println!("Restored {what} from {from} in {seconds:.1} s.")
        }
    }
    Ok(())
}

fn amount(progress: Progress) -> String {
    let stage = if progress.is_reviewing { ", committed, checking keys" } else { "" };
    format!("{} rows, {}{stage}", HumanCount(progress.rows), ByteSize(progress.bytes))
}

/// One on this machine if possible, since the path was typed here.
async fn a_gateway(system: &System, host: &Host) -> Result<NodeId> {
    let mut locations = system.locations();
    locations.retain(|location| matches!(location.node, NodeId::Gateway(_)));
    locations.sort_by_key(|location| !system.is_local(location));
    for location in locations {
        if let Some(Reply::Gateway) =
            admin::ask(host, location.node, Request::Status, SILENCE_LIMIT).await
        {
            return Ok(location.node);
        }
    }
    Err(Error::NoGateway)
}
