//! Backups and restores that are stopped at a chosen request to a stand-in for S3.

use std::collections::BTreeMap;
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::Router;
use axum::extract::Query;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;

use super::*;
use crate::support::until;

const PATH: &str = "s3://lake/saved";

#[derive(Default)]
struct Store {
    objects: BTreeMap<String, Bytes>,
    /// The method and the end of the key of the next request whose answer is to be held back.
    trap: Option<(&'static str, &'static str)>,
    is_holding: bool,
    refuses_rows: bool,
    /// Files of rows are listed, but cannot be read. Only workers read them.
    hides_rows: bool,
    /// Every request is refused until so many listings have been.
    listings_to_refuse: usize,
}

impl Store {
    fn answer(&mut self, method: &Method, uri: &Uri, headers: HeaderMap, body: Bytes) -> Response {
        let Query(query) = Query::<BTreeMap<String, String>>::try_from_uri(uri).unwrap();
        let key = uri.path().strip_prefix("/lake/").unwrap_or_default();
        let done = |fields: String| ([("etag", "t")], format!("<R>{fields}</R>")).into_response();
        match (method.as_str(), self.objects.get(key).cloned()) {
            _ if self.listings_to_refuse > 0 => {
                self.listings_to_refuse -= usize::from(query.contains_key("list-type"));
                StatusCode::FORBIDDEN.into_response()
            }
            ("GET" | "HEAD", _) if self.hides_rows && key.ends_with(".parquet") => {
                StatusCode::NOT_FOUND.into_response()
            }
            ("GET", _) if query.contains_key("list-type") => {
                let found = self.objects.iter().filter(|it| it.0.starts_with(&query["prefix"]));
                done(String::from_iter(found.map(|(key, body)| {
                    let fields = format!("<Key>{key}</Key><Size>{}</Size>", body.len());
                    let time = "<LastModified>2024-01-01T00:00:00Z</LastModified>";
                    format!("<Contents>{fields}{time}</Contents>")
                })))
            }
            ("GET" | "HEAD", None) => StatusCode::NOT_FOUND.into_response(),
            ("HEAD", Some(body)) => ([("etag", "t")], body).into_response(),
            ("GET", Some(body)) => {
                let asked = headers["range"].to_str().unwrap().strip_prefix("bytes=").unwrap();
                let (first, last) = asked.split_once('-').unwrap();
                let range = [("content-range", format!("bytes {asked}/{}", body.len()))];
                let body = body.slice(first.parse::<usize>().unwrap()..=last.parse().unwrap());
                (StatusCode::PARTIAL_CONTENT, range, body).into_response()
            }
            ("PUT", _) if self.refuses_rows && key.ends_with(".parquet") => {
                StatusCode::FORBIDDEN.into_response()
            }
            ("PUT", Some(_)) if headers.contains_key("if-none-match") => {
                StatusCode::PRECONDITION_FAILED.into_response()
            }
            ("PUT", _) => {
                self.objects.insert(key.to_owned(), body);
                done(String::new())
            }
            _ => {
                let listed = str::from_utf8(&body).unwrap().split("<Key>").skip(1);
                done(String::from_iter(listed.map(|rest| {
                    let key = rest.split_once('<').unwrap().0;
                    self.objects.remove(key);
                    format!("<Deleted><Key>{key}</Key></Deleted>")
                })))
            }
        }
    }
}

