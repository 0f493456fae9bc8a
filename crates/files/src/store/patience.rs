//! Sending a request to a store again, for as long as [`Retry`] allows.
//!
//! This lies under `object_store`, so one page of a listing or one part of an upload is repeated,
//! and not the hours of work around it. The library's own retries end after three seconds, and do
//! not cover an answer that breaks off. Its limit on a request's whole time would end every slow
//! one, so here an attempt is given up only when the store has been silent for too long.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{HUNG_AFTER, Obstacle, Retry, Setback};

use super::answers::{Expected, Flaw, Verdict, has_code};

/// How long a store may take to begin its answer, or to go on with it.
const MAX_SILENCE: Duration = Duration::from_secs(30);
/// The library does not tell how much of a request has been sent, so the store may be silent for
/// as long as the sending takes at this rate.
const MIN_BYTES_PER_SECOND: u64 = 32 << 10;

tokio::task_local! {
    /// The library has no way to pass this along with the request that ends an upload.
    static LAST_REQUEST: LastRequest;
}

/// What must be true of an object for a write to take effect after its sender has given up. One who
/// is still waiting, and is refused, sends it again without.
#[derive(Clone)]
pub enum Precondition {
    None,
    IsAbsent,
    HasTag(String),
}

/// The request that makes an object appear, over all its attempts.
#[derive(Clone)]
pub struct LastRequest {
    precondition: Precondition,
    doubts: Arc<Doubts>,
}

#[derive(Default)]
struct Doubts {
    may_have_effect: AtomicBool,
    /// The store has not answered an attempt without the precondition, and so may still have it.
    has_loose_attempt: AtomicBool,
    /// The same for one with the precondition, until the store has been seen to heed that.
    has_conditional_attempt: AtomicBool,
}

impl LastRequest {
    pub fn new(precondition: Precondition) -> LastRequest {
        LastRequest { precondition, doubts: Arc::default() }
    }

    pub fn apply_to<F: Future>(&self, write: F) -> impl Future<Output = F::Output> + use<F> {
        LAST_REQUEST.scope(self.clone(), write)
    }

    /// Whether some attempt may have reached the store, and was not refused.
    pub fn is_in_doubt(&self) -> bool {
        self.doubts.may_have_effect.load(Relaxed)
    }

    /// Whether an attempt may still take effect, although a later one has succeeded.
    pub fn may_recur(&self) -> bool {
        self.doubts.has_loose_attempt.load(Relaxed)
            || self.doubts.has_conditional_attempt.load(Relaxed)
    }

    /// `None` for any other request. The write may first have to ask for credentials.
    fn of(request: &HttpRequest) -> Option<LastRequest> {
        request.headers().get("x-amz-content-sha256")?;
        LAST_REQUEST.try_with(LastRequest::clone).ok()
    }

    fn note(&self, request: &HttpRequest, attempt: &Result<(HttpResponse, Verdict), HttpError>) {
        let is_refused = match attempt {
            Ok((_, Verdict { flaw: Some(flaw), .. })) => {
                matches!(flaw, Flaw::Reported(_) | Flaw::Redirected)
            }
            Ok((response, _)) => matches!(response.status().as_u16(), 300..=499 | 501 | 503),
            Err(error) => {
                matches!(error.kind(), HttpErrorKind::Connect | HttpErrorKind::InvalidRequest)
            }
        };
        self.doubts.may_have_effect.fetch_or(!is_refused, Relaxed);
        // An upload in parts can be completed only once.
        let is_pending = request.method() == "PUT"
            && attempt
                .as_ref()
                .map_or(!is_refused, |it| matches!(it.0.status().as_u16(), 502 | 504));
        match ["if-match", "if-none-match"].iter().any(|it| request.headers().contains_key(*it)) {
            true => self.doubts.has_conditional_attempt.fetch_or(is_pending, Relaxed),
            false => self.doubts.has_loose_attempt.fetch_or(is_pending, Relaxed),
        };
    }
}

