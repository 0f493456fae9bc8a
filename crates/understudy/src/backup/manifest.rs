//! The file that makes a directory a backup. It vouches for every other file, and a checksum
//! vouches for it.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use understudy_host::codec;
use understudy_sql::Image;

use super::{At, BackupError, Result};

/// Changes with the layout of a backup, and with that of any entry of the catalog.
pub const FORMAT: u32 = 1;
pub const NAME: &str = "manifest.json";
/// Its name until it is whole.
pub const TEMPORARY_NAME: &str = "manifest.json.new";

#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    format: u32,
    checksum: String,
    backup: T,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    taken_at: String,
    pub tables: Vec<SavedTable>,
    next_id: u64,
    /// The values are in base 64.
    catalog: Vec<(String, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedTable {
    pub schema: String,
    pub name: String,
    /// By their paths within the backup.
    pub files: Vec<(PathBuf, Summary)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub sha256: String,
}

impl Manifest {
    pub fn new(image: Image) -> Manifest {
        Manifest {
            taken_at: humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string(),
            tables: Vec::new(),
            next_id: image.next_id,
            catalog: image
                .entries
                .into_iter()
                .map(|(key, value)| (key, BASE64.encode(value)))
                .collect(),
        }
    }

    pub fn image(&self, directory: &Path) -> Result<Image> {
        let entry = |(key, value): &(String, String)| {
            Ok((key.clone(), BASE64.decode(value).at(directory)?.into()))
        };
        Ok(Image {
            entries: self.catalog.iter().map(entry).collect::<Result<_>>()?,
            next_id: self.next_id,
        })
    }

    /// Only its owner may read it, because the catalog holds the verifiers of passwords.
    pub fn write(&self, directory: &Path) -> Result<()> {
        let sealed = Sealed { format: FORMAT, checksum: self.checksum(), backup: self };
        let temporary = directory.join(TEMPORARY_NAME);
        let write = || {
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(&temporary)?;
            file.write_all(&serde_json::to_vec_pretty(&sealed)?)?;
            file.sync_all()?;
            fs::rename(&temporary, directory.join(NAME))?;
            File::open(directory)?.sync_all()
        };
        write().at(&temporary)
    }

    /// Also makes sure that every file is there, at its full size.
    pub fn read(directory: &Path) -> Result<Manifest> {
        let path = directory.join(NAME);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(BackupError::Incomplete(directory.into()))
            }
            read => read.at(&path),
        }?;
        let unreadable = |error| damaged(&path, format!("is unreadable: {error}"));
        let sealed: Sealed<serde_json::Value> =
            serde_json::from_slice(&text).map_err(unreadable)?;
        if sealed.format != FORMAT {
            return Err(BackupError::Format(sealed.format));
        }
        let manifest: Manifest = serde_json::from_value(sealed.backup).map_err(unreadable)?;
        if manifest.checksum() != sealed.checksum {
            return Err(damaged(&path, "does not match its checksum"));
        }
        for (file, summary) in manifest.tables.iter().flat_map(|table| &table.files) {
            let path = directory.join(file);
            match fs::metadata(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return Err(damaged(&path, "is missing"));
                }
                Ok(found) if found.len() != summary.bytes => {
                    return Err(damaged(&path, "has the wrong size"));
                }
                found => found.at(&path)?,
            };
        }
        Ok(manifest)
    }

    fn checksum(&self) -> String {
        hexadecimal(&Sha256::digest(codec::encode(self)))
    }
}

impl Summary {
    pub fn of(path: &Path, rows: u64) -> Result<Summary> {
        let (mut file, mut hasher, mut bytes) = (File::open(path).at(path)?, Sha256::new(), 0);
        let mut buffer = vec![0; 1 << 20];
        while let count @ 1.. = file.read(&mut buffer).at(path)? {
            hasher.update(&buffer[..count]);
            bytes += count as u64;
        }
        Ok(Summary { rows, bytes, sha256: hexadecimal(&hasher.finalize()) })
    }
}

pub fn damaged(path: &Path, flaw: impl Into<String>) -> BackupError {
    BackupError::Damaged { path: path.to_owned(), flaw: flaw.into() }
}

fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
