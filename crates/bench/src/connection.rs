//! Connections to the server under test, which reopen themselves after a break.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use tokio::net::TcpStream;
use tokio_postgres::config::Host;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, Row, SimpleQueryMessage, SimpleQueryRow, Statement};
use tokio_util::task::AbortOnDropHandle;

use crate::engine::Engine;
use crate::error::{BenchError, Failure};
use crate::pipeline::Pipeline;
use crate::sql::{Parameter, Prepared};
use crate::tls::Tls;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// What PostgreSQL is asked for. Understudy is always serializable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Isolation {
    #[default]
    Serializable,
    ReadCommitted,
}

/// How to reach the server under test, and what kind of server it is.
pub struct Server {
    pub engine: Engine,
    isolation: Isolation,
    pub version: String,
    /// One for each gateway. Connections take them in turn, so a reconnection tries another.
    addresses: Vec<Config>,
    next_address: AtomicUsize,
    tls: Tls,
}

impl Server {
    pub async fn identify(urls: &[String]) -> Result<Arc<Self>, BenchError> {
        Self::identify_at(urls, Isolation::Serializable).await
    }

    pub async fn identify_at(
        urls: &[String],
        isolation: Isolation,
    ) -> Result<Arc<Self>, BenchError> {
        let addresses: Result<Vec<Config>, _> = urls.iter().map(|url| url.parse()).collect();
        let mut addresses = addresses.map_err(BenchError::sql("understand the server's URL"))?;
        if let Ok(password) = std::env::var("PGPASSWORD") {
            for address in addresses.iter_mut().filter(|address| address.get_password().is_none()) {
                address.password(&password);
            }
        }
        let tls = Tls::from_environment()
            .map_err(BenchError::io("use the authority in PGSSLROOTCERT"))?;
        let first = addresses
            .first()
            .ok_or_else(|| BenchError::Options("there is no address to connect to".into()))?;
        let link =
            Link::open(first, &tls).await.map_err(BenchError::sql("connect to the server"))?;
        let reply = link
            .client
            .simple_query("SELECT version()")
            .await
            .map_err(BenchError::sql("ask the version"))?;
        let mut version =
            rows_of(reply).first().and_then(|row| row.get(0)).unwrap_or_default().to_owned();
        let engine =
            if version.contains("Understudy") { Engine::Understudy } else { Engine::Postgres };
        match (engine, isolation) {
            (_, Isolation::Serializable) => {}
            (Engine::Postgres, Isolation::ReadCommitted) => version += ", at read committed",
            (Engine::Understudy, Isolation::ReadCommitted) => {
                return Err(BenchError::Options(
                    "--postgres-isolation is only for PostgreSQL".into(),
                ));
            }
        }
        Ok(Arc::new(Self {
            engine,
            isolation,
            version,
            addresses,
            next_address: AtomicUsize::new(0),
            tls,
        }))
    }

    pub async fn connect(self: &Arc<Self>) -> Result<Connection, BenchError> {
        let mut connection = self.connect_later();
        connection.link().await.map_err(BenchError::sql("connect to the server"))?;
        Ok(connection)
    }

    /// The same server, reached as another user.
    pub fn as_user(&self, user: &str, password: &str) -> Arc<Server> {
        let mut addresses = self.addresses.clone();
        addresses.iter_mut().for_each(|address| _ = address.user(user).password(password));
        let (version, tls) = (self.version.clone(), self.tls.clone());
        Arc::new(Server { addresses, version, tls, next_address: AtomicUsize::new(0), ..*self })
    }

    /// A socket to the first gateway, on which nothing has been sent.
    pub async fn open_socket(&self) -> Option<TcpStream> {
        let address = &self.addresses[0];
        let Host::Tcp(host) = address.get_hosts().first()? else { return None };
        TcpStream::connect((host.as_str(), *address.get_ports().first()?)).await.ok()
    }

    /// A connection that opens at its first request.
    pub fn connect_later(self: &Arc<Self>) -> Connection {
        Connection {
            server: self.clone(),
            reads_only: false,
            gateway: 0,
            link: None,
            pipeline: None,
        }
    }
}

/// A session that opens a new socket when it is used after the last one was closed.
pub struct Connection {
    server: Arc<Server>,
    reads_only: bool,
    /// Which of the server's addresses was tried last.
    pub gateway: usize,
    link: Option<Link>,
    /// Pipelines need a socket of their own, and only one of the two is open at a time.
    pipeline: Option<Pipeline>,
}

struct Link {
    client: Client,
    statements: HashMap<String, Statement>,
    is_in_transaction: bool,
    /// Aborting this closes the socket, even while a request is outstanding.
    _socket: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

impl Link {
    async fn open(address: &Config, tls: &Tls) -> Result<Self, Failure> {
        let connecting = tokio::time::timeout(CONNECT_TIMEOUT, address.connect(tls.clone()));
        let (client, socket) =
            connecting.await.map_err(|_| Failure::Timeout(CONNECT_TIMEOUT))??;
        Ok(Self {
            client,
            statements: HashMap::default(),
            is_in_transaction: false,
            _socket: AbortOnDropHandle::new(tokio::spawn(socket)),
        })
    }
}

impl Connection {
    async fn link(&mut self) -> Result<&mut Link, Failure> {
        let link = match self.link.take() {
            Some(link) => link,
            None => {
                self.turn_to_next_gateway();
                let Server { addresses, engine, isolation, tls, .. } = &*self.server;
                let link = Link::open(&addresses[self.gateway], tls).await?;
                if *engine == Engine::Postgres {
                    link.client
                        .batch_execute(&postgres_session(*isolation, self.reads_only))
                        .await?;
                }
                link
            }
        };
        Ok(self.link.insert(link))
    }

