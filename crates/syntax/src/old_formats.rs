//! How earlier formats of the syntax that the catalog stores are read. The catalog's own
//! `old_formats` lists the outermost types, and tests these with them.

use serde::Deserializer;
use understudy_formats::{Format, changed_in};

pub fn keeps_names<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    changed_in(Format(10), from, |()| false)
}
