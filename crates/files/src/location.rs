//! The names of files, and the prefixes under which statements may use them.
//!
//! A name is taken literally. Nothing in it is decoded, so `%2e%2e` is six ordinary characters, and
//! `..` is refused. Prefixes are compared by whole components. That settles everything but symbolic
//! links, which are checked as each file is opened.

use std::fmt;

use serde::{Deserialize, Serialize};
use understudy_values::{Result, SqlError, SqlState};

const S3_SCHEME: &str = "s3://";
/// Linux opens no longer path, and a store's keys are shorter still.
const MAX_BYTES: usize = 4096;
/// A missing file is sought in each of its folders in turn, with a copy of the name for each.
const MAX_COMPONENTS: usize = 128;

/// A file, a folder or a pattern.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// `None` on a file system.
    pub(crate) bucket: Option<String>,
    pub(crate) components: Vec<String>,
    /// How many of the components name the folder that it must not lead out of.
    pub(crate) confined_to: usize,
    /// Whether it was written with a slash at its end. In a store, a folder and an object may have
    /// the same name.
    pub(crate) names_folder: bool,
}

/// The setting `file_locations`.
#[derive(Clone, Debug, Default)]
pub struct Locations(Vec<Location>);

impl Location {
    /// An absolute path or an `s3://bucket/key`, for an operator, who may use any.
    pub fn parse(text: &str) -> Result<Location> {
        let invalid = |why: &str| SqlError::invalid_parameter(format!("a file's location {why}"));
        if text.len() > MAX_BYTES || text.matches('/').count() > MAX_COMPONENTS {
            let why = format!("can have at most {MAX_BYTES} bytes and {MAX_COMPONENTS} slashes");
            return Err(invalid(&why));
        }
        let (bucket, path) = match text.strip_prefix(S3_SCHEME) {
            Some(rest) => rest.split_once('/').map_or((Some(rest), ""), |it| (Some(it.0), it.1)),
            None if text.starts_with('/') => (None, text),
            None => return Err(invalid("must be an absolute path, or begin with s3://")),
        };
        // No complaint repeats the text, because somebody may have put a key in it.
        let is_in_name = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if bucket.is_some_and(|name| name.is_empty() || !name.bytes().all(is_in_name)) {
            return Err(invalid("must have nothing but a bucket's name after s3://")
                .with_hint("Nodes take credentials from their environment."));
        }
        let components = path.split('/').filter(|part| !["", "."].contains(part));
        let components: Vec<_> = components.map(str::to_owned).collect();
        // Some stores take a backslash for a slash.
        let is_unsafe = |it: char| it.is_control() || (it == '\\' && bucket.is_some());
        if components.iter().any(|part| part == "..") || path.contains(is_unsafe) {
            return Err(invalid("cannot hold \"..\", a control character or in S3 a backslash"));
        }
        let (bucket, names_folder) = (bucket.map(str::to_owned), text.ends_with('/'));
        Ok(Location { bucket, components, confined_to: 0, names_folder })
    }

    /// What lies at a relative path within this folder.
    pub fn join(&self, path: &str) -> Location {
        let mut joined = Location { names_folder: false, ..self.clone() };
        joined.components.extend(path.split('/').filter(|it| !it.is_empty()).map(str::to_owned));
        joined
    }

    /// The folder that holds it.
    pub fn parent(&self) -> Location {
        self.prefix(self.components.len().saturating_sub(1))
    }

    /// Its last component.
    pub fn name(&self) -> &str {
        self.components.last().map_or("", String::as_str)
    }

    /// Whether it is on a file system, and not in an object store.
    pub fn is_local(&self) -> bool {
        self.bucket.is_none()
    }

    /// Whether its name ends in a slash, and so cannot be a file's.
    pub fn names_folder(&self) -> bool {
        self.names_folder
    }

    pub(crate) fn prefix(&self, length: usize) -> Location {
        let components = self.components[..length].to_vec();
        Location { components, names_folder: false, ..self.clone() }
    }

    pub(crate) fn is_within(&self, folder: &Location) -> bool {
        self.bucket == folder.bucket && self.components.starts_with(&folder.components)
    }

    pub(crate) fn outside(&self) -> SqlError {
        SqlState::INSUFFICIENT_PRIVILEGE
            .error(format!("permission denied for \"{self}\", which is outside file_locations"))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(bucket) = &self.bucket {
            write!(formatter, "{S3_SCHEME}{bucket}")?;
        }
        write!(formatter, "/{}", self.components.join("/"))
    }
}

impl Locations {
    /// Reads a list of prefixes with commas between them.
    pub fn parse(list: &str) -> Result<Locations> {
        let prefixes = list.split(',').map(str::trim).filter(|prefix| !prefix.is_empty());
        prefixes.map(Location::parse).collect::<Result<_>>().map(Locations)
    }

    /// What a statement names, or `42501` unless that is under one of the prefixes.
    pub fn resolve(&self, text: &str) -> Result<Location> {
        let location = Location::parse(text)
            .map_err(|error| SqlError { state: SqlState::INSUFFICIENT_PRIVILEGE, ..error })?;
        let enclosing = self.0.iter().filter(|prefix| location.is_within(prefix));
        // The longest, since the operator may have listed a link that leads out of a shorter one.
        match enclosing.map(|prefix| prefix.components.len()).max() {
            Some(confined_to) => Ok(Location { confined_to, ..location }),
            None => Err(location.outside().with_hint(
                "An operator can add to that setting. psql's \\copy uses the client's own files.",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_must_lie_under_a_prefix_by_whole_components() {
        let allowed = Locations::parse("/data/in/, s3://lake/sales").unwrap();
        for inside in ["/data/in", "//data/./in/x/", "/data/in/%2e%2e/x", "s3://lake/sales/*.csv"] {
            assert!(allowed.resolve(inside).is_ok(), "{inside}");
        }
        for outside in [
            "/data/inner/x",
            "/data/in/../x",
            "/data/*/x",
            "/data/in%2f..",
            "/data/in/x\0",
            "data/in/x",
            "file:///data/in/x",
            "/lake/sales/x",
            "s3://data/in/x",
            "s3://lake2/sales/x",
            "s3://lake/sales2",
            "s3://lake/sales/..\\x",
            "s3://key:secret@lake/sales/x",
        ] {
            let error = allowed.resolve(outside).unwrap_err();
            assert_eq!(error.state, SqlState::INSUFFICIENT_PRIVILEGE, "{outside}");
            assert!(!error.message.contains("secret"));
        }
        assert!(Locations::default().resolve("/data/in/x").is_err());
    }
}
