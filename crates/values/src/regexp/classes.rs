//! The named classes of characters and the cases of letters, as the locale `C.UTF-8` has them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};

/// The locale counts the digits of other scripts as letters, and no-break spaces as punctuation.
const ALPHA: &str = r"[\p{Alphabetic}\p{Nd}--0-9]";
const SPACE: &str = r"[\p{White_Space}--\x85\xA0\u2007\u202F]";
const PRINT: &str = r"[\p{Assigned}--\p{Cc}\u2028\u2029]";

static CLASSES: LazyLock<BTreeMap<&str, ClassUnicode>> = LazyLock::new(|| {
    let definitions = [
        ("alnum", format!("[{ALPHA}0-9]")),
        ("alpha", ALPHA.to_owned()),
        ("ascii", r"[\x00-\x7F]".to_owned()),
        ("blank", r"[ \t]".to_owned()),
        ("cntrl", r"\p{Cc}".to_owned()),
        ("digit", "[0-9]".to_owned()),
        ("graph", format!("[{PRINT}--{SPACE}]")),
        ("lower", r"[\p{Lowercase}\u01C5\u01C8\u01CB\u01F2]".to_owned()),
        ("print", PRINT.to_owned()),
        ("punct", format!("[{PRINT}--{SPACE}{ALPHA}0-9]")),
        ("space", SPACE.to_owned()),
        ("upper", r"[\p{Uppercase}\p{Lt}]".to_owned()),
        ("word", format!("[{ALPHA}0-9_]")),
        ("xdigit", "[0-9A-Fa-f]".to_owned()),
    ];
    let class = |definition: &str| match regex_syntax::parse(definition).map(|hir| hir.into_kind())
    {
        Ok(HirKind::Class(Class::Unicode(class))) => class,
        other => panic!("{definition} is not a class: {other:?}"),
    };
    definitions.into_iter().map(|(name, definition)| (name, class(&definition))).collect()
});

pub fn named(name: &str) -> Option<ClassUnicode> {
    CLASSES.get(name).cloned()
}

pub fn range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

/// The range, and the upper and lower case of each of its letters.
pub fn in_any_case(first: char, last: char) -> ClassUnicode {
    /// No later character has a case.
    const LAST_CASED: char = '\u{1E943}';
    let cases = (first..=last.min(LAST_CASED)).flat_map(|letter| {
        let upper = Some(letter.to_uppercase()).filter(|upper| upper.len() == 1);
        upper.into_iter().flatten().chain(letter.to_lowercase().next())
    });
    let others = cases.filter(|case| !(first..=last).contains(case));
    ClassUnicode::new(
        others
            .map(|case| ClassUnicodeRange::new(case, case))
            .chain([ClassUnicodeRange::new(first, last)]),
    )
}
