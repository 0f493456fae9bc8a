//! Objects in an S3-compatible store, through `object_store`.
//!
//! The endpoint, the region and the credentials are those of the node's environment, by the names
//! that AWS's own tools use. A store's complaints may quote the key that signed the request, so
//! none of their text is passed on but the error's code.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use understudy_budget::{Budget, Stopped};
use understudy_host::HUNG_AFTER;
use understudy_host::real::ThreadKind;
use understudy_values::{Result, SqlError, SqlState};

use super::answers::Flaw;
use super::patience::PatientConnector;
use super::{Listing, Parts, StoredFile, Wanted, not_found};
use crate::Location;

/// How often a request that waits looks whether it is still wanted.
const WANTED_CHECK_PERIOD: Duration = Duration::from_millis(20);
const SAMPLES_AT_ONCE: usize = 16;

static CONNECTIONS: OnceLock<Runtime> = OnceLock::new();

static BUCKETS: Mutex<BTreeMap<String, Arc<dyn ObjectStore>>> = Mutex::new(BTreeMap::new());

pub(super) fn connections() -> &'static Runtime {
    CONNECTIONS.get().expect("every request is for an object, and the first starts the runtime")
}

/// A key, and the store of its bucket.
pub struct Object {
    pub(super) store: Arc<dyn ObjectStore>,
    pub(super) key: Path,
    location: Location,
}

impl Object {
    pub fn at(location: &Location) -> Result<Object> {
        let bucket = location.bucket.as_ref().expect("the location is in a store");
        let mut buckets = BUCKETS.lock();
        if CONNECTIONS.get().is_none() {
            // `reqwest` is built without ciphers of its own, and uses those of the process.
            #[expect(deprecated, reason = "`ring` is the provider that the server is built with")]
            let provider = rustls::crypto::ring::default_provider();
            _ = provider.install_default();
            let started = ThreadKind::ObjectStore.runtime(2, None, || ());
            _ = CONNECTIONS.set(started.map_err(|error| super::local::failure(location, error))?);
        }
        let _entered = connections().enter();
        if !buckets.contains_key(bucket) {
            let builder = AmazonS3Builder::from_env().with_http_connector(PatientConnector);
            // The library must not begin again once that connector has given up.
            let retries = RetryConfig { retry_timeout: HUNG_AFTER, ..RetryConfig::default() };
            let store = builder.with_retry(retries).with_bucket_name(bucket).build();
            buckets.insert(bucket.clone(), Arc::new(store.map_err(|it| failure(location, &it))?));
        }
        let key = Path::parse(location.components.join("/"))
            .map_err(|error| failure(location, &error.into()))?;
        Ok(Object { store: buckets[bucket].clone(), key, location: location.clone() })
    }

    pub(super) fn wait<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        while_wanted(request)?.map_err(|error| failure(&self.location, &error))
    }

    pub fn describe(&self) -> Result<ObjectMeta> {
        if self.key.is_root() {
            return Err(not_found(&self.location));
        }
        self.wait(self.store.head(&self.key))
    }

    /// Fails if the object is no longer the one with this tag.
    pub fn read(&self, range: Range<u64>, tag: Option<String>) -> Result<Bytes> {
        let options = GetOptions { range: Some(range.into()), if_match: tag, ..Default::default() };
        self.wait(async { self.store.get_opts(&self.key, options).await?.bytes().await })
    }

    pub fn list(&self, wanted: &Wanted, found: &mut Listing) -> Result<()> {
        let bucket = self.location.prefix(0);
        self.wait(self.store.list(Some(&self.key)).try_for_each(|object| {
            let location = bucket.join(object.location.as_ref());
            let (depth, length) = (self.location.components.len(), location.components.len());
            if location.is_within(&self.location) && length > depth {
                found.pass_folders(&location, depth..length - 1);
                // An empty object may only stand for a folder, unless an export has made it.
                let is_file = object.size > 0 || Parts::of(&location).is_some();
                if is_file && wanted.includes(&location) {
                    found.files.push(stored(location, &object));
                }
            }
            std::future::ready(Ok(()))
        }))
    }

    pub fn put_new(&self, bytes: Bytes) -> Result<()> {
        match while_wanted(self.store.put_opts(&self.key, bytes.into(), PutMode::Create.into()))? {
            Ok(_) => Ok(()),
            Err(error) if cause_of(&error).as_deref() == Some("NotImplemented") => {
                let message = format!(
                    "could not use \"{}\": the store does not take conditional writes",
                    self.location
                );
                Err(SqlState::IO_ERROR.error(message).with_hint(
                    "A backup or an export to a folder locks it with If-None-Match. An export to \
                     one object needs no lock.",
                ))
            }
            Err(error) => Err(failure(&self.location, &error)),
        }
    }

    pub fn rename(&self, to: &Object) -> Result<()> {
        self.wait(self.store.rename(&self.key, &to.key))
    }

    /// Removes the object, and all that lie under its key.
    pub fn remove(&self) -> Result<()> {
        let under = self.store.list(Some(&self.key)).map_ok(|object| object.location);
        self.wait(self.store.delete_stream(Box::pin(under)).try_collect::<Vec<_>>())?;
        self.wait(self.store.delete(&self.key))
    }
}