impl Precondition {
    fn added_to(&self, request: &HttpRequest) -> Option<HttpRequest> {
        let (name, value) = match self {
            Precondition::None => return None,
            Precondition::IsAbsent => ("if-none-match", "*".to_owned()),
            Precondition::HasTag(tag) => ("if-match", tag.clone()),
        };
        let mut request = request.clone();
        request.headers_mut().insert(name, value.parse().ok()?);
        Some(request)
    }

    /// One of the same kind that is false of any object.
    fn falsified(&self) -> Precondition {
        match self {
            Precondition::HasTag(_) => Precondition::HasTag("\"0\"".to_owned()),
            other => other.clone(),
        }
    }
}

/// Stores differ in how they say that a precondition is false, or is not taken.
fn refuses_precondition(response: &HttpResponse) -> bool {
    matches!(response.status().as_u16(), 400..=499 | 501)
}

#[derive(Debug)]
pub struct PatientConnector;

impl HttpConnector for PatientConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client =
            ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?;
        Ok(HttpClient::new(Patient { client, has_answered: AtomicBool::default() }))
    }
}

#[derive(Debug)]
struct Patient {
    client: HttpClient,
    /// An address that has never answered is more likely wrong than busy, and is not waited for.
    has_answered: AtomicBool,
}

async fn within<T>(
    limit: Duration,
    step: impl Future<Output = Result<T, HttpError>>,
) -> Result<T, HttpError> {
    let timed_out = |late| HttpError::new(HttpErrorKind::Timeout, std::io::Error::from(late));
    timeout(limit, step).await.map_err(timed_out)?
}

impl Patient {
    /// The whole answer, and what it means.
    async fn attempt(&self, request: HttpRequest) -> Result<(HttpResponse, Verdict), HttpError> {
        let (wants_part, expected) =
            (request.headers().contains_key("range"), Expected::of(&request));
        // The store copies or joins all of a new object's bytes before it answers.
        let silence = if expected == Expected::NewObject { HUNG_AFTER } else { MAX_SILENCE };
        let sending = request.body().content_length() as u64 / MIN_BYTES_PER_SECOND;
        let answering = self.client.execute(request);
        let response = within(silence + Duration::from_secs(sending), answering).await?;
        self.has_answered.store(true, Relaxed);
        let status = response.status().as_u16();
        // That is the whole object, which may be of any size.
        if wants_part && status == 200 {
            return Ok((response, Verdict { flaw: None, may_pass: false }));
        }
        let (mut head, body) = response.into_parts();
        let (mut arriving, mut chunks) = (body.bytes_stream(), Vec::new());
        while let Some(chunk) = within(silence, arriving.try_next()).await? {
            chunks.push(chunk);
        }
        let body = chunks.concat();
        // Some proxies say this when they have lost the store, which may have the request.
        if status == 503 && !has_code(&body) {
            head.status = 502.try_into().expect("it is a status");
        }
        let verdict = expected.judge(status, &body);
        Ok((HttpResponse::from_parts(head, body.into()), verdict))
    }

    async fn persist(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut retry, mut failing_since) = (Retry::default(), None);
        loop {
            let attempt = self.attempt(request.clone()).await;
            LastRequest::of(&request).inspect(|last| last.note(&request, &attempt));
            let (may_pass, outcome) = match attempt {
                Ok((response, Verdict { flaw: None, may_pass })) => (may_pass, Ok(response)),
                Ok((_, Verdict { flaw: Some(flaw), may_pass })) => {
                    (may_pass, Err(HttpError::new(HttpErrorKind::Decode, flaw)))
                }
                Err(error) => {
                    let is_sound = error.kind() != HttpErrorKind::InvalidRequest;
                    (is_sound && self.has_answered.load(Relaxed), Err(error))
                }
            };
            // Slow failures are as much one run as quick ones, since nothing succeeds between them.
            let waited = failing_since.get_or_insert_with(Instant::now).elapsed();
            let may_repeat = may_pass && !retry.has_outwaited(Obstacle::Hang, waited);
            match may_repeat.then(|| retry.after(Setback::Passing, Instant::now())).flatten() {
                Some(pause) => sleep(pause).await,
                None => return outcome,
            }
        }
    }
}

