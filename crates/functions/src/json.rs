//! Looking into `json` and `jsonb` values, and building them.

use std::borrow::Cow;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use understudy_values::json::{
    as_text, at_path, contains, element, elements, kind, member, members_named, normalized, pairs,
    quoted, text_within,
};
use understudy_values::json_edits::{
    Edit, edited, joined, pretty, sort_key, without, without_nulls,
};
use understudy_values::{Result, SqlError, SqlType};

use super::arrays::Texts;
use super::{Call, Input, Library, Output, Returns};

macro_rules! held_as_text {
    ($($name:ident)*) => {$(
        struct $name<T>(T);

        impl<'a> Input<'a> for $name<&'a str> {
            const TYPE: SqlType = SqlType::$name;
            fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
                Ok(move |index| $name(array.as_string_view().value(index)))
            }
        }

        impl<T: Output> Output for $name<T> {
            const TYPE: SqlType = SqlType::$name;

            fn collect(
                length: usize,
                data_type: &DataType,
                mut compute: impl FnMut(usize) -> Result<Option<Self>>,
            ) -> Result<ArrayRef> {
                T::collect(length, data_type, |row| Ok(compute(row)?.map(|json| json.0)))
            }
        }
    )*};
}

held_as_text!(Json Jsonb);

/// A scalar of `jsonb` is its own only element.
fn element_of<'j, T: Input<'j>>(json: &'j str, index: i32) -> Option<&'j str> {
    let is_own =
        T::TYPE == SqlType::Jsonb && matches!(index, -1 | 0) && !json.starts_with(['[', '{']);
    if is_own { Some(json) } else { element(json, index) }
}

fn member_of<'j, T: Input<'j>>(json: &'j str, name: &str) -> Option<&'j str> {
    if T::TYPE == SqlType::Jsonb { members_named(json, name).next() } else { member(json, name) }
}

macro_rules! for_either {
    ($library:ident, $type:ident, $typeof:literal, $length:literal, $elements:literal,
        $texts:literal) => {
        functions! { $library;
            "json_part"(json: $type<&str>, name: &str) -> $type<&str> {
                member_of::<$type<&str>>(json.0, name).map($type)
            }
            "json_part"(json: $type<&str>, index: i32) -> $type<&str> {
                element_of::<$type<&str>>(json.0, index).map($type)
            }
            "json_part_text"(json: $type<&str>, name: &str) -> Cow<str> {
                member_of::<$type<&str>>(json.0, name).and_then(text_within)
            }
            "json_part_text"(json: $type<&str>, index: i32) -> Cow<str> {
                element_of::<$type<&str>>(json.0, index).and_then(text_within)
            }
            "json_path"(json: $type<&str>, path: Texts) -> $type<&str> {
                at_path(json.0, &path.0).map($type)
            }
            "json_path_text"(json: $type<&str>, path: Texts) -> Cow<str> {
                at_path(json.0, &path.0).and_then(text_within)
            }
            $typeof(json: $type<&str>) -> &str { kind(json.0) }
            $length(json: $type<&str>) -> i32 { array(json.0)?.len() as i32 }
            $elements(json: $type<&str>) -> Texts<&str> {
                Texts(array(json.0)?.into_iter().map(Some).collect())
            }
            $texts(json: $type<&str>) -> Texts<Cow<str>> {
                Texts(array(json.0)?.into_iter().map(text_within).collect())
            }
            "json_as_object "(json: $type<&str>) -> $type<&str> { object(json.0).map(|_| json)? }
            "json_names "(json: $type<&str>) -> Texts {
                Texts(object(json.0)?.into_iter().map(|(name, _)| Some(name)).collect())
            }
            "json_values "(json: $type<&str>) -> Texts {
                Texts::of(object(json.0)?.into_iter().map(|(_, value)| value))?
            }
            "json_values_text "(json: $type<&str>) -> Texts {
                Texts(object(json.0)?.into_iter().map(|(_, value)| as_text(value)).collect())
            }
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
        "jsonb_contains"(whole: Jsonb<&str>, part: Jsonb<&str>) -> bool {
            contains(whole.0, part.0)
        }
        "jsonb_contained"(part: Jsonb<&str>, whole: Jsonb<&str>) -> bool {
            contains(whole.0, part.0)
        }
        "jsonb_exists"(json: Jsonb<&str>, name: &str) -> bool { has_name(json.0, name) }
        "jsonb_exists_any"(json: Jsonb<&str>, names: Texts) -> bool {
            names.0.iter().flatten().any(|name| has_name(json.0, name))
        }
        "jsonb_exists_all"(json: Jsonb<&str>, names: Texts) -> bool {
            names.0.iter().flatten().all(|name| has_name(json.0, name))
        }
        "key"(json: Jsonb<&str>) -> Vec<u8> { sort_key(json.0)? }
        "jsonb_concat"(left: Jsonb<&str>, right: Jsonb<&str>) -> Jsonb<String> {
            Jsonb(joined(left.0, right.0))
        }
        "jsonb_delete"(json: Jsonb<&str>, name: &str) -> Jsonb<String> {
            Jsonb(without(json.0, |other| other == name)?)
        }
        "jsonb_delete"(json: Jsonb<&str>, index: i32) -> Jsonb<String> {
            array(json.0)?;
            Jsonb(edited(json.0, &[Some(index.to_string())], Edit::Remove)?)
        }
        "jsonb_delete_all"(json: Jsonb<&str>, names: Texts) -> Jsonb<String> {
            let names =
                std::collections::HashSet::<String>::from_iter(names.0.into_iter().flatten());
            Jsonb(without(json.0, |other| names.contains(other))?)
        }
        "jsonb_delete_path"(json: Jsonb<&str>, path: Texts) -> Jsonb<String> {
            Jsonb(edited(json.0, &path.0, Edit::Remove)?)
        }
        "jsonb_set"(json: Jsonb<&str>, path: Texts, new: Jsonb<&str>) -> Jsonb<String> {
            Jsonb(edited(json.0, &path.0, Edit::Put(new.0))?)
        }
        "jsonb_set"(json: Jsonb<&str>, path: Texts, new: Jsonb<&str>, may_add: bool)
            -> Jsonb<String> {
            Jsonb(edited(json.0, &path.0,
                if may_add { Edit::Put(new.0) } else { Edit::Replace(new.0) })?)
        }
        "jsonb_strip_nulls"(json: Jsonb<&str>) -> Jsonb<String> { Jsonb(without_nulls(json.0)) }
        "jsonb_pretty"(json: Jsonb<&str>) -> String { pretty(json.0, 0) }
        "json_of_array"(texts: Texts, element: &str) -> String {
            let json = |text: &Option<String>| match (text.as_deref(), element) {
                (None, _) => "null".to_owned(),
                (Some(text), "json" | "jsonb") => text.to_owned(),
                (Some(text), "bool") => text.starts_with('t').to_string(),
                (Some(text), "number") => number(text),
                (Some(text), "timestamp" | "timestamptz") => quoted(&iso_8601(text)),
                (Some(text), _) => quoted(text),
            };
            format!("[{}]", Vec::from_iter(texts.0.iter().map(json)).join(","))
        }
        "jsonb_scalar"(json: Jsonb<&str>, wanted: &str) -> &str {
            if kind(json.0) != wanted {
                return Err(SqlError::invalid_parameter(format!("cannot cast jsonb {} to a \
                    {wanted}", kind(json.0))));
            }
            json.0
        }
        "json_of_number"(text: &str) -> String { number(text) }
        "json_of_moment"(text: &str) -> String { quoted(&iso_8601(text)) }
    }
    library.internal("json_object_of", Returns::Always(SqlType::Json), |call| {
        build(call, |texts| Ok(format!("{{{}}}", members(texts, " : ", ", ")?)))
    });
    library.internal("json_of_record", Returns::Always(SqlType::Json), |call| {
        build(call, |texts| Ok(format!("{{{}}}", members(texts, ":", ",")?)))
    });
    library.internal("json_member", Returns::Always(SqlType::Text), |call| {
        build(call, |texts| members(texts, " : ", ""))
    });
    library.internal("text_of_record", Returns::Always(SqlType::Text), |call| {
        let field = |text: &Option<&str>| match *text {
            Some(text)
                if text.is_empty()
                    || text
                        .contains(|c: char| c.is_ascii_whitespace() || "\"\\(),".contains(c)) =>
            {
                format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\""))
            }
            plain => plain.unwrap_or("").to_owned(),
        };
        build(call, |texts| Ok(format!("({})", Vec::from_iter(texts.iter().map(field)).join(","))))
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

/// From names and values in turn.
fn members(texts: &[Option<&str>], colon: &str, comma: &str) -> Result<String> {
    let member = |pair: &[Option<&str>]| match pair[0] {
        Some(name) => Ok(format!("{name}{colon}{}", pair[1].unwrap_or("null"))),
        None => Err(SqlError::invalid_parameter("null value not allowed for object key")),
    };
    Ok(texts.chunks(2).map(member).collect::<Result<Vec<_>>>()?.join(comma))
}

/// JSON has no NaN or infinity, so those are strings.
fn number(text: &str) -> String {
    if text.ends_with(|last: char| last.is_ascii_digit()) { text.to_owned() } else { quoted(text) }
}

fn has_name(json: &str, name: &str) -> bool {
    member(json, name).is_some() || contains(json, &quoted(name))
}

fn object(json: &str) -> Result<Vec<(String, &str)>> {
    pairs(json).ok_or_else(|| {
        SqlError::invalid_parameter(format!("a JSON {} is not an object", kind(json)))
    })
}

fn array(json: &str) -> Result<Vec<&str>> {
    elements(json).ok_or_else(|| {
        SqlError::invalid_parameter(format!("a JSON {} is not an array", kind(json)))
    })
}

/// From a timestamp as it is usually printed.
fn iso_8601(text: &str) -> String {
    let (moment, era) = text.strip_suffix(" BC").map_or((text, ""), |moment| (moment, " BC"));
    let lacks_minutes = moment.contains(' ')
        && moment.as_bytes().iter().nth_back(2).is_some_and(|sign| b"+-".contains(sign));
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
        let present = Vec::from_iter(present);
        // Many arguments may share one long text.
        super::text::bounded(present.iter().flatten().map(|text| text.len()).sum())?;
        text_of(&present).map(Some)
    })
}
