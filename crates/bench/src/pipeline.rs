//! A session that sends several prepared statements with one `Sync`, as JDBC's batches and
//! psycopg's pipelines do. The client library always sends a `Sync` for each, so it only logs in.

use std::io;

use bytes::BytesMut;
use foldhash::HashMap;
use postgres_protocol::message::backend::{ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Config, NoTls};

use crate::error::Failure;
use crate::sql::{Parameter, Prepared};
use crate::tls::Tls;

const DEFAULT_PORT: u16 = 5432;
const BINARY: [i16; 1] = [1];

trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for T {}

/// It must be dropped if one of its futures is, or after a failure other than the server's error.
pub struct Pipeline {
    socket: Box<dyn Socket>,
    received: BytesMut,
    /// The name of each statement that the server has parsed, by its text.
    names: HashMap<String, String>,
}

impl Pipeline {
    pub async fn open(address: &Config, tls: &Tls) -> Result<Pipeline, Failure> {
        let mut socket = connect(address, tls).await?;
        drop(address.clone().ssl_mode(SslMode::Disable).connect_raw(&mut socket, NoTls).await?);
        Ok(Pipeline { socket, received: BytesMut::new(), names: HashMap::default() })
    }

    /// Sends the statements in one write, and gives the number of rows that each has changed. A
    /// transaction that an error has left open is rolled back.
    pub async fn run(&mut self, statements: &[&Prepared]) -> Result<Vec<u64>, Failure> {
        let (mut request, mut parsing) = (BytesMut::new(), Vec::new());
        for Prepared { text, parameters } in statements {
            let name = match self.names.get(&**text) {
                Some(name) => name.clone(),
                None => {
                    let name = format!("s{}", self.names.len() + parsing.len());
                    let types = parameters.iter().map(|it| it.sql_type().oid());
                    frontend::parse(&name, text, types, &mut request)?;
                    parsing.push((text.to_string(), name.clone()));
                    name
                }
            };
            let encode = |value: &Parameter, out: &mut BytesMut| {
                value.to_sql(&value.sql_type(), out).map(|_| postgres_protocol::IsNull::No)
            };
            frontend::bind("", &name, BINARY, parameters, encode, BINARY, &mut request)
                .map_err(|_| io::Error::other("a value cannot be encoded"))?;
            frontend::describe(b'P', "", &mut request)?;
            frontend::execute("", 0, &mut request)?;
        }
        frontend::sync(&mut request);
        let (mut parsing, mut counts, mut failure) = (parsing.into_iter(), Vec::new(), None);
        loop {
            self.socket.write_all_buf(&mut request).await?;
            self.socket.flush().await?;
            match self.receive().await? {
                Message::ParseComplete => self.names.extend(parsing.next()),
                Message::CommandComplete(done) => {
                    let count = done.tag()?.rsplit(' ').next().and_then(|it| it.parse().ok());
                    counts.push(count.unwrap_or(0));
                }
                Message::ErrorResponse(error) => failure = Some(failure_of(&error)?),
                Message::ReadyForQuery(ready) if ready.status() == b'E' => {
                    frontend::query("ROLLBACK", &mut request)?;
                }
                Message::ReadyForQuery(_) => return failure.map_or(Ok(counts), Err),
                _ => {}
            }
        }
    }

    async fn receive(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.received)? {
                return Ok(message);
            }
            self.received.reserve(1 << 10);
            if self.socket.read_buf(&mut self.received).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

async fn connect(address: &Config, tls: &Tls) -> io::Result<Box<dyn Socket>> {
    let port = address.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
    let host = match address.get_hosts().first() {
        Some(Host::Tcp(host)) => host,
        Some(Host::Unix(folder)) => {
            return Ok(Box::new(
                UnixStream::connect(folder.join(format!(".s.PGSQL.{port}"))).await?,
            ));
        }
        None => return Err(io::Error::other("the URL names no host")),
    };
    let mut socket = TcpStream::connect((host.as_str(), port)).await?;
    socket.set_nodelay(true)?;
    if address.get_ssl_mode() != SslMode::Disable {
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        if socket.read_u8().await? == b'S' {
            return Ok(Box::new(tls.secure(host, socket).await?));
        } else if address.get_ssl_mode() == SslMode::Require {
            return Err(io::Error::other("the server does not offer TLS"));
        }
    }
    Ok(Box::new(socket))
}

fn failure_of(error: &ErrorResponseBody) -> io::Result<Failure> {
    let field = |kind| -> io::Result<String> {
        let found = error.fields().find(|field| Ok(field.type_() == kind))?;
        Ok(found.map(|it| String::from_utf8_lossy(it.value_bytes()).into()).unwrap_or_default())
    };
    Ok(Failure::Server { code: field(b'C')?, message: field(b'M')? })
}
