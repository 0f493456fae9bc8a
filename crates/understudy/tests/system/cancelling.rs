//! Cancel requests that a load balancer gives to another gateway than the session's.

use std::io::{Read, Write};
use std::net::TcpStream;

use nix::sys::signal::Signal;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::support::{System, rows, until};

const SLEEPERS: &str = "SELECT count(*) FROM pg_stat_activity \
                        WHERE state = 'active' AND query LIKE 'SELECT pg_sleep%'";

fn request_cancel(port: u16, process_id: i32, secret: i32) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    socket.write_all(&[16, 80_877_102, process_id, secret].map(i32::to_be_bytes).concat()).unwrap();
    socket
}

#[tokio::test]
async fn a_cancel_request_works_through_any_gateway_and_only_with_its_secret() {
    let system = System::start(&["--workers", "2", "--gateways", "3"]);
    let (victim, watcher) = (system.connect().await, system.connect().await);
    rows(&watcher, "CREATE TABLE sale AS SELECT 1 AS n").await;
    let process_id: i32 = rows(&victim, "SELECT pg_backend_pid()").await[0].parse().unwrap();
    let other = system.port + 1;
    system.signal("gateway-2", Signal::SIGSTOP);

    let cancel = async {
        until(&watcher, SLEEPERS, &["1"]).await;
        // Neither guesses, nor requests for a silent gateway or for none, get in the way.
        let _stuck = Vec::from_iter((0..100).map(|it| request_cancel(other, 2_000_001, it)));
        let guesses = (0..200).map(|secret| (process_id, secret)).chain([(-1, 0), (i32::MAX, 0)]);
        for mut socket in Vec::from_iter(guesses.map(|(id, it)| request_cancel(other, id, it))) {
            assert_eq!(socket.read(&mut [0]).unwrap(), 0);
        }
        assert_eq!(rows(&watcher, SLEEPERS).await, ["1"]);
        let socket = tokio::net::TcpStream::connect(("127.0.0.1", other)).await.unwrap();
        victim.cancel_token().cancel_query_raw(socket, NoTls).await.unwrap();
    };
    let statement = victim.simple_query("SELECT pg_sleep(120); DELETE FROM sale");
    let (outcome, ()) = tokio::join!(statement, cancel);
    assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    system.signal("gateway-2", Signal::SIGCONT);
    assert_eq!(rows(&watcher, "SELECT count(*) FROM sale").await, ["1"]);
}
