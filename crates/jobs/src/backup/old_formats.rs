//! How the manifests of earlier releases are read.

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use understudy_formats::{Encoded, Format};
use understudy_host::codec;

use super::manifest::digest;

/// What the programs of formats 3, 5 and 8 all wrote as a manifest's format.
pub const UNNUMBERED: Format = Format(1);

/// Finds the format of an entry in such a manifest, from its key and its bytes.
pub type Numbering = fn(&str, Vec<u8>) -> Option<Encoded>;

#[derive(Serialize, Deserialize)]
struct Manifest1 {
    taken_at: String,
    tables: Vec<SavedTable1>,
    next_id: u64,
    catalog: Vec<(String, String)>,
}

#[derive(Serialize, Deserialize)]
struct SavedTable1 {
    schema: String,
    name: String,
    files: Vec<(String, Summary1)>,
}

#[derive(Serialize, Deserialize)]
struct Summary1 {
    rows: u64,
    bytes: u64,
    sha256: String,
}

/// The checksum of such a manifest covers its `postcard` form.
pub fn unnumbered_checksum(backup: &Value) -> serde_json::Result<String> {
    Ok(digest(&codec::encode(&Manifest1::deserialize(backup)?)))
}

/// Brings a manifest's JSON to the current format, or says what is wrong with it.
pub fn convert(format: Format, backup: &mut Value, numbering: Numbering) -> Result<(), String> {
    let mut rules = format;
    if format == UNNUMBERED {
        let Manifest1 { catalog, tables, .. } =
            Manifest1::deserialize(&*backup).map_err(|it| it.to_string())?;
        // Only a table's entry tells the three formats apart.
        rules = Format(if tables.is_empty() { 3 } else { 8 });
        let numbered = |(key, text): (String, String)| {
            let bytes = BASE64.decode(&text).ok();
            let entry = bytes.and_then(|bytes| numbering(&key, bytes));
            let entry = entry.ok_or_else(|| format!("has an unreadable entry {key:?}"))?;
            rules = rules.min(entry.format());
            Ok(json!([key, entry.format(), text]))
        };
        backup["catalog"] = catalog.into_iter().map(numbered).collect::<Result<_, String>>()?;
    }
    let fields = backup.as_object_mut().ok_or("describes no backup")?;
    fields.entry("rules").or_insert(json!(rules));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unnumbered_backup_without_tables_is_taken_for_the_oldest() {
        let table = json!({ "schema": "s", "name": "t", "files": [] });
        for (tables, rules) in [(json!([]), 3), (json!([table]), 8)] {
            let mut backup =
                json!({ "taken_at": "", "tables": tables, "next_id": 1, "catalog": [] });
            convert(UNNUMBERED, &mut backup, |_, _| None).unwrap();
            assert_eq!(backup["rules"], rules);
        }
    }
}