#[async_trait::async_trait]
impl HttpService for Patient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(LastRequest { precondition, doubts }) = LastRequest::of(&request)
            && let Some(conditional) = precondition.added_to(&request)
        {
            let response = self.persist(conditional).await?;
            if !refuses_precondition(&response) {
                // A success does not show that the store would refuse an attempt which is late.
                if response.status().is_success()
                    && doubts.has_conditional_attempt.load(Relaxed)
                    && let Some(test) = precondition.falsified().added_to(&request)
                    && self.persist(test).await.is_ok_and(|it| refuses_precondition(&it))
                {
                    doubts.has_conditional_attempt.store(false, Relaxed);
                }
                return Ok(response);
            }
            doubts.has_conditional_attempt.store(false, Relaxed);
        }
        self.persist(request).await
    }
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;
    use parking_lot::Mutex;

    use super::*;

    /// Gives its answers in turn. A status of zero stands for a broken connection.
    #[derive(Debug)]
    struct Store(Mutex<std::vec::IntoIter<(u16, &'static str)>>);

    #[async_trait::async_trait]
    impl HttpService for Store {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let (status, body) = self.0.lock().next().unwrap();
            let mut response = HttpResponse::new(body.to_owned().into());
            let broken = |error| HttpError::new(HttpErrorKind::Interrupted, error);
            *response.status_mut() = status.try_into().map_err(broken)?;
            Ok(response)
        }
    }

    async fn status_after(answers: Vec<(u16, &'static str)>) -> Option<u16> {
        let client = HttpClient::new(Store(Mutex::new(answers.into_iter())));
        let patient = Patient { client, has_answered: AtomicBool::default() };
        let response = patient.call(HttpRequest::new(HttpRequestBody::empty())).await;
        response.ok().map(|it| it.status().as_u16())
    }

    /// Gives this status after so many seconds, to every request.
    #[derive(Debug)]
    struct SlowStore(u64, u16);

    #[async_trait::async_trait]
    impl HttpService for SlowStore {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            sleep(Duration::from_secs(self.0)).await;
            let mut response = HttpResponse::new(String::new().into());
            *response.status_mut() = self.1.try_into().unwrap();
            Ok(response)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_is_waited_for_and_a_silent_store_is_not() {
        let outcome = async |store, bytes| {
            let patient = Patient { client: HttpClient::new(store), has_answered: true.into() };
            let began = Instant::now();
            let response = patient.call(HttpRequest::new(vec![0_u8; bytes].into())).await;
            (response.ok().map(|it| it.status().as_u16()), began.elapsed().as_secs())
        };
        assert_eq!(outcome(SlowStore(300, 200), 16 << 20).await, (Some(200), 300));
        assert_eq!(outcome(SlowStore(300, 200), 0).await, (None, 150));
        assert_eq!(outcome(SlowStore(15, 503), 0).await, (Some(502), 135));
    }

    #[tokio::test]
    async fn only_a_fault_that_may_pass_is_waited_out() {
        let mut faults =
            [(503, ""), (0, ""), (400, "<Error><Code>RequestTimeout</Code></Error>")].repeat(5);
        faults.extend([(409, "<Error><Code>OperationAborted</Code></Error>"), (200, "")]);
        assert_eq!(status_after(faults).await, Some(200));
        assert_eq!(status_after(vec![(403, "")]).await, Some(403));
        assert_eq!(
            status_after(vec![(400, "<Error><Code>InvalidToken</Code></Error>")]).await,
            Some(400)
        );
        assert_eq!(status_after(vec![(0, "")]).await, None);
    }
}