/// Waits for requests, unless this thread's work is abandoned. That is tested before each of their
/// steps, so none is begun or repeated once a statement's client has been told that it failed.
fn while_wanted<T>(requests: impl Future<Output = T>) -> Result<T> {
    let (budget, mut requests) = (Budget::current(), pin!(requests));
    connections().block_on(async {
        let mut checks = tokio::time::interval(WANTED_CHECK_PERIOD);
        let step = |context: &mut std::task::Context| {
            if budget.as_ref().is_some_and(Budget::is_abandoned) {
                return Poll::Ready(Err(Stopped::Abandoned.into()));
            }
            while checks.poll_tick(context).is_ready() {}
            requests.as_mut().poll(context).map(Ok)
        };
        std::future::poll_fn(step).await
    })
}

/// For each folder, the first names in it, or `None` if it has none.
pub fn samples(folders: &[Location], most: usize) -> Result<Vec<Result<Option<Vec<String>>>>> {
    let sample = async |Object { store, key, location }| {
        let name = |object: ObjectMeta| object.location.filename().unwrap_or_default().to_owned();
        let names = store.list(Some(&key)).take(most).map_ok(name).try_collect::<Vec<_>>();
        let names = names.await.map_err(|error| failure(&location, &error))?;
        Ok((!names.is_empty()).then_some(names))
    };
    let folders = folders.iter().map(Object::at).collect::<Result<Vec<_>>>()?;
    if folders.is_empty() {
        return Ok(Vec::new());
    }
    while_wanted(stream::iter(folders).map(sample).buffered(SAMPLES_AT_ONCE).collect())
}

/// Makes a bucket that is held in this process's memory.
#[cfg(test)]
pub fn bucket_in_memory(name: &str) {
    BUCKETS.lock().insert(name.to_owned(), Arc::new(object_store::memory::InMemory::new()));
}

pub fn stored(location: Location, object: &ObjectMeta) -> StoredFile {
    // Some stores quote a tag in their headers but not in their listings.
    let version = object.e_tag.as_deref().unwrap_or_default().trim_matches('"').to_owned();
    StoredFile { location, bytes: object.size, version }
}

fn failure(location: &Location, error: &Error) -> SqlError {
    let (state, reason) = match error {
        Error::NotFound { .. } => return not_found(location),
        Error::AlreadyExists { .. } => (SqlState::DUPLICATE_FILE, "it already exists"),
        Error::Precondition { .. } => (SqlState::IO_ERROR, "it changed while it was being read"),
        // The key may be another that was listed with it. It is no secret of the store's.
        Error::InvalidPath { source } => {
            let message = format!("could not use \"{location}\": a key is not valid");
            return SqlError::invalid_parameter(message).with_detail(source.to_string());
        }
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
            (SqlState::INSUFFICIENT_PRIVILEGE, "the store refused the node's credentials")
        }
        _ => (SqlState::IO_ERROR, "the request to the store failed"),
    };
    let cause = cause_of(error).map_or(String::new(), |cause| format!(" ({cause})"));
    state.error(format!("could not use \"{location}\": {reason}{cause}")).with_hint(
        "Every node takes AWS_ENDPOINT, AWS_REGION, AWS_ALLOW_HTTP and its credentials from its \
         environment.",
    )
}

/// The code in the store's answer, or the kind of failure to get one.
fn cause_of(error: &Error) -> Option<String> {
    let text = error.to_string();
    let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    let outermost: &(dyn std::error::Error + 'static) = error;
    let mut causes = std::iter::successors(Some(outermost), |&cause| cause.source());
    code.map(|(code, _)| code.to_owned()).or_else(|| {
        causes.find_map(|cause| match cause.downcast_ref::<std::io::Error>() {
            Some(error) => Some(error.kind().to_string()),
            None => cause.downcast_ref::<Flaw>().map(Flaw::to_string),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_complaint_keeps_only_the_stores_code() {
        let answer = "<Error><Code>InvalidToken</Code><Token-0>secret</Token-0></Error>";
        let error = Error::Generic { store: "S3", source: answer.into() };
        let shown = format!("{:?}", failure(&Location::parse("s3://lake/x").unwrap(), &error));
        assert!(shown.contains("InvalidToken") && !shown.contains("secret"), "{shown}");
    }
}
