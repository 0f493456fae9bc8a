//! `understudy convert`: the rows that a salvage has given up, as Parquet files.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use understudy_fallback::Remains;
use understudy_jobs::backup::for_other_programs;
use understudy_rows::TableId;
use understudy_storage::write_as_parquet;
use understudy_transaction::SliceState;

use crate::error::{Context, Error, Result};

/// One damaged file does not keep the others from being converted.
pub fn run(files: &[PathBuf], folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).doing(format!("create {}", folder.display()))?;
    let mut failures = 0;
    for file in files {
        let to = folder.join(name_of(file)).with_extension("parquet");
        let mut made = Vec::new();
        match convert(file, &to, &mut made) {
            Ok(counts) => (made.iter().zip(counts))
                .for_each(|(path, rows)| println!("{}: {rows} rows", path.display())),
            Err(error) => {
                made.iter().for_each(|path| _ = fs::remove_file(path));
                eprintln!("cannot convert {} to {}: {error}", file.display(), to.display());
                failures += 1;
            }
        }
    }
    if failures == 0 { Ok(()) } else { Err(Error::NotConverted(failures)) }
}

/// A segment is named as if it had been set aside, since two slices' may have the same name.
fn name_of(file: &Path) -> String {
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    match file.parent().map(name).filter(|it| it.starts_with("slice-")) {
        Some(slice) => format!("{slice}.{}", name(file)),
        None => name(file),
    }
}

/// Gives the rows of each file that it has `made`. Any but a segment becomes one for each table.
fn convert(from: &Path, to: &Path, made: &mut Vec<PathBuf>) -> io::Result<Vec<usize>> {
    let contents = fs::read(from)?.into();
    let mut create = |path: PathBuf| {
        // Privileges would mean little if any user of the machine could read the rows.
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        made.push(path);
        Ok(file)
    };
    let name = from.file_name().unwrap_or_default().to_string_lossy();
    let counts = if let Some(remains) = Remains::of(&name, &contents).map_err(io::Error::other)? {
        let versions = SliceState::versions_in(&remains).map_err(io::Error::other)?;
        let create = |table: TableId| create(to.with_extension(format!("{}.parquet", table.0)));
        versions.write_as_parquet(create, for_other_programs)
    } else {
        write_as_parquet(&contents, create(to.to_owned())?, for_other_programs)
            .map(|rows| vec![rows as usize])
    };
    let counts = counts.map_err(|error| io::Error::other(error.to_string()))?;
    made.iter().try_for_each(|path| File::open(path)?.sync_all()).map(|()| counts)
}
