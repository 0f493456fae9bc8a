//! For tests: outlines of stored types, by which a change without a conversion is caught.
//!
//! An *outline* lists what the decoders ask for, in order, through every field and variant. Those
//! of each released format are saved in `tests/formats`. Today's types, told that they are reading
//! that format, must ask for just the same, though an enum may have gained variants at its end.
//!
//! It cannot see inside a string of bytes, or that a number has changed its meaning. The saved
//! bytes and the saved systems are for that.

mod probe;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fmt, fs};

pub use probe::{Found, probe};

use crate::Format;

/// The [`probe`] of an outermost type.
pub type Root = fn(&[usize]) -> Found;

/// Names a format whose outlines are to be saved, unless they have been.
const RELEASE: &str = "UNDERSTUDY_RELEASE_FORMAT";
/// The name, and the kind, of the definition that lists the outermost types.
const ROOTS: &str = "stored";

#[derive(Default)]
struct Outline(BTreeMap<String, Definition>);

#[derive(Default)]
struct Definition {
    kind: String,
    /// The words of each line: a member's name, and then what it holds.
    members: Vec<Vec<String>>,
}

/// Panics unless the types of the crate in `crate_folder` read every released format.
pub fn check(crate_folder: &str, roots: &[(&str, Root)]) {
    let folder = Path::new(crate_folder);
    let name = folder.file_name().expect("a crate has a folder").display();
    for format in (Format::OLDEST.0..=Format::CURRENT.0).map(Format) {
        let path = folder.join(format!("../../tests/formats/{format}/{name}.outline"));
        let present = Outline::of(format, roots);
        let is_current = format == Format::CURRENT;
        match fs::read_to_string(&path) {
            Ok(saved) => {
                let differences = Outline::parse(&saved).differences(&present, !is_current);
                assert!(
                    differences.is_empty(),
                    "format {format} is released, and would be misread or changed:\n{}\n\
                     See \"Changing what is stored\" in CONTRIBUTING.md.",
                    differences.join("\n")
                );
            }
            Err(_) if std::env::var(RELEASE).is_ok_and(|it| it == format.to_string()) => {
                fs::create_dir_all(path.with_file_name("")).expect("the tree can be written");
                fs::write(path, present.to_string()).expect("the tree can be written");
            }
            Err(error) => assert!(is_current, "cannot read {}: {error}", path.display()),
        }
    }
}

struct Tracer {
    outline: Outline,
    /// The name in the outline of each type that has been met, by its identity.
    names: BTreeMap<&'static str, String>,
}

impl Tracer {
    fn words(&mut self, root: Root, path: &[usize]) -> Vec<String> {
        let inner = |position| [path, &[position]].concat();
        match root(path) {
            Found::Plain(name) => name.split_whitespace().map(str::to_owned).collect(),
            Found::Tuple(length) => {
                (0..length).flat_map(|at| self.words(root, &inner(at))).collect()
            }
            Found::Container(name, length) => {
                let contents = (0..length).flat_map(|at| self.words(root, &inner(at)));
                [format!("{name}<")].into_iter().chain(contents).chain([">".to_owned()]).collect()
            }
            Found::Fields(fields) => self.members(root, path, "struct", fields).concat(),
            Found::Named { kind, name, identity, members } => {
                if let Some(known) = self.names.get(identity) {
                    return vec![known.clone()];
                }
                let mut names = (2..).map(|number| format!("{name}#{number}"));
                let mut name = name.to_owned();
                while self.outline.0.contains_key(&name) {
                    name = names.next().expect("the numbers do not end");
                }
                self.names.insert(identity, name.clone());
                self.outline.0.insert(name.clone(), Definition::default());
                let members = self.members(root, path, kind, members);
                self.outline.0.insert(name.clone(), Definition { kind: kind.to_owned(), members });
                vec![name]
            }
            failure => panic!("cannot outline the stored type at {path:?}: {failure}"),
        }
    }

    /// A field that takes no bytes is left out.
    fn members(
        &mut self,
        root: Root,
        path: &[usize],
        kind: &str,
        labels: &[&str],
    ) -> Vec<Vec<String>> {
        let lines = labels.iter().enumerate().map(|(position, label)| {
            [vec![format!("{label}:")], self.words(root, &[path, &[position]].concat())].concat()
        });
        lines.filter(|words| kind == "enum" || words.len() > 1).collect()
    }
}

impl Outline {
    fn of(format: Format, roots: &[(&str, Root)]) -> Outline {
        let mut tracer = Tracer { outline: Outline::default(), names: BTreeMap::new() };
        let line = |&(name, root): &(&str, Root)| {
            [vec![format!("{name}:")], format.reading(|| tracer.words(root, &[]))].concat()
        };
        let members = roots.iter().map(line).collect();
        tracer.outline.0.insert(ROOTS.to_owned(), Definition { kind: "enum".to_owned(), members });
        tracer.outline
    }

