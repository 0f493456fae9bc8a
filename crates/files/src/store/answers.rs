//! What a store's answer means.
//!
//! S3 sends the status of a long request before it has done the work, so a `200` may have an error
//! for its body, or break off. `object_store` takes some of those for a success, and a listing that
//! says that it is cut short for a whole one.

use object_store::client::HttpRequest;
use serde::Deserialize;

/// The codes of the errors that may pass, whatever the status with which they come.
const PASSING: [&str; 4] = ["InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"];

/// What the body of a successful answer must hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expected {
    Anything,
    /// The tag of the object that a copy or an upload has made.
    NewObject,
    Listing,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Present if the status tells of a success, and the body does not.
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
        } else {
            Expected::Anything
        }
    }

    pub fn judge(self, status: u16, body: &[u8]) -> Verdict {
        let parsed = || quick_xml::de::from_reader::<_, Body>(body).ok();
        let is_passing = |code: &str| PASSING.contains(&code);
        if status != 200 || self == Expected::Anything {
            let may_pass = matches!(status, 408 | 429 | 500 | 502 | 503 | 504)
                || (status == 400
                    && parsed().and_then(|it| it.code).is_some_and(|it| is_passing(&it)));
            return Verdict { flaw: None, may_pass };
        }
        let flaw = parsed().map_or(Some(Flaw::Unfinished), |body| self.flaw_in(body));
        let may_pass = match &flaw {
            Some(Flaw::Unfinished) => true,
            Some(Flaw::Reported(code)) => is_passing(code),
            Some(Flaw::Truncated) | None => false,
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
    use super::Expected::{Anything, Listing, NewObject};
    use super::*;

    #[test]
    fn a_status_of_200_is_a_success_only_if_the_body_says_so() {
        let page = |rest| {
            format!("<List><Contents/><IsTruncated>true</IsTruncated><Contents/>{rest}</List>")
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
            (Anything, "<Error><Code>SlowDown</Code></Error>", None, false),
        ] {
            assert_eq!(expected.judge(200, body.as_bytes()), Verdict { flaw, may_pass }, "{body}");
        }
    }
}
