//! Looking into `json` and `jsonb` values, and building them.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;

use super::arrays::Texts;
use super::{Call, Input, Library, Output, Returns};
use crate::values::json::{as_text, at_path, contains, element, elements, kind, member, normalized, quoted};
use crate::{Result, SqlError, SqlState, SqlType};

macro_rules! held_as_text {
    ($($name:ident)*) => {$(
        struct $name<'a>(&'a str);

        impl<'a> Input<'a> for $name<'a> {
            const TYPE: SqlType = SqlType::$name;
            fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
                Ok(move |index| $name(array.as_string_view().value(index)))
            }
        }

        impl Output for $name<'_> {
            const TYPE: SqlType = SqlType::$name;
            fn collect(
                length: usize,
                data_type: &DataType,
                mut compute: impl FnMut(usize) -> Result<Option<Self>>,
            ) -> Result<ArrayRef> {
                <&str>::collect(length, data_type, |row| Ok(compute(row)?.map(|json| json.0)))
            }
        }
    )*};
}

held_as_text!(Json Jsonb);

macro_rules! for_either {
    ($library:ident, $type:ident, $typeof:literal, $length:literal, $elements:literal, $texts:literal) => {
        functions! { $library;
            "json_part"(json: $type, name: &str) -> $type { member(json.0, name).map($type) }
            "json_part"(json: $type, index: i32) -> $type { element(json.0, index).map($type) }
            "json_part_text"(json: $type, name: &str) -> String { member(json.0, name).and_then(as_text) }
            "json_part_text"(json: $type, index: i32) -> String { element(json.0, index).and_then(as_text) }
            "json_path"(json: $type, path: Texts) -> $type { at_path(json.0, &path.0).map($type) }
            "json_path_text"(json: $type, path: Texts) -> String { at_path(json.0, &path.0).and_then(as_text) }
            $typeof(json: $type) -> &str { kind(json.0) }
            $length(json: $type) -> i32 { array(json.0)?.len() as i32 }
            $elements(json: $type) -> Texts { Texts(array(json.0)?.into_iter().map(|json| Some(json.to_owned())).collect()) }
            $texts(json: $type) -> Texts { Texts(array(json.0)?.into_iter().map(as_text).collect()) }
        }
    };
}

pub(super) fn declare(library: &mut Library) {
    // A name that ends in a space cannot be called. Its result is for the planner to make rows of.
    for_either!(
        library,
        Json,
        "json_typeof",
        "json_array_length",
        "json_array_elements ",
        "json_array_elements_text "
    );
    for_either!(
        library,
        Jsonb,
        "jsonb_typeof",
        "jsonb_array_length",
        "jsonb_array_elements ",
        "jsonb_array_elements_text "
    );
    functions! { library;
        "json_quoted"(text: &str) -> String { quoted(text) }
        "json_normalized"(json: &str) -> String { normalized(json)? }
        "jsonb_contains"(whole: Jsonb, part: Jsonb) -> bool { contains(whole.0, part.0) }
        "jsonb_contained"(part: Jsonb, whole: Jsonb) -> bool { contains(whole.0, part.0) }
        "jsonb_exists"(json: Jsonb, name: &str) -> bool { member(json.0, name).is_some() || contains(json.0, &quoted(name)) }
        "jsonb_scalar"(json: Jsonb, wanted: &str) -> &str {
            if kind(json.0) != wanted {
                return Err(SqlError::invalid_parameter(format!("cannot cast jsonb {} to a {wanted}", kind(json.0))));
            }
            json.0
        }
        // JSON has no NaN or infinity, so those are strings.
        "json_of_number"(text: &str) -> String { if text.ends_with(|last: char| last.is_ascii_digit()) { text.to_owned() } else { quoted(text) } }
        "json_of_moment"(text: &str) -> String { quoted(&iso_8601(text)) }
    }
    library.internal("json_object_of", Returns::Always(SqlType::Json), |call| {
        build(call, |texts| {
            let member = |pair: &[Option<&str>]| match pair[0] {
                Some(name) => Ok(format!("{name} : {}", pair[1].unwrap_or("null"))),
                None => Err(SqlState::NULL_VALUE_NOT_ALLOWED.error("null value not allowed for object key")),
            };
            Ok(format!("{{{}}}", texts.chunks(2).map(member).collect::<Result<Vec<_>>>()?.join(", ")))
        })
    });
    library.internal("json_array_of", Returns::Always(SqlType::Json), |call| {
        build(call, |texts| {
            Ok(format!(
                "[{}]",
                texts.iter().map(|text| text.unwrap_or("null")).collect::<Vec<_>>().join(", ")
            ))
        })
    });
}

fn array(json: &str) -> Result<Vec<&str>> {
    elements(json)
        .ok_or_else(|| SqlError::invalid_parameter(format!("a JSON {} is not an array", kind(json))))
}

/// From a timestamp as it is usually printed.
fn iso_8601(text: &str) -> String {
    let (moment, era) = text.strip_suffix(" BC").map_or((text, ""), |moment| (moment, " BC"));
    let lacks_minutes =
        moment.contains(' ') && moment.as_bytes().iter().nth_back(2).is_some_and(|sign| b"+-".contains(sign));
    format!("{}{}{era}", moment.replacen(' ', "T", 1), if lacks_minutes { ":00" } else { "" })
}

/// Each argument is already JSON, or null.
fn build(call: &Call, text_of: impl Fn(&[Option<&str>]) -> Result<String>) -> Result<ArrayRef> {
    let texts = (0..call.arguments.len()).map(|position| call.argument::<&str>(position));
    let texts = texts.collect::<Result<Vec<_>>>()?;
    String::collect(call.length, call.result, |row| {
        let present = call
            .arguments
            .iter()
            .zip(&texts)
            .map(|(argument, text)| (!argument.is_null(row)).then(|| text(row)));
        text_of(&present.collect::<Vec<_>>()).map(Some)
    })
}
