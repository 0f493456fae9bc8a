//! Signatures of manifests and receipts, which have the SHA-256 of every other file.
//!
//! The keys are the lines of a file among the credentials. The first signs, and any may have
//! signed. Without that file nothing is signed, and no signature is checked.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::OnceLock;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use understudy_files::Location;
use understudy_formats::Format;
use understudy_values::{Result, SqlState};

/// Anybody who can read a backup can try to guess its key.
const MIN_KEY_BYTES: usize = 32;

/// It is not damage: the backup is whole, for whoever is given its key.
pub const UNTRUSTED: SqlState = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;

static KEY_FILE: OnceLock<PathBuf> = OnceLock::new();

/// What becomes of a backup that none of the keys has signed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Unsigned {
    Refused,
    Accepted,
}

/// For the whole process, which belongs to one system. The file is read at each use.
pub fn sign_with_keys_in(file: PathBuf) {
    _ = KEY_FILE.set(file);
}

/// One for each key, having been given what is signed.
fn signers(format: Format, checksum: &str) -> Result<Vec<Hmac<Sha256>>> {
    let Some(file) = KEY_FILE.get() else { return Ok(Vec::new()) };
    let unusable = |why| SqlState::IO_ERROR.error(format!("cannot use {}: {why}", file.display()));
    let text = match std::fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        read => read.map_err(|error| unusable(error.to_string()))?,
    };
    let keys = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
    if keys.is_empty() || keys.iter().any(|key| key.len() < MIN_KEY_BYTES) {
        return Err(unusable(format!("each line must be a key of {MIN_KEY_BYTES} bytes or more")));
    }
    let signer = |key: &str| Hmac::new_from_slice(key.as_bytes()).expect("any length will do");
    let message = format!("Understudy backup {format} {checksum}");
    Ok(keys.into_iter().map(|key| Mac::chain_update(signer(key), &message)).collect())
}

pub fn signature(format: Format, checksum: &str) -> Result<Option<String>> {
    let first = signers(format, checksum)?.into_iter().next();
    Ok(first.map(|signer| BASE64.encode(signer.finalize().into_bytes())))
}

pub fn check(
    path: &Location,
    format: Format,
    checksum: &str,
    signature: Option<&str>,
) -> Result<()> {
    let (signers, tag) =
        (signers(format, checksum)?, signature.and_then(|it| BASE64.decode(it).ok()));
    let has_made =
        |signer: Hmac<Sha256>| tag.as_ref().is_some_and(|it| signer.verify_slice(it).is_ok());
    if signers.is_empty() || signers.into_iter().any(has_made) {
        return Ok(());
    }
    let flaw =
        if signature.is_some() { "is not signed by a key in backup.key" } else { "is not signed" };
    Err(UNTRUSTED.error(format!("the backup cannot be trusted: {path} {flaw}")).with_hint(
        "Add the key that signed it. If nobody else can have written to it, restore it with \
         --accept-unsigned.",
    ))
}
