//! Removing old chains, and what failed attempts have left.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use understudy_files::{Location, aside};
use understudy_values::{Result, SqlState};

use super::{FILES, Series, folder_of};
use crate::backup::Summary;
use crate::backup::manifest::{REQUESTS_AT_ONCE, check_files, flaws_in_files, within};

/// Keeps the last so many chains, and gives how many backups and bytes it removed. It removes no
/// backup unless every file of those chains matches its checksum, and the last is not in doubt. It
/// needs no system. A chain that began after a salvage counts as part of the one before it.
///
/// A backup may be running. That one extends the last chain, and has a folder of a later number.
pub async fn prune(root: &Location, chains: NonZeroUsize) -> Result<(usize, u64)> {
    let path = root.clone();
    let pruning = Arc::new(aside(move || Pruning::plan(&path, chains)).await?);
    check_files(root, pruning.needed.clone()).await?;
    if !pruning.old.is_empty() {
        let flaws = flaws_in_files(root, pruning.needed.clone()).await;
        flaws.into_iter().next().map_or(Ok(()), Err)?;
    }
    let shared = pruning.clone();
    let unneeded =
        aside(move || shared.remove_manifests().and_then(|()| shared.unneeded())).await?;
    let removed = (pruning.old.len(), unneeded.iter().map(|(_, bytes)| bytes).sum());
    let removals = stream::iter(unneeded).map(|(file, _)| aside(move || file.remove()));
    removals.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
    aside(move || pruning.remove_folders()).await?;
    Ok(removed)
}

struct Pruning {
    series: Series,
    latest: u64,
    /// The numbers of the backups that are to go.
    old: Vec<u64>,
    /// The files of the others.
    needed: Vec<(PathBuf, Summary)>,
}

impl Pruning {
    fn plan(root: &Location, chains: NonZeroUsize) -> Result<Pruning> {
        let series = Series::list(root)?;
        let Some(&latest) = series.numbers.last() else {
            let message = format!("{root} holds no incremental backup");
            return Err(SqlState::UNDEFINED_FILE.error(message));
        };
        let (mut old, mut needed) = (series.numbers.clone(), Vec::new());
        let mut left = chains.get();
        while let Some(&last) = old.last().filter(|_| left > 0) {
            let chain = series.chain_of(series.read(last)?)?;
            left -= usize::from(!chain[0].follows_loss);
            old.retain(|&number| number < chain[0].number);
            needed.extend(chain.iter().flat_map(|backup| backup.files()));
        }
        if !old.is_empty() && series.read(latest)?.is_in_doubt() {
            return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                .error(format!("every backup in {root} is from an earlier release, and in doubt"))
                .with_hint("Add a backup first, which begins a new chain."));
        }
        Ok(Pruning { series, latest, old, needed })
    }

    /// Newest first and before any file, so that an interruption leaves only whole backups.
    fn remove_manifests(&self) -> Result<()> {
        let mut manifests = self.old.iter().rev().map(|&number| self.series.manifest_of(number));
        manifests.try_for_each(|it| it.remove().and_then(|()| it.parent().sync_folder()))
    }

    /// With their sizes.
    fn unneeded(&self) -> Result<Vec<(Location, u64)>> {
        let root = &self.series.root;
        let kept = self.needed.iter().map(|(file, _)| within(root, file).to_string());
        let (kept, mut found) = (BTreeSet::from_iter(kept), root.join(FILES).contents()?);
        found.retain(|file| {
            let folder = file.location.parent();
            let has_ended =
                |number| number <= self.latest && folder == root.join(&folder_of(number));
            folder.name().parse().is_ok_and(has_ended) && !kept.contains(&file.location.to_string())
        });
        Ok(found.into_iter().map(|file| (file.location, file.bytes)).collect())
    }

    fn remove_folders(&self) -> Result<()> {
        self.old.iter().try_for_each(|&number| self.series.root.join(&folder_of(number)).remove())
    }
}
