//! Logging in: what a role's sessions start with, how many it may have, and what those who have no
//! password can do to those who have one.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;

use crate::access::credentials;
use crate::roles::{denied, refused_login, url_for};
use crate::support::{
    Postgres, System, connect, eventually, fail, refusal, rows, succeed, understudy, until,
};

const TIMEOUTS: &str = "SELECT current_setting('statement_timeout'), \
                        current_setting('lock_timeout'), \
                        current_setting('idle_in_transaction_session_timeout')";

#[tokio::test]
async fn a_session_starts_with_the_most_specific_setting() {
    let system = System::start(&[
        "--workers=2",
        "--set=statement_timeout=10min",
        "--set=lock_timeout=11min",
        "--set=idle_in_transaction_session_timeout=12min",
    ]);
    let (root, ann) = (system.connect().await, url_for(&system, "ann"));
    let timeouts = async |url: &str| rows(&connect(url).await, TIMEOUTS).await.concat();
    rows(&root, "CREATE USER ann; CREATE USER bob").await;
    assert_eq!(timeouts(&ann).await, "10min 11min 12min");
    rows(
        &root,
        "ALTER ROLE ALL SET statement_timeout = '20min'; ALTER ROLE ALL SET lock_timeout = '21min'",
    )
    .await;
    rows(&root, "ALTER ROLE ann SET statement_timeout = '30min'").await;
    assert_eq!(timeouts(&ann).await, "30min 21min 12min");
    assert_eq!(timeouts(&system.url()).await, "20min 21min 12min");
    assert_eq!(
        timeouts(&format!("{ann}?options=-c%20statement_timeout%3D40min")).await,
        "40min 21min 12min"
    );
    assert_eq!(
        rows(&root, TIMEOUTS).await,
        ["10min 11min 12min"],
        "a running session keeps its own"
    );

    let session = connect(&ann).await;
    let reset = "SET statement_timeout = 0; RESET statement_timeout; SHOW statement_timeout";
    assert_eq!(rows(&session, reset).await, ["30min"]);
    denied(
        &session,
        "ALTER ROLE bob SET lock_timeout = 1; ALTER ROLE ALL RESET ALL; ALTER ROLE ann CONNECTION \
         LIMIT 9",
    )
    .await;
    rows(&session, "ALTER ROLE ann SET statement_timeout = '100ms'").await;
    assert_eq!(refusal(&connect(&ann).await, "SELECT pg_sleep(600)").await.0, "57014");
    rows(&root, "BEGIN; ALTER ROLE ALL RESET ALL; ROLLBACK; DROP USER ann; CREATE USER ann").await;
    assert_eq!(timeouts(&ann).await, "20min 21min 12min");

    let unused = TempDir::new().unwrap();
    let complaint =
        fail(understudy().args(["up", "--set=lock_timeout=soon", "--dir"]).arg(unused.path()));
    assert!(complaint.contains("lock_timeout must be a time"), "{complaint}");
}

#[tokio::test]
async fn role_settings_are_checked_and_shown_as_in_postgresql() {
    const SHOWN: &str = "SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = 'ann'; \
                         SELECT useconfig FROM pg_user WHERE usename = 'ann'; \
                         SELECT setdatabase = 0, setrole = 0, setconfig FROM pg_db_role_setting \
                         ORDER BY 1, 2";
    let (system, postgres) = (System::start(&["--workers", "2"]), Postgres::start());
    let clients = [system.connect().await, connect(&postgres.database("understudy")).await];
    for sql in [
        "CREATE USER ann CONNECTION LIMIT 3",
        "ALTER ROLE ann SET statement_timeout = '5min'",
        "ALTER USER ann SET search_path TO ann, \"Odd one\", public",
        "ALTER ROLE ann SET TIME ZONE 'Europe/Paris'",
        "ALTER ROLE ann SET statement_timeout TO 300",
        "ALTER ROLE ann SET app.region = north",
        "SET lock_timeout = '7s'; ALTER ROLE ann SET lock_timeout FROM CURRENT",
        "ALTER ROLE ann SET timezone TO DEFAULT",
        "ALTER ROLE ann RESET search_path",
        "ALTER ROLE ann IN DATABASE understudy SET lock_timeout = '8s'",
        "ALTER ROLE ALL SET lock_timeout = '9s'",
        "ALTER DATABASE understudy SET lock_timeout = '10s'",
        "ALTER ROLE ann SET statement_timeout = 'soon'",
        "ALTER ROLE ann SET nonsense = 1",
        "ALTER ROLE ann SET server_version = 1",
        "ALTER ROLE nobody SET lock_timeout = 1",
        "ALTER ROLE ann IN DATABASE nowhere SET lock_timeout = 1",
        "ALTER ROLE ALL CONNECTION LIMIT 1",
        "ALTER ROLE ann CONNECTION LIMIT -2",
        "ALTER ROLE ann WITH NOSUPERUSER CONNECTION LIMIT -1",
        "ALTER ROLE ann RESET ALL",
        "DROP ROLE ann",
    ] {
        let mut answers = Vec::new();
        for client in &clients {
            let state = client.simple_query(sql).await.err().map(|error| error.code().cloned());
            answers.push((state, rows(client, SHOWN).await));
        }
        assert_eq!(answers[0], answers[1], "{sql}");
    }
}