    fn turn_to_next_gateway(&mut self) {
        self.close();
        let Server { addresses, next_address, .. } = &*self.server;
        self.gateway = next_address.fetch_add(1, Ordering::Relaxed) % addresses.len();
    }

    /// The session in which statements are sent together.
    pub async fn pipeline(&mut self) -> Result<&mut Pipeline, Failure> {
        let pipeline = match self.pipeline.take() {
            Some(pipeline) => pipeline,
            None => {
                self.turn_to_next_gateway();
                let Server { addresses, engine, isolation, tls, .. } = &*self.server;
                let opening = Pipeline::open(&addresses[self.gateway], tls);
                let opened = tokio::time::timeout(CONNECT_TIMEOUT, opening).await;
                let mut pipeline = opened.map_err(|_| Failure::Timeout(CONNECT_TIMEOUT))??;
                if *engine == Engine::Postgres {
                    let setting = postgres_session(*isolation, self.reads_only);
                    pipeline.run(&[&Prepared::new(setting, [])]).await?;
                }
                pipeline
            }
        };
        Ok(self.pipeline.insert(pipeline))
    }

    pub async fn client(&mut self) -> Result<&Client, Failure> {
        Ok(&self.link().await?.client)
    }

    /// Closes the socket. The next request opens another.
    pub fn close(&mut self) {
        (self.link, self.pipeline) = (None, None);
    }

    /// Tells PostgreSQL whether the session only reads, which spares its serializable readers much
    /// work. Understudy does not need to be told.
    pub async fn declare_reads_only(&mut self, reads_only: bool) -> Result<(), Failure> {
        if self.server.engine == Engine::Postgres && self.reads_only != reads_only {
            self.command(&postgres_session(self.server.isolation, reads_only)).await?;
            self.reads_only = reads_only;
        }
        Ok(())
    }

    pub async fn prepare(&mut self, prepared: &Prepared) -> Result<Statement, Failure> {
        let link = self.link().await?;
        if let Some(statement) = link.statements.get(&*prepared.text) {
            return Ok(statement.clone());
        }
        let types: Vec<_> = prepared.parameters.iter().map(Parameter::sql_type).collect();
        let statement = link.client.prepare_typed(&prepared.text, &types).await?;
        link.statements.insert(prepared.text.to_string(), statement.clone());
        Ok(statement)
    }

    pub async fn query(&mut self, prepared: &Prepared) -> Result<Vec<Row>, Failure> {
        let statement = self.prepare(prepared).await?;
        Ok(self.client().await?.query(&statement, &values(prepared)).await?)
    }

    /// Returns the number of rows changed.
    pub async fn execute(&mut self, prepared: &Prepared) -> Result<u64, Failure> {
        let statement = self.prepare(prepared).await?;
        Ok(self.client().await?.execute(&statement, &values(prepared)).await?)
    }

    pub async fn query_text(&mut self, text: &str) -> Result<Vec<SimpleQueryRow>, Failure> {
        Ok(rows_of(self.client().await?.simple_query(text).await?))
    }

    /// Sends a statement as text, and returns the number of rows changed.
    pub async fn command(&mut self, text: &str) -> Result<u64, Failure> {
        match self.client().await?.simple_query(text).await?.last() {
            Some(SimpleQueryMessage::CommandComplete(rows)) => Ok(*rows),
            _ => Ok(0),
        }
    }

    /// `begin` is `BEGIN`, perhaps with options.
    pub async fn begin(&mut self, begin: &str) -> Result<(), Failure> {
        self.link().await?.is_in_transaction = true;
        self.command(begin).await.map(drop)
    }

    /// Call this only if every statement succeeded, since otherwise it rolls back without an error.
    pub async fn commit(&mut self) -> Result<(), Failure> {
        self.link().await?.is_in_transaction = false;
        self.command("COMMIT").await.map(drop)
    }

    /// Ends the open transaction, if there is one.
    pub async fn roll_back(&mut self) -> Result<(), Failure> {
        if self.link.as_mut().is_some_and(|link| std::mem::take(&mut link.is_in_transaction)) {
            self.command("ROLLBACK").await?;
        }
        Ok(())
    }

    /// A command without which the bench cannot go on.
    pub async fn set_up(&mut self, text: &str) -> Result<u64, BenchError> {
        self.command(text).await.map_err(BenchError::sql(format!("run `{text}`")))
    }
}

fn postgres_session(isolation: Isolation, reads_only: bool) -> String {
    let level = match isolation {
        Isolation::Serializable => "SERIALIZABLE",
        Isolation::ReadCommitted => "READ COMMITTED",
    };
    let access = if reads_only { "ONLY" } else { "WRITE" };
    format!("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {level}, READ {access}")
}

fn values(prepared: &Prepared) -> Vec<&(dyn ToSql + Sync)> {
    prepared.parameters.iter().map(|parameter| parameter as _).collect()
}

fn rows_of(messages: Vec<SimpleQueryMessage>) -> Vec<SimpleQueryRow> {
    let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
    messages.into_iter().filter_map(row).collect()
}
