//! A gateway's first calls to thousands of workers, all at once and over TLS.
//!
//! ```text
//! understudy credentials --to DIR
//! cargo run --release -p understudy-host --example cold_start -- DIR 3200
//! ```
//!
//! The workers only answer calls, and hundreds of them share a process. They listen on ports 22400
//! to 22407 of loopback addresses, eight to a "machine". All are well, so once any has
//! answered, no slice should be refused. That holds also if a firewall drops the first calls.

use std::cell::OnceCell;
use std::error::Error;
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use nix::time::ClockId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::time::{sleep, timeout};
use understudy_host::real::{self, CurrentTls, Peers, Tls};
use understudy_host::{Host, Service};
use understudy_placement::{GatewayId, Layout, Map, NodeId, WorkerId};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
const WORKERS_PER_PROCESS: usize = 400;
const PATIENCE: Duration = Duration::from_secs(40);
/// A waiting request asks about its worker's silence about this often.
const PAUSE: Duration = Duration::from_millis(200);

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [credentials, count, rest @ ..] = &arguments[..] else {
        return Err("give a directory of credentials and a number of workers".into());
    };
    let workers = Vec::from_iter((0..count.parse()?).map(|it| NodeId::Worker(WorkerId(it))));
    let address = |n: usize| format!("127.9.{}.{}:{}", n / 1600, n / 8 % 200 + 1, 22400 + n % 8);
    let addresses = workers.iter().copied().zip((0..).map(address));
    let addresses = addresses.chain([(GATEWAY, "127.8.0.1:22400".to_owned())]).collect();
    let tls = Some(tls(Path::new(credentials))?);
    let peers = Peers { system: 1, addresses: Arc::new(addresses), tls };

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let directory = tempfile::tempdir()?;
    let open = |node: NodeId| {
        let own = directory.path().join(node.to_string());
        runtime.block_on(real::open(node, &own, &peers.addresses[&node], peers.clone()))
    };
    let mut groups = workers.chunks(WORKERS_PER_PROCESS);
    if let [group] = rest {
        let own = groups.nth(group.parse()?).unwrap_or_default().iter();
        let hosts = own.map(|&node| Ok(open(node)?)).collect::<Result<Vec<_>>>()?;
        for host in &hosts {
            for service in [Service::Ping, Service::Query, Service::Transaction] {
                host.serve(service, |_, ()| async {});
            }
        }
        println!();
        return Ok(std::io::stdin().read_to_end(&mut Vec::new()).map(drop)?);
    }
    let mut children = Vec::new();
    for group in 0..groups.len() {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&arguments).arg(group.to_string());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        child.stdout.take().ok_or("no output")?.read_exact(&mut [0])?;
        children.push(child);
    }
    runtime.block_on(call_all(open(GATEWAY)?, &workers))?;
    children.iter_mut().try_for_each(|child| Ok(child.wait().map(drop)?))
}

async fn call_all(host: Host, workers: &[NodeId]) -> Result<()> {
    let map = Map::initial(Arc::new(Layout::even(workers.len(), 2)?));
    let (began, first_answer, mut last_refusal) = (Instant::now(), OnceCell::new(), None);
    let calls = [Service::Query, Service::Transaction].map(|service| {
        let (host, first_answer) = (&host, &first_answer);
        join_all(workers.iter().map(move |&worker| async move {
            while host.call::<_, ()>(worker, service, &()).await.is_err() {
                sleep(PAUSE).await;
            }
            first_answer.get_or_init(|| began.elapsed());
        }))
    });
    let watching = async {
        loop {
            sleep(PAUSE).await;
            let slices = map.layout.slices().iter();
            if slices.filter(|slice| host.is_slice_down(&map, slice.id)).count() > 0 {
                last_refusal = Some(began.elapsed());
            }
        }
    };
    let last_answer = tokio::select! {
        answers = timeout(PATIENCE, join_all(calls)) => answers.ok().map(|_| began.elapsed()),
        never = watching => never,
    };
    let used = Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?);
    println!(
        "first answer {:.1?}, last answer {last_answer:.1?}, last refusal {last_refusal:.1?}, \
         processor time {used:.1?}",
        first_answer.get()
    );
    Ok(())
}

fn tls(directory: &Path) -> Result<CurrentTls> {
    let mut authorities = RootCertStore::empty();
    authorities.add(CertificateDer::from_pem_file(directory.join("authority.pem"))?)?;
    let chain = vec![CertificateDer::from_pem_file(directory.join("node.pem"))?];
    let key = PrivateKeyDer::from_pem_file(directory.join("node.key"))?;
    #[expect(deprecated, reason = "`ring` is the provider that the server is built with")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(authorities.clone());
    let verifier =
        WebPkiClientVerifier::builder_with_provider(authorities.into(), provider.clone())
            .build()?;
    let server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier);
    let tls = Tls {
        client: Arc::new(client.with_client_auth_cert(chain.clone(), key.clone_key())?),
        server: Arc::new(server.with_single_cert(chain, key)?),
    };
    Ok(Arc::new(move || tls.clone()))
}