#[tokio::test]
async fn connections_are_limited_across_gateways_but_never_shut_out_the_administrator() {
    let system = System::start(&["--workers=2", "--gateways=2", "--set=max_connections=4"]);
    let root = system.connect().await;
    rows(&root, "CREATE USER ann CONNECTION LIMIT 2; CREATE USER bob").await;
    let (ann, bob) = (url_for(&system, "ann"), url_for(&system, "bob"));
    let elsewhere = ann.replace(&format!(":{}/", system.port), &format!(":{}/", system.port + 1));
    let (_first, second) = (connect(&ann).await, connect(&elsewhere).await);
    assert_eq!(refused_login(&system, "ann").await, "53300");
    drop(second);
    until(&root, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'ann'", &["1"]).await;
    let _others = (connect(&ann).await, connect(&bob).await);
    assert_eq!(refused_login(&system, "bob").await, "53300");
    assert_eq!(rows(&system.connect().await, "SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn one_user_cannot_take_the_last_tenth_of_the_connections() {
    let system = System::start(&["--workers=2", "--set=max_connections=20"]);
    let root = system.connect().await;
    rows(&root, "CREATE USER ann; CREATE USER bob; CREATE USER eve").await;
    until(&root, "SELECT count(*) FROM pg_stat_activity", &["1"]).await;
    let mut sessions = Vec::new();
    for _ in 0..17 {
        sessions.push(connect(&url_for(&system, "ann")).await);
    }
    assert_eq!(refused_login(&system, "ann").await, "53300");
    sessions.push(connect(&url_for(&system, "bob")).await);
    assert_eq!(refused_login(&system, "bob").await, "53300");
    sessions.push(connect(&url_for(&system, "eve")).await);
}

struct Secured {
    system: System,
    credentials: TempDir,
}

impl Secured {
    fn start(option: &str) -> Secured {
        let credentials = credentials();
        let options =
            ["--workers=2", option, "--credentials", credentials.path().to_str().unwrap()];
        Secured { system: System::start(&options), credentials }
    }

    fn password(&self) -> String {
        std::fs::read_to_string(self.credentials.path().join("password")).unwrap().trim().to_owned()
    }

    fn console_port(&self) -> u16 {
        self.system.status()["console"]
            .as_str()
            .unwrap()
            .rsplit(':')
            .next()
            .unwrap()
            .parse()
            .unwrap()
    }

    fn psql(&self, sql: &str) -> Command {
        let mut psql = Command::new("psql");
        psql.args([&self.system.url(), "-Atwc", sql]).env("PGPASSWORD", self.password());
        psql
    }

    fn curl(&self, login: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--show-error", "--fail", "--insecure", "--user", login]);
        curl.arg(format!("https://127.0.0.1:{}/metrics", self.console_port()));
        curl
    }

    /// The salt that a gateway offers to somebody who claims to be `user`.
    fn salt(&self, gateway: u16, user: &str) -> String {
        let challenge = self.begin_login(gateway, user)("p", FIRST_OF_SCRAM);
        challenge.split_once(",s=").expect(&challenge).1.to_owned()
    }

    fn open_under_tls(&self, gateway: u16) -> impl Read + Write + use<> {
        let mut socket = TcpStream::connect(("127.0.0.1", self.system.port + gateway)).unwrap();
        socket.write_all(&TLS_REQUEST).unwrap();
        socket.read_exact(&mut [0]).unwrap();
        let mut authorities = rustls::RootCertStore::empty();
        authorities
            .add(
                CertificateDer::from_pem_file(self.credentials.path().join("authority.pem"))
                    .unwrap(),
            )
            .unwrap();
        #[expect(deprecated, reason = "it is the provider that the server uses")]
        let config = rustls::ClientConfig::builder_with_provider(Arc::new(
            rustls::crypto::ring::default_provider(),
        ));
        let config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(authorities);
        let client = rustls::ClientConnection::new(
            Arc::new(config.with_no_client_auth()),
            "127.0.0.1".try_into().unwrap(),
        );
        rustls::StreamOwned::new(client.unwrap(), socket)
    }

    /// Names the user, and gives a function that sends a message and returns the answer.
    fn begin_login(&self, gateway: u16, user: &str) -> impl FnMut(&str, &str) -> String {
        let mut stream = self.open_under_tls(gateway);
        let mut exchange = move |tag: &str, body: &str| {
            let length = (body.len() as u32 + 4).to_be_bytes();
            stream.write_all(&[tag.as_bytes(), &length, body.as_bytes()].concat()).unwrap();
            let mut head = [0; 5];
            stream.read_exact(&mut head).unwrap();
            let mut answer =
                vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4];
            stream.read_exact(&mut answer).unwrap();
            String::from_utf8_lossy(&answer).into_owned()
        };
        exchange("", &format!("\0\x03\0\0user\0{user}\0\0"));
        exchange
    }
}

const FIRST_OF_SCRAM: &str = "SCRAM-SHA-256\0\0\0\0\x09n,,n=,r=x";
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];

fn open(port: u16, opening: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    socket.write_all(opening).unwrap();
    socket
}

fn is_closed(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    !socket
        .read_to_end(&mut Vec::new())
        .is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[test]
fn sockets_that_never_log_in_make_way_for_those_that_do() {
    crate::support::allow_many_sockets();
    let secured = Secured::start("--set=login_timeout=1h");
    for (port, cap) in [(secured.system.port, 2_048), (secured.console_port(), 256)] {
        // The second opening is the first byte of a message that never ends.
        for opening in [&[][..], &[22]] {
            let sockets: Vec<_> = (0..cap + 50).map(|_| open(port, opening)).collect();
            eventually("those past the cap are closed", || {
                sockets.iter().filter(|it| is_closed(it)).count() >= 50
            });
            assert_eq!(succeed(&mut secured.psql("SELECT 1")), "1\n");
            succeed(&mut secured.curl(&format!("understudy:{}", secured.password())));
        }
    }
}

#[test]
fn a_flood_from_the_same_address_spares_the_login_of_the_administrator() {
    crate::support::allow_many_sockets();
    let secured = Secured::start("--set=login_timeout=1h");
    let mut login = secured.begin_login(0, "understudy");
    let flood: Vec<_> = (0..2_048 + 50).map(|_| open(secured.system.port, &[22])).collect();
    eventually("those past the cap are closed", || {
        flood.iter().filter(|it| is_closed(it)).count() >= 50
    });
    assert!(login("p", FIRST_OF_SCRAM).contains(",s="));
}

/// All that the other end says before it closes the connection.
fn last_words(mut socket: TcpStream) -> Vec<u8> {
    let mut words = Vec::new();
    _ = socket.shutdown(std::net::Shutdown::Write);
    _ = socket.read_to_end(&mut words);
    words
}

#[test]
fn each_kind_of_encryption_is_declined_only_once() {
    const KERBEROS_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x30];
    let system = System::start(&["--workers=2"]);
    for again in [KERBEROS_REQUEST, TLS_REQUEST] {
        let socket = open(system.port, &[KERBEROS_REQUEST, TLS_REQUEST, again].concat());
        assert_eq!(last_words(socket), b"NN");
    }
}

#[test]
fn strangers_get_few_lines_of_a_log_and_little_memory() {
    let secured = Secured::start("--set=login_timeout=1h");
    let read =
        |name: &str| std::fs::read_to_string(secured.system.directory.path().join(name)).unwrap();
    let machine = &read("topology.toml").parse::<toml::Table>().unwrap()["machine"][0];
    let member = format!("{}:{}", machine["node_host"].as_str().unwrap(), machine["node_port"]);
    let call_member = |bytes: &[u8]| {
        let mut socket = TcpStream::connect(&member).unwrap();
        _ = socket.write_all(bytes);
        last_words(socket);
    };
    // A record of 16 KiB, with the start of a first message that claims almost 64.
    call_member(&[&[22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xf0][..], &[0; 16_380]].concat());
    eventually("it is turned away", || {
        read("logs/council-0.log").contains("the handshake is too long")
    });

    let began = std::time::Instant::now();
    for _ in 0..1000 {
        call_member(&[u8::MAX; 8]);
        last_words(open(secured.system.port, b"\0\0\0\x10\0\x03\0\0user\0a\0\0"));
    }
    for (node, line) in [("council-0", "closed a connection"), ("gateway-0", "a login was refused")]
    {
        let lines = read(&format!("logs/{node}.log")).matches(line).count() as u64;
        let periods = began.elapsed().as_secs() / 10 + 2;
        assert!((1..=50 * periods).contains(&lines), "{node} has {lines}");
    }
}

#[tokio::test]
async fn a_login_has_a_deadline_and_a_session_has_none() {
    let system = System::start(&["--workers=2", "--set=login_timeout=3s"]);
    let session = system.connect().await;
    let console =
        system.status()["console"].as_str().unwrap().rsplit(':').next().unwrap().parse().unwrap();
    let sockets = [
        open(system.port, &[]),
        open(system.port, &TLS_REQUEST),
        open(console, &[]),
        open(console, b"GET /"),
    ];
    eventually("all are closed", || sockets.iter().all(is_closed));
    assert_eq!(rows(&session, "SELECT 1").await, ["1"]);
}

/// Sixteen get their verdict each second, so the last of these waits for about ten.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pool_with_an_old_password_keeps_nobody_out() {
    let system = Arc::new(System::start(&["--workers=2", "--set=login_timeout=8s"]));
    rows(&system.connect().await, "CREATE USER app PASSWORD 'new'").await;
    let (log, mut pool) = (system.directory.path().join("logs/gateway-0.log"), Vec::new());
    let given = || std::fs::read_to_string(&log).unwrap().matches("wrong password").count();
    // They begin one by one, so that the deadline is ample for all but the wait.
    for count in 1..=200 {
        let system = system.clone();
        let login = tokio::spawn(async move { refused_login(&system, "app:old").await });
        while given() < count && !login.is_finished() {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        pool.push(login);
    }
    let newcomer = connect(&url_for(&system, "app:new")).await;
    assert_eq!(rows(&newcomer, "SELECT current_user").await, ["app"]);
    for login in pool {
        assert_eq!(login.await.unwrap(), "28P01");
    }
}

#[test]
fn a_request_to_cancel_is_ended_as_tls_demands() {
    let secured = Secured::start("--gateways=1");
    let mut stream = secured.open_under_tls(0);
    stream.write_all(&[0, 0, 0, 16, 0x04, 0xd2, 0x16, 0x2e, 0, 0, 0, 1, 0, 0, 0, 1]).unwrap();
    assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap(), 0);
}

#[test]
fn guessing_is_logged_and_does_not_tell_which_users_exist() {
    let secured = Secured::start("--gateways=2");
    succeed(&mut secured.psql("CREATE USER ann PASSWORD 'own'"));
    for user in ["ann", "nobody"] {
        assert_eq!(secured.salt(0, user), secured.salt(1, user));
    }
    assert_eq!(secured.salt(0, "ann").len(), secured.salt(0, "nobody").len());
    assert_ne!(secured.salt(0, "nobody"), secured.salt(0, "nobody_else"));

    assert!(fail(&mut secured.curl("ann:guess")).contains("401"));
    let log = secured.system.directory.path().join("logs/gateway-0.log");
    eventually("the guess is logged", || {
        let log = std::fs::read_to_string(&log).unwrap();
        log.lines().any(|line| line.contains("a login was refused") && line.contains("\"ann\""))
    });
    succeed(&mut secured.curl("ann:own"));
}
