//! Reading a backup, or every backup of a series, and comparing each file with its checksum.

use std::path::PathBuf;

use understudy_files::{Location, aside};
use understudy_values::SqlError;

use super::manifest::{Manifest, flaws_in_files};
use super::old_formats::Numbering;
use super::series::Series;
use super::{Progress, Result, Summary, Unsigned};

/// What was found of one backup.
#[derive(Default)]
pub struct Verified {
    /// In a series.
    pub number: Option<u64>,
    pub begins_chain: bool,
    pub is_in_doubt: bool,
    pub covers: Option<(i64, i64)>,
    pub amount: Progress,
    pub flaws: Vec<SqlError>,
}

/// Reports each backup as soon as it has been read. It needs no system.
pub async fn verify(
    root: &Location,
    numbered: Numbering,
    mut report: impl FnMut(Verified),
) -> Result<()> {
    let Some(series) = Series::find(root).await? else {
        let path = root.clone();
        let manifest = aside(move || Manifest::read(&path, numbered, Unsigned::Refused)).await?;
        report(verify_files(root, manifest.files()).await);
        return Ok(());
    };
    let mut before = None;
    for &number in &series.numbers {
        let listed = series.clone();
        let verified = match aside(move || listed.read(number)).await {
            Err(flaw) => Verified { flaws: vec![flaw], ..Verified::default() },
            Ok(backup) => {
                let mut found = verify_files(root, backup.files()).await;
                found.flaws.extend(series.check_link(before.as_ref(), &backup).err());
                (found.begins_chain, found.covers) = (backup.begins_chain(), Some(backup.covers));
                found.is_in_doubt = backup.is_in_doubt();
                before = Some(backup);
                found
            }
        };
        report(Verified { number: Some(number), ..verified });
    }
    Ok(())
}

async fn verify_files(root: &Location, files: Vec<(PathBuf, Summary)>) -> Verified {
    let mut amount = Progress::default();
    files.iter().for_each(|(_, summary)| amount.count([summary]));
    Verified { amount, flaws: flaws_in_files(root, files).await, ..Verified::default() }
}
