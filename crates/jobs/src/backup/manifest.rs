//! The file that makes a directory a backup. It vouches for every other file, and a checksum
//! vouches for it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io::{BufReader, Write};
use std::path::{Component, Path, PathBuf};

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};
use understudy_files::{Location, Target, aside};
use understudy_formats::{Encoded, Format};
use understudy_values::{SqlError, SqlState};

use super::checksum::{CheckedFile, Summary, hexadecimal, open_uncached};
use super::image::Image;
use super::signing::{self, Unsigned};
use super::{At, Result, damaged, old_formats};

pub const NAME: &str = "manifest.json";
/// More objects than any system has made. A restore must use up all the numbers below the backup's.
const MAX_NEXT_ID: u64 = 1 << 44;
pub const REQUESTS_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
struct Sealed {
    format: Format,
    checksum: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signature: Option<String>,
    backup: Value,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    taken_at: String,
    /// That of the [`JobId`](super::JobId) which made it.
    pub(super) command: Option<u64>,
    /// The format of the release that made it, or the oldest that may have. Its SQL meant what that
    /// release took it to mean.
    pub rules: Format,
    pub tables: Vec<SavedTable>,
    #[serde(flatten)]
    image: SavedImage,
}

/// A stored value's format, and its bytes in base 64.
#[derive(Serialize, Deserialize)]
pub struct SavedValue(Format, String);

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedImage {
    next_id: u64,
    /// Each entry's key, its format, and its value in base 64.
    catalog: Vec<(String, Format, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedTable {
    pub schema: String,
    pub name: String,
    /// By their paths within the backup.
    pub files: Vec<(PathBuf, Summary)>,
}

impl SavedValue {
    pub fn of(value: &Encoded) -> SavedValue {
        SavedValue(value.format(), BASE64.encode(value.bytes()))
    }

    pub fn encoded(&self, directory: &Location) -> Result<Encoded> {
        Ok(Encoded::in_format(self.0, BASE64.decode(&self.1).at(directory)?.into()))
    }
}

impl SavedImage {
    pub fn of(image: Image) -> SavedImage {
        let entry = |(key, value)| {
            let SavedValue(format, text) = SavedValue::of(&value);
            (key, format, text)
        };
        SavedImage {
            next_id: image.next_id,
            catalog: image.entries.into_iter().map(entry).collect(),
        }
    }

    pub fn decode(&self, directory: &Location) -> Result<Image> {
        let entry = |(key, format, text)| Ok((key, SavedValue(format, text).encoded(directory)?));
        let entries = self.catalog.iter().cloned().map(entry).collect::<Result<_>>()?;
        Ok(Image { entries, next_id: self.next_id })
    }
}

impl Manifest {
    pub fn new(image: Image, command: u64) -> Manifest {
        Manifest {
            taken_at: humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string(),
            command: Some(command),
            rules: Format::CURRENT,
            tables: Vec::new(),
            image: SavedImage::of(image),
        }
    }

    pub fn image(&self, directory: &Location) -> Result<Image> {
        self.image.decode(directory)
    }

    pub fn read(
        directory: &Location,
        numbered: old_formats::Numbering,
        unsigned: Unsigned,
    ) -> Result<Manifest> {
        let path = directory.join(NAME);
        let (format, mut backup) = match unseal(&path, unsigned) {
            Err(error) if error.state == SqlState::UNDEFINED_FILE => {
                let message = format!("{directory} holds no complete backup: it has no manifest");
                return Err(error.state.error(message));
            }
            opened => opened?,
        };
        old_formats::convert(format, &mut backup, numbered).map_err(|flaw| damaged(&path, flaw))?;
        let manifest: Manifest = parse(&path, backup)?;
        flaw(&manifest.image, &manifest.files())
            .map_or(Ok(manifest), |flaw| Err(damaged(&path, flaw)))
    }

    pub(super) fn files(&self) -> Vec<(PathBuf, Summary)> {
        self.tables.iter().flat_map(|table| table.files.clone()).collect()
    }

    /// Makes sure that every file is there, at its full size.
    pub async fn check_files(&self, directory: &Location) -> Result<()> {
        check_files(directory, self.files()).await
    }
}

/// Its JSON, with the format, a checksum, and a signature if there is a key.
pub fn seal(contents: &impl Serialize) -> Result<Vec<u8>> {
    let mut backup = serde_json::to_value(contents).map_err(SqlError::internal)?;
    let (format, checksum) = (Format::CURRENT, checksum(&mut backup));
    let sealed =
        Sealed { format, signature: signing::signature(format, &checksum)?, checksum, backup };
    serde_json::to_vec_pretty(&sealed).map_err(SqlError::internal)
}

/// Only its owner may read it, because the catalog holds the verifiers of passwords.
pub fn write_checked(path: &Location, bytes: &[u8]) -> Result<()> {
    let mut file = CheckedFile::create(path)?;
    file.write_all(bytes).map_err(Target::explain)?;
    file.finish(0).map(drop)
}

/// Reads what has been [unsealed](unseal) from `path`.
pub fn parse<T: DeserializeOwned>(path: &Location, contents: Value) -> Result<T> {
    serde_json::from_value(contents).map_err(|error| unreadable(path, error))
}

fn unreadable(path: &Location, error: serde_json::Error) -> SqlError {
    damaged(path, format!("is unreadable: {error}"))
}

pub fn unseal(path: &Location, unsigned: Unsigned) -> Result<(Format, Value)> {
    let (file, unreadable) = (path.open()?, |error| unreadable(path, error));
    // It is read only as far as it makes sense, since a damaged file may have any size.
    let Sealed { format, checksum: stated, signature, mut backup } =
        match serde_json::from_reader(BufReader::with_capacity(1 << 20, file)) {
            Err(error) if error.is_io() => return Err(error).at(path),
            parsed => parsed.map_err(unreadable)?,
        };
    let found = match format {
        old_formats::UNNUMBERED => old_formats::unnumbered_checksum(&backup).map_err(unreadable)?,
        _ if format > Format::CURRENT => {
            // The backup is whole, so this is no fault of its path.
            return Err(SqlState::FEATURE_NOT_SUPPORTED.error(format!(
                "cannot use {path}: it has format {format}, and this program reads none after {}",
                Format::CURRENT
            )));
        }
        _ => checksum(&mut backup),
    };
    if found != stated {
        return Err(damaged(path, "does not match its checksum"));
    }
    if unsigned == Unsigned::Refused {
        signing::check(path, format, &found, signature.as_deref())?;
    }
    Ok((format, backup))
}

/// Makes sure that every file is there, at its full size. There may be a million, so their
/// folders are listed, and only a file that no listing shows is asked after. Reading a backup
/// needs no right to list it.
pub async fn check_files(directory: &Location, files: Vec<(PathBuf, Summary)>) -> Result<()> {
    let folders = BTreeSet::from_iter(files.iter().filter_map(|(file, _)| file.parent()));
    let folders = Vec::from_iter(folders.into_iter().map(|folder| within(directory, folder)));
    let list = |folder: Location| match folder.contents() {
        Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => Ok(Vec::new()),
        listed => listed,
    };
    let listings = stream::iter(folders).map(|folder| aside(move || list(folder)));
    let found = listings.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await?.into_iter();
    let sizes = BTreeMap::from_iter(found.map(|file| (file.location.to_string(), file.bytes)));
    let expected = files.iter().map(|(file, summary)| (within(directory, file), summary.bytes));
    let unseen = Vec::from_iter(
        expected.filter(|(path, bytes)| sizes.get(&path.to_string()) != Some(bytes)),
    );
    let check = |(path, bytes): (Location, u64)| match path.size()? {
        None => Err(damaged(&path, "is missing")),
        Some(found) if found != bytes => Err(damaged(&path, "has the wrong size")),
        Some(_) => Ok(()),
    };
    let checks = stream::iter(unseen).map(|file| aside(move || check(file)));
    checks.buffered(REQUESTS_AT_ONCE).try_collect().await
}

/// Reads every file, and compares it with its checksum.
pub async fn flaws_in_files(root: &Location, files: Vec<(PathBuf, Summary)>) -> Vec<SqlError> {
    let check = |(file, expected): (PathBuf, Summary)| {
        let path = within(root, &file);
        aside(move || match open_uncached(&path) {
            Err(error) if error.state == SqlState::UNDEFINED_FILE => {
                Err(damaged(&path, "is missing"))
            }
            opened => expected.check(opened?, &path),
        })
    };
    let outcomes: Vec<_> =
        stream::iter(files).map(check).buffered(REQUESTS_AT_ONCE).collect().await;
    outcomes.into_iter().filter_map(Result::err).collect()
}

/// Anybody can compute a checksum, so it shows only that there has been no accident.
pub fn flaw(image: &SavedImage, files: &[(PathBuf, Summary)]) -> Option<String> {
    let mut listed = HashSet::new();
    for (file, _) in files {
        if !file.components().all(|part| matches!(part, Component::Normal(_))) {
            return Some(format!("lists {file:?}, which is outside the backup"));
        } else if !listed.insert(file) {
            return Some(format!("lists {file:?} twice"));
        }
    }
    (image.next_id > MAX_NEXT_ID).then(|| format!("claims {} objects", image.next_id))
}

/// Where a file of the backup in `directory` is.
pub fn within(directory: &Location, file: &Path) -> Location {
    directory.join(&file.to_string_lossy())
}

/// It covers the JSON as it was written, so a field can be added with `#[serde(default)]`.
fn checksum(backup: &mut Value) -> String {
    backup.sort_all_objects();
    digest(backup.to_string().as_bytes())
}

pub fn digest(bytes: &[u8]) -> String {
    hexadecimal(&Sha256::digest(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaint(files: &[&str], next_id: u64) -> String {
        let folder = tempfile::TempDir::new().unwrap();
        let directory = Location::parse(folder.path().to_str().unwrap()).unwrap();
        let summary = Summary { rows: 0, bytes: 0, sha256: String::new() };
        let files = files.iter().map(|file| (file.into(), summary.clone())).collect();
        let mut manifest = Manifest::new(Image { entries: Vec::new(), next_id }, 0);
        manifest.tables.push(SavedTable { schema: "s".to_owned(), name: "t".to_owned(), files });
        write_checked(&directory.join(NAME), &seal(&manifest).unwrap()).unwrap();
        Manifest::read(&directory, |_, _| None, Unsigned::Refused)
            .err()
            .map(|error| error.to_string())
            .unwrap_or_default()
    }

    #[test]
    fn a_forged_manifest_is_refused_although_its_checksum_is_right() {
        assert_eq!(complaint(&["tables/s.t/a", "tables/s.t/b"], 1 << 33), "");
        for file in ["../a", "tables/../../a", "/a"] {
            assert!(complaint(&[file], 1).contains("outside the backup"), "{file}");
        }
        assert!(complaint(&["tables/s.t/a", "tables//s.t/a"], 1).contains("twice"));
        assert!(complaint(&[], u64::MAX).contains("objects"));
    }
}
