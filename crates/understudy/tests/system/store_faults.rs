//! Loads and exports in a stand-in for S3 that misbehaves in ways which a real server cannot be
//! made to.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Query};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::time::sleep;
use tokio_postgres::{Client, NoTls};

use crate::sick_nodes::{limit_descriptors, process_of};
use crate::support::{System, eventually, refusal, rows};

/// Its rows take two parts of an upload.
const LARGE: &str = "(SELECT repeat('x', 1000) FROM generate_series(1, 20000))";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// A copy is given up after its status has been sent, with this body.
    Copy(&'static str),
    ListingWithoutToken,
    /// The second part of an upload is refused, for as long as the upload lasts.
    Busy,
    LostCompletion,
    /// A request that would make an object is kept for later, and is not answered.
    Late,
    /// A request that would make an object is answered only once the test has removed this fault.
    Slow,
    /// Such a request gets this status, and has no effect.
    Answer(StatusCode),
    /// The same, with the code of an error as a store gives it.
    SlowDown,
    /// A request with a precondition is refused with this status.
    NoPreconditions(StatusCode),
    /// Each key of a request to delete gets an error with this code, under a status of 200.
    Deletion(&'static str),
    OtherRegion,
}

type Request = (Method, Uri, HeaderMap, Bytes);

fn makes_object((method, uri, ..): &Request) -> bool {
    *method == if uri.query().is_some_and(|it| it.contains("uploadId")) { "POST" } else { "PUT" }
}

fn tag_of(body: &Bytes) -> String {
    format!("t{}", body.len())
}

#[derive(Default)]
struct Store {
    objects: BTreeMap<String, Bytes>,
    /// The parts of the one upload that is under way.
    upload: Option<Vec<Bytes>>,
    /// Those that have yet to happen, last first.
    faults: Vec<Fault>,
    refused_parts: usize,
    /// If there is one, only the folders of this name may be listed.
    listable: Option<&'static str>,
    /// The same for the objects that may be read.
    readable: Option<&'static str>,
    late: Option<Request>,
    is_holding: bool,
    ignores_preconditions: bool,
}

impl Store {
    fn meets(&mut self, fault: Fault) -> bool {
        self.faults.pop_if(|next| *next == fault).is_some()
    }

    fn holds(&mut self, request: &Request) -> bool {
        self.is_holding = makes_object(request) && self.faults == [Fault::Slow];
        self.is_holding
    }

    fn answer_unless_late(&mut self, request: Request) -> Option<Response> {
        let makes_object = makes_object(&request);
        if makes_object && let Some(&Fault::Answer(status)) = self.faults.last() {
            self.faults.pop();
            return Some(status.into_response());
        } else if makes_object && self.meets(Fault::SlowDown) {
            let complaint = "<Error><Code>SlowDown</Code></Error>";
            return Some((StatusCode::SERVICE_UNAVAILABLE, complaint).into_response());
        } else if makes_object && self.meets(Fault::Late) {
            self.late = Some(request);
            return None;
        }
        // Nor does an abort overtake it.
        (self.late.is_none() || request.0 != "DELETE").then(|| self.answer(request))
    }

    fn answer(&mut self, (method, uri, headers, body): Request) -> Response {
        let Query(query) = Query::<BTreeMap<String, String>>::try_from_uri(&uri).unwrap();
        let key = uri.path().strip_prefix("/lake/").unwrap_or_default().replace("%3D", "=");
        let done = |fields: &str| ([("etag", "t")], format!("<R>{fields}</R>")).into_response();
        let source = headers.get("x-amz-copy-source").map(|it| it.to_str().unwrap());
        let is_of_upload = query.contains_key("uploadId");
        let tag = self.objects.get(&key).map(tag_of).unwrap_or_default();
        let is_precondition_false = headers.get("if-match").is_some_and(|it| *it != tag)
            || headers.contains_key("if-none-match") && !tag.is_empty();
        match (method.as_str(), source) {
            _ if is_precondition_false && !self.ignores_preconditions => {
                StatusCode::PRECONDITION_FAILED.into_response()
            }
            _ if headers.contains_key("if-none-match")
                && let Some(&Fault::NoPreconditions(status)) = self.faults.last() =>
            {
                self.faults.pop();
                (status, "<Error><Code>NotImplemented</Code></Error>").into_response()
            }
            _ if self.faults == [Fault::OtherRegion] => {
                StatusCode::MOVED_PERMANENTLY.into_response()
            }
            ("POST", _)
                if query.contains_key("delete")
                    && let Some(&Fault::Deletion(code)) = self.faults.last() =>
            {
                self.faults.pop();
                done(&format!("<Error><Key>k</Key><Code>{code}</Code><Message/></Error>"))
            }
            ("GET", _) if query.contains_key("list-type") => {
                if self.listable.is_some_and(|name| !query["prefix"].contains(name)) {
                    return StatusCode::FORBIDDEN.into_response();
                }
                let is_cut = self.meets(Fault::ListingWithoutToken);
                let found =
                    self.objects.iter().filter(|(key, _)| key.starts_with(&query["prefix"]));
                let entries = String::from_iter(found.map(|(key, body)| {
                    let (size, time) =
                        (body.len(), "<LastModified>2024-01-01T00:00:00Z</LastModified>");
                    let tag = tag_of(body);
                    let fields = format!("<Key>{key}</Key><ETag>{tag}</ETag><Size>{size}</Size>");
                    format!("<Contents>{fields}{time}</Contents>")
                }));
                done(&format!("{entries}<IsTruncated>{is_cut}</IsTruncated>"))
            }
            ("GET" | "HEAD", _) if self.readable.is_some_and(|name| !key.contains(name)) => {
                StatusCode::FORBIDDEN.into_response()
            }
            ("GET" | "HEAD", _) => match self.objects.get(&key).cloned() {
                None => StatusCode::NOT_FOUND.into_response(),
                Some(body) if headers.contains_key("range") => {
                    let asked = headers["range"].to_str().unwrap().strip_prefix("bytes=").unwrap();
                    let (first, last) = asked.split_once('-').unwrap();
                    let range = format!("bytes {asked}/{}", body.len());
                    let body = body.slice(first.parse::<usize>().unwrap()..=last.parse().unwrap());
                    (StatusCode::PARTIAL_CONTENT, [("etag", &tag), ("content-range", &range)], body)
                        .into_response()
                }
                Some(body) => ([("etag", tag)], body).into_response(),
            },
            (_, Some(source)) => match self.faults.pop_if(|next| matches!(next, Fault::Copy(_))) {
                Some(Fault::Copy(body)) => body.into_response(),
                _ => {
                    let copy = self.objects[source.split_once("lake/").unwrap().1].clone();
                    self.objects.insert(key, copy);
                    done("<ETag>t</ETag>")
                }
            },
            _ if is_of_upload && self.upload.is_none() => StatusCode::NOT_FOUND.into_response(),
            ("PUT", _) if is_of_upload => {
                if query["partNumber"] == "2" && self.faults == [Fault::Busy] {
                    self.refused_parts += 1;
                    return StatusCode::SERVICE_UNAVAILABLE.into_response();
                }
                self.upload.as_mut().unwrap().push(body);
                done("")
            }
            ("PUT", _) => {
                self.objects.insert(key, body);
                done("")
            }
            ("POST", _) if is_of_upload => {
                self.objects.insert(key, self.upload.take().unwrap().concat().into());
                match self.meets(Fault::LostCompletion) {
                    true => StatusCode::GATEWAY_TIMEOUT.into_response(),
                    false => done("<ETag>t</ETag>"),
                }
            }
            ("POST", _) if query.contains_key("uploads") => {
                self.upload = Some(Vec::new());
                done("<UploadId>u</UploadId>")
            }
            ("DELETE", _) if is_of_upload => {
                self.upload = None;
                done("")
            }
            _ => {
                let listed = str::from_utf8(&body).unwrap().split("<Key>").skip(1);
                done(&String::from_iter(listed.map(|rest| {
                    let key = rest.split_once('<').unwrap().0;
                    self.objects.remove(key);
                    format!("<Deleted><Key>{key}</Key></Deleted>")
                })))
            }
        }
    }
}

async fn with_store(faults: &[Fault]) -> (System, Client, Arc<Mutex<Store>>) {
    let store = Arc::new(Mutex::new(Store { faults: faults.to_vec(), ..Store::default() }));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let environment = [
        ("AWS_ENDPOINT", format!("http://{}", listener.local_addr().unwrap())),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", "dummy".to_owned()),
        ("AWS_SECRET_ACCESS_KEY", "dummy".to_owned()),
    ];
    let served = store.clone();
    let answer = move |method, uri, headers, body| {
        let (store, request) = (served.clone(), (method, uri, headers, body));
        async move {
            while store.lock().unwrap().holds(&request) {
                sleep(Duration::from_millis(10)).await;
            }
            let answer = store.lock().unwrap().answer_unless_late(request);
            match answer {
                Some(answer) => answer,
                None => std::future::pending().await,
            }
        }
    };
    let routes = Router::new().fallback(answer).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, routes).into_future());
    let system =
        System::start_in(&environment, &["--workers", "2", "--set", "file_locations=s3://lake"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT k FROM generate_series(1, 100) k").await;
    (system, client, store)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_failure_with_a_status_of_200_is_taken_for_a_success() {
    let mut faults = vec![Fault::Copy("<Error><Code>SlowDown</Code></Error>"); 30];
    faults.extend([Fault::Copy(""), Fault::Copy("<?xml version=\"1.0\"?>")]);
    let (_system, client, store) = with_store(&faults).await;
    rows(&client, "COPY t TO 's3://lake/out/'; COPY (TABLE t LIMIT 0) TO 's3://lake/none/'").await;
    assert_eq!(store.lock().unwrap().faults, []);
    let load = "COPY t FROM 's3://lake/out/'; COPY t FROM 's3://lake/none/'";
    assert_eq!(rows(&client, &format!("{load}; SELECT count(*) FROM t")).await, ["200"]);

    store.lock().unwrap().faults.push(Fault::ListingWithoutToken);
    let (state, message) = refusal(&client, load).await;
    assert!(state == "58030" && message.contains("cut the listing short"), "{state}: {message}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deletion_is_repeated_and_a_lasting_refusal_has_its_cause() {
    let (_system, client, store) = with_store(&[Fault::Deletion("InternalError")]).await;
    rows(&client, "COPY t TO 's3://lake/out/'").await;
    assert_eq!(store.lock().unwrap().faults, []);
    for (nth, (faults, cause)) in (1..).zip([
        (vec![Fault::Deletion("AccessDenied"); 20], "AccessDenied"),
        (vec![Fault::OtherRegion], "another region"),
        (vec![Fault::NoPreconditions(StatusCode::NOT_IMPLEMENTED); 20], "conditional writes"),
    ]) {
        store.lock().unwrap().faults = faults;
        let (state, message) = refusal(&client, &format!("COPY t TO 's3://lake/{nth}/'")).await;
        assert!(message.contains(cause), "{state}: {message}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancelled_export_gives_up_its_upload_and_replaces_no_later_one() {
    let (_system, client, store) = with_store(&[Fault::Busy]).await;
    let (token, watched) = (client.cancel_token(), store.clone());
    tokio::spawn(async move {
        let is_busy = move || watched.lock().unwrap().refused_parts > 0;
        tokio::task::spawn_blocking(|| eventually("a part is refused", is_busy)).await.unwrap();
        token.cancel_query(NoTls).await.unwrap();
    });
    assert_eq!(refusal(&client, &format!("COPY {LARGE} TO 's3://lake/report'")).await.0, "57014");
    rows(&client, "COPY (SELECT 'new') TO 's3://lake/report'").await;
    store.lock().unwrap().faults.clear();
    eventually("the upload has ended", || store.lock().unwrap().upload.is_none());
    assert_eq!(store.lock().unwrap().objects["report"].slice(..4), "new\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_outlasts_the_lost_answer_that_ends_its_upload() {
    let (_system, client, store) = with_store(&[Fault::LostCompletion]).await;
    rows(&client, &format!("COPY {LARGE} TO 's3://lake/report'")).await;
    let store = store.lock().unwrap();
    assert_eq!((store.objects["report"].len(), store.faults.len()), (20_000 * 1001, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_in_a_lake_is_refused_although_its_log_may_not_be_listed() {
    let (_system, client, store) = with_store(&[]).await;
    let uuid = "0b1c7e52-3f4a-4d6e-9a81-5c2d7f903e14";
    let signs = [
        "young/_delta_log/00000000000000000000.json".to_owned(),
        "old/_delta_log/_last_checkpoint".to_owned(),
        format!("hudi/data/today/{uuid}-0_1-27-34_20240131093000123.parquet"),
        format!("iceberg/data/today/00000-4-{uuid}-00001.parquet"),
        format!("plain/data/today/{uuid}-0/sold_2024-01-31/all_20240131093000.parquet"),
    ];
    store.lock().unwrap().listable = Some("today");
    for sign in signs {
        let table = sign.split_once('/').unwrap().0.to_owned();
        let keys = [sign, format!("{table}/data/today/part-00000-{uuid}-c000.csv")];
        store.lock().unwrap().objects.extend(keys.map(|key| (key, Bytes::from("0\n"))));
        let load = format!("COPY t FROM 's3://lake/{table}/data/today/' (FORMAT csv)");
        if table == "plain" {
            rows(&client, &load).await;
        } else {
            assert_eq!(refusal(&client, &load).await.0, "0A000", "{table}");
        }
    }
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["102"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_from_spark_need_a_mark_or_the_users_word_if_a_log_may_not_be_read() {
    let (_system, client, store) = with_store(&[]).await;
    rows(&client, "COPY (SELECT 0 AS k) TO 's3://lake/one.parquet'").await;
    let spark = "part-00000-0b1c7e52-3f4a-4d6e-9a81-5c2d7f903e14.c000.snappy.parquet";
    let add = |keys: &[&str]| {
        let objects = &mut store.lock().unwrap().objects;
        let file = objects["one.parquet"].clone();
        objects.extend(keys.iter().map(|key| (key.replace('*', spark), file.clone())));
    };
    let load = |path, option| format!("COPY t FROM 's3://lake/{path}/' (FORMAT parquet{option})");
    add(&["delta/day=open/*", "delta/_delta_log/00000000000000000000.json", "one/day=open/*"]);
    add(&["open/marked/day=1/*", "open/marked/day=2/*", "open/marked/_SUCCESS"]);
    add(&["open/other/sales.parquet", "open/unmarked/*", "open/_SUCCESS"]);
    store.lock().unwrap().listable = Some("open");
    rows(&client, &load("one/day=open", "")).await;
    assert_eq!(refusal(&client, &load("delta/day=open", ", PLAIN_FILES")).await.0, "0A000");

    store.lock().unwrap().readable = Some("open");
    for path in ["delta/day=open", "one/day=open", "open/unmarked", "open"] {
        for option in ["", ", PLAIN_FILES false"] {
            let (state, message) = refusal(&client, &load(path, option)).await;
            assert!(state == "0A000" && message.contains("may belong to a Delta"), "{message}");
        }
    }
    rows(&client, &load("one/day=open", ", PLAIN_FILES")).await;
    for path in ["open/marked", "open/marked/day=1", "open/other"] {
        rows(&client, &load(path, "")).await;
    }
    assert_eq!(rows(&client, "SELECT count(*) FROM t WHERE k = 0").await, ["6"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_request_of_a_cancelled_export_replaces_no_later_one() {
    let (_system, client, store) = with_store(&[]).await;
    // The first finds no object.
    for (nth, query) in [(1, "t"), (2, "t"), (3, LARGE)] {
        store.lock().unwrap().faults.push(Fault::Late);
        let (token, watched) = (client.cancel_token(), store.clone());
        tokio::spawn(async move {
            let is_sent = move || watched.lock().unwrap().late.is_some();
            tokio::task::spawn_blocking(|| eventually("it is sent", is_sent)).await.unwrap();
            token.cancel_query(NoTls).await.unwrap();
        });
        assert_eq!(
            refusal(&client, &format!("COPY {query} TO 's3://lake/report'")).await.0,
            "40003"
        );
        let later = "x".repeat(nth);
        rows(&client, &format!("COPY (SELECT '{later}') TO 's3://lake/report'")).await;
        let mut store = store.lock().unwrap();
        let late = store.late.take().unwrap();
        store.answer(late);
        assert!(store.objects["report"] == later + "\n", "{query}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancel_waits_for_the_answer_to_an_exports_last_request() {
    let (_system, client, store) = with_store(&[]).await;
    for (export, rest) in [
        ("COPY t TO 's3://lake/small'".to_owned(), ""),
        (format!("COPY {LARGE} TO 's3://lake/large'"), ""),
        ("COPY t TO 's3://lake/first'".to_owned(), "; DELETE FROM t"),
    ] {
        store.lock().unwrap().faults.push(Fault::Slow);
        let (token, watched) = (client.cancel_token(), store.clone());
        tokio::spawn(async move {
            while !watched.lock().unwrap().is_holding {
                sleep(Duration::from_millis(10)).await;
            }
            token.cancel_query(NoTls).await.unwrap();
            // A cancel has no answer. The gateway that does not hold it back fails in this time.
            sleep(Duration::from_secs(1)).await;
            watched.lock().unwrap().faults.clear();
        });
        match rest {
            "" => drop(rows(&client, &export).await),
            _ => assert_eq!(refusal(&client, &(export + rest)).await.0, "57014"),
        }
    }
    assert_eq!(Vec::from_iter(store.lock().unwrap().objects.keys()), ["first", "large", "small"]);
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["100"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_says_that_it_failed_only_if_the_store_refused_every_attempt() {
    let (_system, client, store) = with_store(&[]).await;
    let denied = Fault::Answer(StatusCode::FORBIDDEN);
    for (first, state) in [
        (Fault::SlowDown, "42501"),
        (Fault::Answer(StatusCode::SERVICE_UNAVAILABLE), "40003"),
        (Fault::Answer(StatusCode::GATEWAY_TIMEOUT), "40003"),
    ] {
        for query in ["t", LARGE] {
            store.lock().unwrap().faults = vec![denied, denied, first];
            let export = format!("COPY {query} TO 's3://lake/report'");
            assert_eq!(refusal(&client, &export).await.0, state, "{query}");
            eventually("the upload has ended", || store.lock().unwrap().upload.is_none());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_succeeds_only_if_no_unanswered_attempt_can_replace_a_later_one() {
    let (_system, client, store) = with_store(&[]).await;
    let outcome = async |query: &str, fault| {
        store.lock().unwrap().faults = vec![fault];
        let done = client.batch_execute(&format!("COPY {query} TO 's3://lake/report'")).await;
        let store = store.lock().unwrap();
        assert!(store.faults.is_empty() && store.objects.contains_key("report"));
        done.map_err(|error| error.code().unwrap().code().to_owned())
    };
    let (unanswered, unknown) = (Fault::Answer(StatusCode::GATEWAY_TIMEOUT), Err("40003".into()));
    // There is no object, then the same one, and then another.
    for query in ["t", "t", "(SELECT 1)"] {
        assert_eq!(outcome(query, unanswered).await, Ok(()));
    }
    store.lock().unwrap().ignores_preconditions = true;
    assert_eq!(outcome("t", unanswered).await, unknown);
    assert_eq!(outcome("t", Fault::SlowDown).await, Ok(()));
    assert_eq!(outcome(LARGE, unanswered).await, Ok(()));

    store.lock().unwrap().ignores_preconditions = false;
    store.lock().unwrap().readable = Some("nothing");
    assert_eq!(outcome("t", unanswered).await, unknown);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_takes_no_preconditions_takes_an_export() {
    let refusals = [StatusCode::NOT_IMPLEMENTED, StatusCode::METHOD_NOT_ALLOWED];
    let (_system, client, store) = with_store(&refusals.map(Fault::NoPreconditions)).await;
    for name in ["report", "another"] {
        rows(&client, &format!("COPY (SELECT 'new') TO 's3://lake/{name}'")).await;
        assert_eq!(store.lock().unwrap().objects[name], "new\n");
    }
    assert_eq!(store.lock().unwrap().faults, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_had_no_descriptors_at_its_first_use_of_a_store_uses_it_later() {
    let (system, client, store) = with_store(&[]).await;
    let (gateway, export) =
        (process_of(&system, "gateway-0"), "COPY (SELECT 1) TO 's3://lake/one'");
    let usual = limit_descriptors(gateway, 3);
    assert_eq!(refusal(&client, export).await.0, "53000");
    limit_descriptors(gateway, usual);
    rows(&client, export).await;
    assert_eq!(store.lock().unwrap().objects["one"], "1\n");
}
