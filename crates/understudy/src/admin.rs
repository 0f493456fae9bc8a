//! What a command may ask of a gateway or a worker.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_fallback::Comparison;
use understudy_host::{Host, Service};
use understudy_placement::{NodeId, SliceId};
use understudy_worker::Worker;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Status,
    CompareCopies,
    VouchForDisk,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Alive, but waiting for the council or reading its disk.
    Starting,
    Gateway,
    Worker(understudy_worker::Status),
    Compared(Vec<(SliceId, Result<Comparison, String>)>),
}

pub async fn ask(host: &Host, node: NodeId, request: Request, limit: Duration) -> Option<Reply> {
    tokio::time::timeout(limit, host.call(node, Service::Admin, &request)).await.ok()?.ok()
}

pub fn serve_starting(host: &Host) {
    host.serve(Service::Admin, |_, _: Request| async { Reply::Starting });
}

pub fn serve_gateway(host: &Host) {
    host.serve(Service::Admin, |_, _: Request| async { Reply::Gateway });
}

pub fn serve_worker(host: &Host, worker: Worker) {
    host.serve(Service::Admin, move |_, request| {
        let worker = worker.clone();
        async move {
            match request {
                Request::Status => Reply::Worker(worker.status()),
                Request::VouchForDisk => {
                    worker.vouch_for_disk();
                    Reply::Worker(worker.status())
                }
                Request::CompareCopies => {
                    let compared = worker.compare_copies().await.into_iter();
                    Reply::Compared(
                        compared
                            .map(|(slice, result)| (slice, result.map_err(|error| error.to_string())))
                            .collect(),
                    )
                }
            }
        }
    });
}
