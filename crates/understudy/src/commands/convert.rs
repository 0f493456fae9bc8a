//! `understudy convert`: a segment that a salvage has set aside, as a Parquet file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use understudy_jobs::backup::for_other_programs;
use understudy_storage::write_as_parquet;

use crate::error::{Context, Error, Result};

/// One damaged file does not keep the others from being converted.
pub fn run(files: &[PathBuf], folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).doing(format!("create {}", folder.display()))?;
    let mut failures = 0;
    for file in files {
        let to = folder.join(file.with_extension("parquet").file_name().unwrap_or_default());
        match convert(file, &to) {
            Ok(rows) => println!("{}: {rows} rows", to.display()),
            Err(error) => {
                eprintln!("cannot convert {} to {}: {error}", file.display(), to.display());
                failures += 1;
            }
        }
    }
    if failures == 0 { Ok(()) } else { Err(Error::NotConverted(failures)) }
}

fn convert(from: &Path, to: &Path) -> io::Result<u32> {
    let segment = fs::read(from)?.into();
    // Privileges would mean little if any user of the machine could read the rows.
    let parquet = File::options().write(true).create_new(true).mode(0o600).open(to)?;
    write_as_parquet(&segment, &parquet, for_other_programs)
        .map_err(|error| io::Error::other(error.to_string()))
        .and_then(|rows| parquet.sync_all().map(|()| rows))
        .inspect_err(|_| _ = fs::remove_file(to))
}