    fn parse(text: &str) -> Outline {
        let definition = |paragraph: &str| {
            let (heading, lines) = paragraph.split_once('\n').unwrap_or((paragraph, ""));
            let (kind, name) = heading.split_once(' ').expect("a heading has two words");
            let words = |line: &str| line.split_whitespace().map(str::to_owned).collect();
            let members = lines.lines().map(words).collect();
            (name.to_owned(), Definition { kind: kind.to_owned(), members })
        };
        Outline(text.trim_end().split("\n\n").map(definition).collect())
    }

    /// Where `present` would misread what this describes. Types are matched by their places, and
    /// not by their names.
    fn differences(&self, present: &Outline, may_grow: bool) -> Vec<String> {
        let (mut differences, mut seen) = (Vec::new(), BTreeSet::new());
        let mut pairs = vec![(ROOTS, ROOTS)];
        while let Some(names) = pairs.pop() {
            if !seen.insert(names) {
                continue;
            }
            let (old, new) = (&self.0[names.0], &present.0[names.1]);
            let count = match may_grow && old.kind == "enum" {
                true => old.members.len(),
                false => old.members.len().max(new.members.len()),
            };
            for position in 0..count {
                let [then, now] =
                    [old, new].map(|it| it.members.get(position).map_or(&[][..], Vec::as_slice));
                let words = then.iter().zip(now).map(|(then, now)| (then.as_str(), now.as_str()));
                let (named, plain): (Vec<_>, Vec<_>) = words.partition(|(then, now)| {
                    self.0
                        .get(*then)
                        .zip(present.0.get(*now))
                        .is_some_and(|it| it.0.kind == it.1.kind)
                });
                if then.len() != now.len() || plain.iter().any(|(then, now)| then != now) {
                    let (name, then, now) = (names.1, then.join(" "), now.join(" "));
                    differences.push(format!("  {name} had `{then}` where it has `{now}`"));
                    break;
                }
                pairs.extend(named);
            }
        }
        differences
    }
}

impl fmt::Display for Outline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let paragraph = |(name, Definition { kind, members }): (&String, &Definition)| {
            let lines = members.iter().map(|words| format!("  {}\n", words.join(" ")));
            format!("{kind} {name}\n{}", lines.collect::<String>())
        };
        formatter.write_str(&Vec::from_iter(self.0.iter().map(paragraph)).join("\n"))
    }
}

#[cfg(test)]
#[expect(dead_code, reason = "the types are only outlined")]
mod tests {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer};

    use super::*;
    use crate::changed_in;

    #[derive(Deserialize)]
    enum Entry<Row> {
        Noop,
        Write { rows: BTreeMap<u8, Row>, next: Option<Box<Entry<Row>>> },
    }

    #[derive(Deserialize)]
    struct Sale {
        price: u32,
        count: u32,
    }

    fn differences<Old: DeserializeOwned, New: DeserializeOwned>(may_grow: bool) -> String {
        let saved = Outline::of(Format(8), &[("entry", probe::<Entry<Old>>)]).to_string();
        let present = Outline::of(Format(8), &[("entry", probe::<Entry<New>>)]);
        Outline::parse(&saved).differences(&present, may_grow).concat().trim().to_owned()
    }

    #[test]
    fn a_new_field_needs_a_conversion() {
        #[derive(Deserialize)]
        struct Forgotten {
            price: u32,
            count: u32,
            till: u8,
        }
        #[derive(Deserialize)]
        struct Converted {
            price: u32,
            #[serde(deserialize_with = "till")]
            till: u8,
            count: u32,
        }
        fn till<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
            changed_in(Format(9), from, |()| 0)
        }
        assert_eq!(
            differences::<Sale, Forgotten>(true),
            "Forgotten had `` where it has `till: u8`"
        );
        assert_eq!(differences::<Sale, Converted>(true), "");
    }

    #[test]
    fn fields_keep_their_order_and_their_types() {
        #[derive(Deserialize)]
        struct Swapped {
            count: u32,
            price: u32,
        }
        assert!(
            differences::<Sale, Swapped>(true).contains("`price: u32` where it has `count: u32`")
        );
        assert_ne!(differences::<(u8, u32), (u8, i32)>(true), "");
    }

    #[test]
    fn an_enum_grows_only_at_its_end_and_only_in_a_new_format() {
        #[derive(Deserialize)]
        enum Old {
            Cash,
        }
        #[derive(Deserialize)]
        enum Last {
            Cash,
            Card,
        }
        #[derive(Deserialize)]
        enum First {
            Card,
            Cash,
        }
        assert_eq!(differences::<Old, Last>(true), "");
        assert_ne!(differences::<Old, Last>(false), "");
        assert_ne!(differences::<Old, First>(true), "");
        assert_ne!(differences::<Last, Old>(true), "");
    }
}
