//! The names that earlier releases gave the files of the log.

use understudy_formats::Format;

/// The format of a file whose name does not end in one.
pub const UNNUMBERED_LOG: Format = Format(8);
