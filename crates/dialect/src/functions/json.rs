//! The little of `json` that clients' catalog queries use: an object can be built, and sent or cast to text.

use super::{Library, Output, Returns};
use crate::{SqlState, SqlType};

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "json_quoted"(text: &str) -> String { serde_json::Value::from(text).to_string() }
    }
    // Its arguments are keys and values in turn, each already JSON or null.
    library.internal("json_object_of", Returns::Always(SqlType::Json), |call| {
        let texts = (0..call.arguments.len()).map(|position| call.argument::<&str>(position));
        let texts = texts.collect::<crate::Result<Vec<_>>>()?;
        String::collect(call.length, call.result, |row| {
            let text =
                |position: usize| (!call.arguments[position].is_null(row)).then(|| texts[position](row));
            let member = |key: usize| match text(key) {
                Some(name) => Ok(format!("{name} : {}", text(key + 1).unwrap_or("null"))),
                None => Err(SqlState::NULL_VALUE_NOT_ALLOWED.error("null value not allowed for object key")),
            };
            let members = (0..texts.len()).step_by(2).map(member).collect::<crate::Result<Vec<_>>>()?;
            Ok(Some(format!("{{{}}}", members.join(", "))))
        })
    });
}
