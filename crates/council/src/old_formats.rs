//! What the council keeps on disk, and how its earlier formats are read.
//!
//! A member's file holds its snapshot and the commands since then. After an upgrade the members
//! replay old commands from different snapshots, so what a released command does must never change.
//! The catalog's values keep their own formats, and are read by the SQL layer.

use crate::member::image::{Frame, Image, Record};
use crate::state::{Mark, State};

understudy_formats::stored_types! {
    "frame" => Frame,
    "image" => Image,
    "record" => Record,
    "state" => State,
    "mark" => Mark,
}
