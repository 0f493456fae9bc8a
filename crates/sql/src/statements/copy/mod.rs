//! `COPY`, from and to the client or [`files`].
//!
//! A client's stream is cut into blocks of whole rows, each block is decoded into columns on a
//! thread of its own, and one task hands the batches, in order, to a bulk writer. Only the cutting
//! is serial, and it looks at nothing but line ends and quotes.
//!
//! A stream that ends after a few hundred rows is instead inserted by key, as a `VALUES` list is.

mod decoder;
mod files;
mod inward;
mod outward;

pub use files::{export, load, serve_loads};
pub use inward::CopyIn;
pub use outward::CopyOut;
