//! Keeping the machine's other users out of what the program writes.
//!
//! Each mode is given explicitly. A umask for the whole process would also close the files of `COPY
//! .. TO`, which are written for other programs to read.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

/// Creates a directory for its owner alone, unless it exists. Missing parents are ordinary ones.
pub fn create_directory(path: &Path) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// With these, a file that is created is for its owner alone.
pub fn file_options() -> OpenOptions {
    let mut options = File::options();
    options.mode(0o600);
    options
}

/// Lets the group of a new file's folder read it, if the folder has been opened only to that group.
pub fn share_like(file: &File, folder: &Path) -> io::Result<()> {
    let folder = fs::metadata(folder)?;
    if folder.mode() & 0o047 == 0o040 {
        fchown(file, None, Some(folder.gid()))?;
        file.set_permissions(Permissions::from_mode(0o640))?;
    }
    Ok(())
}

/// If everybody may use `path`, leaves it to its owner. One that was opened only to a group, as for
/// a collector of logs, is left as it is.
pub fn close(path: &Path) {
    let Ok(mode) = fs::metadata(path).map(|it| it.permissions().mode()) else { return };
    if mode & 0o007 != 0
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(mode & !0o077))
    {
        tracing::warn!(path = %path.display(), %error, "other users cannot be kept out");
    }
}
