//! How stored values become bytes, and how the bytes of every earlier release are read.
//!
//! The encoding is `postcard`, which is positional: bytes mean nothing without the [`Format`] in
//! which they were written. So they are never apart from it. A file names its format, and bytes
//! that one layer keeps for another, such as a log's entry or the catalog's, are an [`Encoded`],
//! which keeps its format wherever it is copied or sent.
//!
//! A program writes only [`Format::CURRENT`]. It reads older bytes straight into its present types:
//! each field that has changed names a function in its crate's `old_formats` module, which calls
//! [`changed_in`]. Nothing is rewritten for an upgrade, so there is no conversion to interrupt.
//! Checkpoints, trimming and compaction replace old files in their own time.
//!
//! [`stored_types!`] lists what a crate stores, and tests it against the [`outline`] that was saved
//! for each released format. `CONTRIBUTING.md` has the steps for changing a stored type.

#![warn(missing_docs)]

mod encoded;
mod format;
pub mod outline;
mod sealing;

pub use encoded::Encoded;
pub use format::{Format, being_read, changed_in};
pub use sealing::{seal, seal_as, unseal, unseal_any};

/// Why bytes could not be read. Only a wrong checksum means damage.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are no value of the type.
    #[error("malformed bytes: {0}")]
    Malformed(#[from] postcard::Error),
    /// The bytes only begin with a value of the type.
    #[error("malformed bytes: {0} are left over")]
    LeftOver(usize),
    /// The bytes are not those that were written.
    #[error("the checksum does not match")]
    Checksum,
    /// The bytes are from a later release, or from one that can be left only by a backup.
    #[error(
        "written in format {0}, and this program reads formats {oldest} to {current}",
        oldest = Format::OLDEST,
        current = Format::CURRENT
    )]
    Format(Format),
}

/// A type whose values are written to disk. Implement it with [`stored_types!`].
#[diagnostic::on_unimplemented(
    note = "list `{Self}` under `stored_types!`, in its crate's `old_formats` module"
)]
pub trait Stored: serde::Serialize + serde::de::DeserializeOwned {}

impl Stored for String {}
impl Stored for u64 {}

/// Lists the outermost types that a crate stores, each after a name that never changes. It makes
/// them [`Stored`], and adds the test that they still read every released format.
#[macro_export]
macro_rules! stored_types {
    ($($name:literal => $type:ty),+ $(,)?) => {
        $(impl $crate::Stored for $type {})+

        #[test]
        fn stored_types_read_every_released_format() {
            let roots = [$(($name, $crate::outline::probe::<$type> as $crate::outline::Root)),+];
            $crate::outline::check(env!("CARGO_MANIFEST_DIR"), &roots);
        }
    };
}