struct Setup {
    system: System,
    store: Arc<Mutex<Store>>,
    environment: [(&'static str, String); 4],
}

impl Setup {
    async fn start() -> Setup {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let environment = [
            ("AWS_ENDPOINT", format!("http://{}", listener.local_addr().unwrap())),
            ("AWS_ALLOW_HTTP", "true".to_owned()),
            ("AWS_ACCESS_KEY_ID", "dummy".to_owned()),
            ("AWS_SECRET_ACCESS_KEY", "dummy".to_owned()),
        ];
        let store = Arc::new(Mutex::new(Store::default()));
        let served = store.clone();
        let answer = move |method: Method, uri: Uri, headers, body| async move {
            let (response, is_held) = {
                let mut store = served.lock().unwrap();
                let trap = store.trap.take_if(|it| method == it.0 && uri.path().ends_with(it.1));
                store.is_holding |= trap.is_some();
                (store.answer(&method, &uri, headers, body), trap.is_some())
            };
            while is_held && served.lock().unwrap().is_holding {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            response
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        let options = ["--workers", "2", "--gateways", "2", "--no-restart"];
        let system = System::start_in(&environment, &options);
        rows(&system.connect().await, "CREATE TABLE t AS SELECT generate_series(1, 100) n").await;
        Setup { system, store, environment }
    }

    fn store(&self) -> MutexGuard<'_, Store> {
        self.store.lock().unwrap()
    }

    fn backup(&self, options: &[&str]) -> Command {
        let mut command = backup(&self.system, Path::new(PATH));
        command.args(options);
        command
    }

    fn restore(&self) -> Command {
        let mut command = restore(&self.system, Path::new(PATH));
        command.args(["--table", "t", "--as", "copy"]);
        command
    }

    fn verify(&self) -> Command {
        let mut command = without_system("--verify", Path::new(PATH));
        command.envs(self.environment.clone());
        command
    }

    /// Runs the command until the store has acted on such a request, and holds back its answer.
    fn run_until(&self, mut command: Command, request: (&'static str, &'static str)) -> Child {
        self.store().trap = Some(request);
        let child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        eventually("the request has come", || self.store().is_holding);
        child
    }

    fn outlives_gateway(&self, command: Command, request: (&'static str, &'static str)) {
        let child = self.run_until(command, request);
        self.system.kill("gateway-0");
        self.store().is_holding = false;
        let output = child.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("gateway-0 stopped answering"), "{said}");
        self.start_gateway();
    }

    /// The command launches it itself if the supervisor is slow, so it needs the store's address.
    fn start_gateway(&self) {
        succeed(self.system.command("start").arg("gateway-0").envs(self.environment.clone()));
        self.system.wait_until_serving();
    }

    /// A system that has followed the first of two backups. The second, which has emptied half of
    /// the table, appears together with the `fault`, and the follower has then failed to apply it.
    async fn hindered_follower(&self, fault: impl FnOnce(&mut Store)) -> System {
        const SECOND: &str = "saved/backups/000002.json";
        succeed(&mut self.backup(&["--incremental"]));
        rows(&self.system.connect().await, "DELETE FROM t WHERE n > 50").await;
        succeed(&mut self.backup(&["--incremental"]));
        let manifest = self.store().objects.remove(SECOND).unwrap();
        let follower = System::start_in(&self.environment, &["--workers", "2"]);
        succeed(restore(&follower, Path::new(PATH)).arg("--follow"));
        {
            let mut store = self.store();
            store.objects.insert(SECOND.to_owned(), manifest);
            fault(&mut store);
        }
        eventually("it is hindered", || follower.status()["following_problem"].is_string());
        follower
    }

    async fn has_copy(&self) {
        let sum = "SELECT sum(n) FROM copy; DROP TABLE copy";
        assert_eq!(rows(&self.system.connect().await, sum).await, ["5050"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_command_begins_one_chain_and_an_empty_manifest_is_damage() {
    let setup = Setup::start().await;
    succeed(&mut setup.backup(&["--incremental"]));
    setup.outlives_gateway(setup.backup(&["--incremental", "--new-chain"]), ("PUT", "000002.json"));
    assert_eq!(succeed(&mut setup.verify()).matches("begins a chain").count(), 2);
    setup.outlives_gateway(setup.restore(), ("HEAD", "manifest.json"));
    setup.has_copy().await;

    setup.store().objects.get_mut("saved/backups/000003.json").unwrap().clear();
    for mut command in [setup.verify(), setup.restore()] {
        assert!(fail(&mut command).contains("000003.json is unreadable"));
    }
    succeed(&mut setup.backup(&["--incremental", "--new-chain"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_backup_and_its_restore_outlive_their_gateway() {
    let setup = Setup::start().await;
    for last in [".parquet", "manifest.json"] {
        setup.outlives_gateway(setup.backup(&[]), ("PUT", last));
        setup.outlives_gateway(setup.restore(), ("GET", ".parquet"));
        setup.has_copy().await;
        setup.store().objects.clear();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_backup_that_clears_up_late_removes_nothing_of_the_next() {
    let setup = Setup::start().await;
    setup.store().refuses_rows = true;
    setup.system.kill("gateway-0");
    let mut first = setup.run_until(setup.backup(&[]), ("HEAD", "manifest.json"));
    setup.start_gateway();
    *setup.store() = Store { is_holding: true, ..Store::default() };
    succeed(&mut setup.backup(&[]));
    setup.store().is_holding = false;
    assert!(!first.wait().unwrap().success());
    succeed(&mut setup.restore());
    setup.has_copy().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_commands_do_not_keep_an_abandoned_restore_alive() {
    let setup = Setup::start().await;
    succeed(&mut setup.backup(&[]));
    let mut abandoned = setup.run_until(setup.restore(), ("GET", ".parquet"));
    abandoned.kill().and_then(|()| abandoned.wait()).unwrap();
    eventually("the gateway is free", || {
        // The store is asked again if it takes too long.
        setup.store().trap = Some(("GET", ".parquet"));
        setup.system.command("restore").arg("--discard").output().unwrap().status.success()
    });
    assert_eq!(refusal(&setup.system.connect().await, "TABLE copy").await.0, "42P01");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promotion_gives_up_no_backup_for_two_failed_listings() {
    let setup = Setup::start().await;
    let follower = setup.hindered_follower(|store| store.listings_to_refuse = usize::MAX).await;
    let client = follower.connect().await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["100"]);
    // The follower does not list by itself while it cannot look for the next manifest.
    setup.store().listings_to_refuse = 2;
    assert_eq!(crate::backup::warnings_of(&mut follower.command("promote")), [""; 0]);
    assert_eq!(setup.store().listings_to_refuse, 0);
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["50"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_promotion_gives_up_no_backup_that_only_the_workers_cannot_find() {
    let setup = Setup::start().await;
    let follower = setup.hindered_follower(|store| store.hides_rows = true).await;
    let complaint = fail(&mut follower.command("promote"));
    assert!(complaint.contains("still follows"), "{complaint}");
    setup.store().hides_rows = false;
    succeed(&mut follower.command("promote"));
    assert_eq!(rows(&follower.connect().await, "SELECT count(*) FROM t").await, ["50"]);
}

/// The test of the key follows the commit, and leaves time for the kill.
#[tokio::test]
async fn a_restore_whose_gateway_dies_after_the_commit_has_succeeded() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    let table = "CREATE TABLE t AS SELECT generate_series(1, 20000) n;
        CREATE UNIQUE INDEX ON t (md5(repeat(n::text, 5000)))";
    rows(&client, table).await;
    succeed(&mut add(&system, &series));
    let before = now(&client).await;
    // It is tried again if the restore had ended all the same.
    loop {
        let (client, mut command) = (system.connect().await, restore(&system, series.path()));
        rows(&client, "DROP TABLE IF EXISTS copy").await;
        command.args(["--table", "t", "--as", "copy"]).stdout(Stdio::null());
        let child = command.stderr(Stdio::piped()).spawn().unwrap();
        until(&client, "SELECT count(*) FROM pg_tables WHERE tablename = 'copy'", &["1"]).await;
        system.kill("gateway-0");
        system.launch("gateway-0");
        system.wait_until_serving();
        let output = child.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{said}");
        if said.contains("stopped answering") {
            break;
        }
    }
    let unfinished = format!("SELECT * FROM copy FOR SYSTEM_TIME AS OF '{before}'");
    assert_eq!(refusal(&system.connect().await, &unfinished).await.0, "72000");
}
