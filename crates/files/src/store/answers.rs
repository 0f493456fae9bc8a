//! What a store's answer means.
//!
//! S3 sends the status of a long request before it has done the work, so a `200` may have an error
//! for its body, or break off. `object_store` takes some of those for a success, and a listing that
//! says that it is cut short for a whole one.

use object_store::client::HttpRequest;
use serde::Deserialize;

/// The codes of the errors that may pass, whatever the status with which they come.
const PASSING: [&str; 6] = [
    "ConditionalRequestConflict",
    "InternalError",
    "OperationAborted",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];

/// What the body of a successful answer must hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expected {
    Anything,
    /// The tag of the object that a copy or an upload has made.
    NewObject,
    Listing,
    /// No error for any of the keys that were to be deleted.
    Deletions,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Present if the library would take the answer for a success, or would not say what it means.
    pub flaw: Option<Flaw>,
    /// Whether the same request may do better later.
    pub may_pass: bool,
}

/// It has none of the store's own text but an error's code.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("its answer was unfinished")]
    Unfinished,
    #[error("{0}")]
    Reported(String),
    #[error("it cut the listing short, and gave no token for the rest as ListObjectsV2 does")]
    Truncated,
    #[error("it redirected the request, as it does for a bucket in another region")]
    Redirected,
}

/// The fields that matter here, of any kind of answer. Stores differ in how they name the root.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Body {
    code: Option<String>,
    e_tag: Option<String>,
    is_truncated: Option<String>,
    next_continuation_token: Option<String>,
}

/// The answer to `DeleteObjects`, which has an element for each key.
#[derive(Deserialize)]
struct Deletions {
    #[serde(rename = "$value", default)]
    keys: Vec<Deletion>,
}

#[derive(Deserialize)]
enum Deletion {
    #[serde(rename_all = "PascalCase")]
    Error { code: String },
    /// The whole request has failed.
    Code(String),
    #[serde(other)]
    Other,
}

/// An error that will last, or else any.
fn flaw_in_deletions(body: &[u8]) -> Option<Flaw> {
    let Ok(Deletions { keys }) = quick_xml::de::from_reader(body) else {
        return Some(Flaw::Unfinished);
    };
    let codes = keys.into_iter().filter_map(|key| match key {
        Deletion::Error { code } | Deletion::Code(code) => Some(code),
        Deletion::Other => None,
    });
    codes.min_by_key(|code| PASSING.contains(&&**code)).map(Flaw::Reported)
}

/// Whether the body is a store's own complaint. A proxy's has no code.
pub fn has_code(body: &[u8]) -> bool {
    quick_xml::de::from_reader::<_, Body>(body).is_ok_and(|it| it.code.is_some())
}

impl Expected {
    pub fn of(request: &HttpRequest) -> Expected {
        let query = request.uri().query().unwrap_or_default();
        let has = |start: &str| query.split('&').any(|pair| pair.starts_with(start));
        let ends_upload = request.method() == "POST" && has("uploadId=");
        if ends_upload || request.headers().contains_key("x-amz-copy-source") {
            Expected::NewObject
        } else if has("list-type=") {
            Expected::Listing
        } else if request.method() == "POST" && has("delete") {
            Expected::Deletions
        } else {
            Expected::Anything
        }
    }

    pub fn judge(self, status: u16, body: &[u8]) -> Verdict {
        let parsed = || quick_xml::de::from_reader::<_, Body>(body).ok();
        let is_passing = |code: &str| PASSING.contains(&code);
        if matches!(status, 301 | 307) {
            return Verdict { flaw: Some(Flaw::Redirected), may_pass: false };
        } else if status != 200 || self == Expected::Anything {
            let may_pass = matches!(status, 408 | 429 | 500 | 502 | 503 | 504)
                || (matches!(status, 400 | 409)
                    && parsed().and_then(|it| it.code).is_some_and(|it| is_passing(&it)));
            return Verdict { flaw: None, may_pass };
        }
        let flaw = match self {
            Expected::Deletions => flaw_in_deletions(body),
            _ => parsed().map_or(Some(Flaw::Unfinished), |body| self.flaw_in(body)),
        };
        let may_pass = match &flaw {
            Some(Flaw::Unfinished) => true,
            Some(Flaw::Reported(code)) => is_passing(code),
            Some(Flaw::Truncated | Flaw::Redirected) | None => false,
        };
        Verdict { flaw, may_pass }
    }

    fn flaw_in(self, body: Body) -> Option<Flaw> {
        if let Some(code) = body.code {
            return Some(Flaw::Reported(code));
        } else if self == Expected::NewObject {
            return body.e_tag.is_none().then_some(Flaw::Unfinished);
        }
        let is_truncated =
            body.is_truncated.is_some_and(|it| it.trim().eq_ignore_ascii_case("true"));
        let goes_on = body.next_continuation_token.is_some_and(|token| !token.is_empty());
        (is_truncated && !goes_on).then_some(Flaw::Truncated)
    }
}

#[cfg(test)]
mod tests {
    use super::Expected::{Anything, Deletions, Listing, NewObject};
    use super::*;

    #[test]
    fn a_status_of_200_is_a_success_only_if_the_body_says_so() {
        let page = |rest| {
            format!("<List><Contents/><IsTruncated>true</IsTruncated><Contents/>{rest}</List>")
        };
        let deleted = |codes: &[&str]| {
            let error = |code| {
                format!("<Error><Key>a</Key><Code>{code}</Code></Error><Deleted><Key/></Deleted>")
            };
            format!("<DeleteResult>{}</DeleteResult>", String::from_iter(codes.iter().map(error)))
        };
        let reported = |code: &str| Some(Flaw::Reported(code.to_owned()));
        for (expected, body, flaw, may_pass) in [
            (
                NewObject,
                "<?xml version=\"1.0\"?>\n  <Copy><ETag>&quot;a&quot;</ETag></Copy>",
                None,
                false,
            ),
            (NewObject, "", Some(Flaw::Unfinished), true),
            (NewObject, "<?xml version=\"1.0\"?>\n  ", Some(Flaw::Unfinished), true),
            (NewObject, "<Copy><ETag>a</ETag>", Some(Flaw::Unfinished), true),
            (NewObject, "<Error><Code>SlowDown</Code></Error>", reported("SlowDown"), true),
            (Listing, "<Error><Code>AccessDenied</Code></Error>", reported("AccessDenied"), false),
            (Listing, &page("<NextContinuationToken>a</NextContinuationToken>"), None, false),
            (Listing, &page("<NextContinuationToken/>"), Some(Flaw::Truncated), false),
            (Listing, &page("<NextMarker>a</NextMarker>"), Some(Flaw::Truncated), false),
            (Deletions, &deleted(&[]), None, false),
            (Deletions, "<R><Deleted><Key>Code</Key></Deleted></R>", None, false),
            (Deletions, &deleted(&["SlowDown"]), reported("SlowDown"), true),
            (Deletions, &deleted(&["SlowDown", "AccessDenied"]), reported("AccessDenied"), false),
            (Deletions, "<Error><Code>SlowDown</Code></Error>", reported("SlowDown"), true),
            (Deletions, "<R><Deleted>", Some(Flaw::Unfinished), true),
            (Anything, "<Error><Code>SlowDown</Code></Error>", None, false),
        ] {
            assert_eq!(expected.judge(200, body.as_bytes()), Verdict { flaw, may_pass }, "{body}");
        }
    }
}
