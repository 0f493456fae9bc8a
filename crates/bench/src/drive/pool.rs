//! A connection pool of fixed size, which serves requests in the order in which they arrive.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::connection::{Connection, Server};
use crate::error::{BenchError, Failure};

const CONNECTING_AT_ONCE: usize = 16;

/// Which idle connection is used next.
#[derive(Clone, Copy)]
pub enum Order {
    /// Every connection gets used, as when each belongs to a different person.
    RoundRobin,
    /// The one used last, as in an application's pool.
    MostRecent,
}

pub struct Pool {
    idle: Mutex<VecDeque<Connection>>,
    available: Semaphore,
    order: Order,
}

impl Pool {
    pub async fn connect(
        server: &Arc<Server>,
        size: u32,
        order: Order,
        prepare: impl AsyncFn(&mut Connection) -> Result<(), Failure>,
    ) -> Result<Arc<Self>, BenchError> {
        let connect = async |_| {
            let mut connection = server.connect().await?;
            prepare(&mut connection).await.map_err(BenchError::sql("prepare a connection"))?;
            Ok::<_, BenchError>(connection)
        };
        let idle = stream::iter(0..size).map(connect).buffer_unordered(CONNECTING_AT_ONCE);
        let idle = Mutex::new(idle.try_collect().await?);
        Ok(Arc::new(Self { idle, available: Semaphore::new(size as usize), order }))
    }

    pub async fn borrow(&self) -> PooledConnection<'_> {
        let permit = self.available.acquire().await.expect("the semaphore is never closed");
        PooledConnection { connection: self.idle.lock().pop_front(), pool: self, _permit: permit }
    }
}

pub struct PooledConnection<'a> {
    connection: Option<Connection>,
    pool: &'a Pool,
    _permit: SemaphorePermit<'a>,
}

impl Deref for PooledConnection<'_> {
    type Target = Connection;
    fn deref(&self) -> &Connection {
        self.connection.as_ref().expect("there is a connection for each permit")
    }
}

impl DerefMut for PooledConnection<'_> {
    fn deref_mut(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("there is a connection for each permit")
    }
}

impl Drop for PooledConnection<'_> {
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take() {
            match self.pool.order {
                Order::RoundRobin => self.pool.idle.lock().push_back(connection),
                Order::MostRecent => self.pool.idle.lock().push_front(connection),
            }
        }
    }
}
