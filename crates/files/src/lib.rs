//! Users' files: where they may lie, how they are reached, and what formats they have.
//!
//! A [`Location`] is a path on a file system that every machine sees, or a key in an S3-compatible
//! store. A statement gets one only from [`Locations`], the prefixes that the operator allows, and
//! it stays confined to its prefix on whichever node it is used. A location holds no credential:
//! each node takes those from its own environment, so they are in no statement, plan or message.
//!
//! Everything that touches a file blocks, and belongs on a thread from [`aside`]. What a
//! file says of itself is not believed, so it is decoded on one from [`aside_with_budget`].
//!
//! | module | what it does |
//! | --- | --- |
//! | `export` | writes a stream of batches as files |
//! | [`text`], [`columnar`] | the formats: those of PostgreSQL's `COPY`, and Parquet |
//! | `batches` | cuts batches that would grow when they are written |
//! | `store` | lists, reads and writes bytes, locally or through `object_store` |
//! | `location`, [`progress`] | names files, and tells a gateway how far its workers have got |

mod batches;
pub mod columnar;
mod export;
mod location;
pub mod progress;
mod store;
pub mod text;
mod thread;

pub use batches::{cut_by_size, rows_that_fit, written_bytes};
pub use export::{Compression, Export, FileFormat, WrittenFile};
pub use location::{Location, Locations};
pub use store::{Parts, Permission, Readers, Source, StoredFile, Target};
pub use thread::{aside, aside_with_budget};

/// A column's name in a form that is the same however it is capitalized, in any alphabet. Only the
/// upper case makes one of `σ` and `ς`, or of `ß` and `ss`.
fn fold_case(name: &str) -> String {
    name.to_lowercase().to_uppercase()
}
