use std::fs;
use std::os::unix::fs::symlink;

use tempfile::TempDir;
use understudy_values::{Result, SqlState};

use super::{Parts, Readers};
use crate::{Location, Locations};

/// A folder `in` that is allowed, and a folder `out` beside it.
struct Folders(TempDir);

impl Folders {
    fn with(files: &[&str]) -> Folders {
        let folders = Folders(TempDir::new().unwrap());
        for path in files.iter().map(|file| folders.0.path().join(file)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "1\n").unwrap();
        }
        folders
    }

    fn link(&self, from: &str, to: &str) {
        symlink(self.0.path().join(to), self.0.path().join(from)).unwrap();
    }

    fn at(&self, path: &str) -> Location {
        let root = self.0.path().join("in");
        let allowed = Locations::parse(root.to_str().unwrap()).unwrap();
        allowed.resolve(root.join(path).to_str().unwrap()).unwrap()
    }

    fn names(&self, path: &str) -> Vec<String> {
        names_at(self.at(path), "")
    }
}

/// The files that are loaded into a table with this column.
fn names_at(location: Location, column: &str) -> Vec<String> {
    let files = location.files(|name| name == column, false).unwrap();
    files.iter().map(|it| it.location.name().to_owned()).collect()
}

/// A new bucket with these objects, and a way to name what is in it.
fn bucket(name: &'static str, keys: &[&str]) -> impl Fn(&str) -> Location + use<> {
    super::s3::bucket_in_memory(name);
    let at = move |key: &str| Location::parse(&format!("s3://{name}/{key}")).unwrap();
    keys.iter().for_each(|key| at(key).claim(b"1\n").unwrap());
    at
}

fn is_refused<T>(outcome: Result<T>) -> bool {
    outcome.is_err_and(|error| error.state == SqlState::INSUFFICIENT_PRIVILEGE)
}

#[test]
fn a_folder_or_a_pattern_names_the_files_that_are_not_hidden() {
    let folders =
        Folders::with(&["in/a.csv", "in/b.txt", "in/x/c.csv", "in/_SUCCESS", "in/_x/d.csv"]);
    assert_eq!(folders.names(""), ["a.csv", "b.txt", "c.csv"]);
    assert_eq!(folders.names("*.csv"), ["a.csv"]);
    assert_eq!(folders.names("*/*.csv"), ["c.csv"]);
    assert_eq!(folders.names("**/*.csv"), ["a.csv", "c.csv"]);
    assert_eq!(folders.names("_SUCCESS"), ["_SUCCESS"]);
    assert!(folders.names("missing/*").is_empty());
}

#[test]
fn a_pattern_with_many_stars_is_matched_at_once() {
    let name = "a".repeat(60);
    let folders = Folders::with(&[&format!("in/{name}/x/y/c.csv"), "in/d.csv"]);
    assert!(folders.names(&format!("{}b/**/c.csv", "*a".repeat(30))).is_empty());
    assert_eq!(folders.names(&format!("{}/**/c.csv", "*a".repeat(30))), ["c.csv"]);
    assert_eq!(folders.names("**"), ["c.csv", "d.csv"]);
    assert_eq!(folders.names("*/**"), ["c.csv"]);
    assert_eq!(folders.names("**/x/**/y/**/*.csv"), ["c.csv"]);
    assert!(folders.names("**/x/*.csv").is_empty());
}

#[test]
fn no_link_leads_out() {
    let folders = Folders::with(&["in/own", "out/secret"]);
    folders.link("in/file", "out/secret");
    folders.link("in/folder", "out");
    folders.link("in/dangling", "out/new");
    folders.link("in/harmless", "in/own");
    assert!(folders.at("harmless").open().is_ok());
    for path in ["file", "dangling", "folder/secret", "folder/missing", "folder/missing/too"] {
        assert!(is_refused(folders.at(path).open()), "{path}");
    }
    for path in ["", "f*", "folder", "folder/*", "*/secret"] {
        assert!(is_refused(folders.at(path).files(|_| false, false)), "{path}");
    }
    assert!(is_refused(folders.at("folder/new").create(Readers::Owner)));
    assert!(is_refused(folders.at("folder/new/deeper").create_folder()));
    assert!(is_refused(folders.at("own").rename(&folders.at("folder/new"))));
    assert!(is_refused(folders.at("folder/secret").remove()));
    assert!(is_refused(folders.at("").parent().join("beside").create(Readers::Owner)));
    assert!(folders.at("dangling").create(Readers::Owner).is_err());
    assert!(folders.at("dangling/deeper").create_folder().is_err());
    folders.at("own").rename(&folders.at("file")).unwrap();
    folders.at("folder").remove().unwrap();
    assert_eq!(fs::read_dir(folders.0.path().join("out")).unwrap().count(), 1);
}

#[test]
fn part_of_an_export_is_not_listed() {
    let folders = Folders::with(&["in/x/part-00000-0000002a.csv", "in/x/_incomplete-0000002a"]);
    for path in ["", "x", "x/part-*", "*/*.csv"] {
        let error = folders.at(path).files(|_| false, false).unwrap_err();
        assert_eq!(error.state, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "{path}");
    }
    // The mark says nothing of a later export to the same folder.
    let folders = Folders::with(&["in/part-00000-0000002b.csv", "in/_incomplete-0000002a"]);
    assert_eq!(folders.names(""), ["part-00000-0000002b.csv"]);
}

#[test]
fn an_export_that_ends_during_a_listing_is_listed_whole() {
    let folders = Folders::with(&["in/part-00000-0000002a.csv", "in/part-00001-0000002a.csv"]);
    let whole = folders.at("").files(|_| false, false).unwrap();
    let mut listings = [whole[..1].to_vec(), whole].into_iter();
    let listed = super::parts::of_whole_exports(|| Ok(listings.next().unwrap()));
    assert_eq!(listed.unwrap().len(), 2);
}

#[test]
fn a_file_that_has_changed_but_kept_its_size_is_not_taken_for_the_one_that_was_found() {
    let folders = Folders::with(&["in/a.csv"]);
    let found = folders.at("a.csv").files(|_| false, false).unwrap().remove(0);
    let opened = found.location.open().unwrap();
    opened.ensure_is(&found).unwrap();
    let file = fs::File::options().write(true).open(found.location.to_string()).unwrap();
    file.set_modified(std::time::SystemTime::UNIX_EPOCH).unwrap();
    assert!(opened.ensure_is(&found).is_err());
    assert!(found.location.open().unwrap().ensure_is(&found).is_err());
}

#[test]
fn a_name_that_ends_in_a_slash_is_a_folders() {
    let at = bucket("slashes", &["sales", "sales/a.csv", "stock/_day=1/b.csv", "stock.csv"]);
    at("stock").claim(b"").unwrap();
    let names = |key| {
        Vec::from_iter(
            at(key).files(|_| false, false).unwrap().iter().map(|it| it.location.name().to_owned()),
        )
    };
    assert_eq!(names("sales"), ["sales"]);
    assert_eq!(names("sales/"), ["a.csv"]);
    assert_eq!(names("s*/"), ["a.csv", "b.csv"]);
    assert_eq!(names("stock"), ["b.csv"], "an empty object stands for the folder");
    assert!(names("stock.csv/").is_empty());
}

#[test]
fn the_files_of_a_table_in_a_lake_are_not_listed() {
    let keys = [
        "delta/_delta_log/00000000000000000000.json",
        "delta/day=1/a.parquet",
        "hudi/.hoodie/hoodie.properties",
        "hudi/2024/01/a.parquet",
        "iceberg/metadata/00001-8c7e.metadata.json",
        "iceberg/data/day=1/a.parquet",
        "metadata/notes.metadata.json",
        "plain/metadata",
        "plain/data/a.parquet",
    ];
    let paths = keys.map(|key| format!("in/{key}"));
    let folders = Folders::with(&paths.each_ref().map(String::as_str));
    let places: [&dyn Fn(&str) -> Location; 2] =
        [&|path| folders.at(path), &bucket("lakes", &keys)];
    for at in places {
        for (kind, paths) in [
            ("Delta", &["delta", "delta/day=1/", "delta/day=1/*.parquet", "d*/*/*"][..]),
            ("Hudi", &["hudi/", "hudi/2024/01", "h*/**/*.parquet"]),
            ("Iceberg", &["iceberg/", "iceberg/data/", "iceberg/data/day=1", "*/data/*/*"]),
        ] {
            for path in paths {
                let error = at(path).files(|_| false, false).unwrap_err();
                assert_eq!(error.state, SqlState::FEATURE_NOT_SUPPORTED, "{path}");
                assert!(error.message.contains(kind), "{path}: {error}");
            }
        }
        assert_eq!(
            at("").files(|_| false, false).unwrap_err().state,
            SqlState::FEATURE_NOT_SUPPORTED
        );
        for path in ["plain/data/", "p*/**/*.parquet", "delta/day=1/a.parquet"] {
            assert_eq!(at(path).files(|_| false, false).unwrap().len(), 1, "{path}");
        }
    }
}

#[test]
fn a_log_counts_although_it_is_a_link_that_leads_out() {
    let folders = Folders::with(&["in/day=1/a.parquet", "out/7.json"]);
    folders.link("in/_delta_log", "out");
    let error = folders.at("day=1/").files(|_| false, false).unwrap_err();
    assert_eq!(error.state, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn only_one_export_may_move_its_files_into_a_folder() {
    let folders = Folders::with(&["in/_SUCCESS"]);
    for folder in [folders.at(""), bucket("exports", &[])("out/")] {
        let [first, second] = [1, 2].map(|number| Parts { folder: folder.clone(), number });
        let is_kept_out = || {
            let state = second.lock().unwrap_err().state;
            second.unlock().unwrap();
            state == SqlState::DUPLICATE_FILE
        };
        first.lock().unwrap();
        assert!(is_kept_out() && is_kept_out(), "the loser leaves the winner's lock");
        first.lock().expect("its own lock does not stop it");
        first.file(0, ".csv").claim(b"1\n").unwrap();
        first.unlock().unwrap();
        assert!(is_kept_out());
        first.file(0, ".csv").remove().unwrap();
        second.lock().unwrap();
    }
}

#[test]
fn a_claim_that_is_sent_again_succeeds_and_a_rival_does_not() {
    super::s3::bucket_in_memory("claims");
    let lock = Location::parse("s3://claims/lock").unwrap();
    for _ in 0..2 {
        lock.claim(b"mine").unwrap();
    }
    for rival in [&b"min"[..], b"mint", b"mine too"] {
        assert_eq!(lock.claim(rival).unwrap_err().state, SqlState::DUPLICATE_FILE);
    }
}

#[test]
fn a_pattern_takes_the_folders_that_it_matches_unless_one_has_its_very_name() {
    let keys =
        ["1.parquet", "2.parquet/x/part", "2.parquet/_SUCCESS", "run1/a", "run[1]/b", "run2/c"];
    let paths = keys.map(|key| format!("in/{key}"));
    let folders = Folders::with(&paths.each_ref().map(String::as_str));
    let places: [&dyn Fn(&str) -> Location; 2] =
        [&|path| folders.at(path), &bucket("patterns", &keys)];
    for at in places {
        assert_eq!(names_at(at("*.parquet"), ""), ["1.parquet", "part"]);
        assert_eq!(names_at(at("*.parquet/"), ""), ["part"]);
        assert_eq!(names_at(at("run[1]/"), ""), ["b"]);
        assert_eq!(names_at(at("run[1]/*"), ""), ["b"]);
        assert_eq!(names_at(at("run[12]/"), ""), ["a", "c"]);
    }
}

#[test]
fn a_name_with_an_underscore_is_taken_only_for_a_partitions_folder() {
    let folders = Folders::with(&["in/a", "in/_day=1.csv", "in/_try=1/b", "in/x/_day=1/c"]);
    assert_eq!(folders.names(""), ["a", "c"]);
    assert_eq!(names_at(folders.at(""), "_try"), ["b", "a", "c"]);
    assert_eq!(names_at(folders.at(""), "_day"), ["a", "c"]);
}

#[test]
fn partitions_are_never_skipped_in_silence_for_what_lies_beside_them() {
    let folders = Folders::with(&["in/_day=1/a", "in/_day=2/b", "in/DONE"]);
    let refusal = folders.at("").files(|_| false, false).map(drop).unwrap_err();
    assert!(refusal.message.contains("_day=1\" looks like a partition"), "{refusal}");
    assert_eq!(folders.names("_*=*/"), ["a", "b"]);
    assert_eq!(folders.names("[!_]*"), ["DONE"]);
    fs::write(folders.at("DONE").to_string(), "").unwrap();
    folders.link("in/latest", "in/_day=2");
    assert_eq!(folders.names(""), ["DONE", "a", "b"]);

    let folders = Folders::with(&["in/1/_day=1/a", "in/2/_day=1/b", "in/2/part.csv"]);
    assert!(folders.at("").files(|_| false, false).is_err());
    fs::write(folders.at("2/part.csv").to_string(), "").unwrap();
    assert_eq!(folders.names("2"), ["part.csv"]);
}

#[test]
fn a_pattern_neither_takes_nor_skips_a_folder_that_may_be_an_archive() {
    let folders = Folders::with(&["in/a.csv", "in/done.2026/b.csv"]);
    let refusal = folders.at("*").files(|_| false, false).map(drop).unwrap_err();
    assert!(refusal.message.ends_with("in/done.2026\""), "{refusal}");
    assert_eq!(folders.names("*.csv"), ["a.csv"]);
    assert_eq!(folders.names("*/"), ["b.csv"]);
    assert_eq!(folders.names("**"), ["a.csv", "b.csv"]);
}

#[test]
fn a_folder_that_was_put_aside_is_not_taken_for_data() {
    let folders = Folders::with(&["in/may.csv", "in/may.csv.old/a.csv", "in/june.csv.gz/b.csv"]);
    let refusal = folders.at("*.csv*").files(|_| false, false).map(drop).unwrap_err();
    assert!(refusal.message.ends_with("in/may.csv.old\""), "{refusal}");
    assert_eq!(folders.names("june*"), ["b.csv"]);
}

#[test]
fn a_link_beside_its_folder_adds_no_file_unless_it_is_another_partition() {
    let folders = Folders::with(&["in/all/day=1/a", "in/other/b"]);
    folders.link("in/all/current", "in/all/day=1");
    folders.link("in/all/more", "in/other");
    assert_eq!(folders.names("all"), ["a", "b"]);
    assert_eq!(
        folders.at("all").files(|_| false, false).unwrap()[0].location.parent().name(),
        "day=1"
    );
    assert_eq!(folders.names("all/c*/"), ["a"]);
    folders.link("in/all/day=2", "in/all/day=1");
    assert_eq!(folders.names("all"), ["a", "a", "b"]);
}

#[test]
fn a_table_is_recognized_by_a_log_above_the_allowed_prefix() {
    let folders = Folders::with(&["_delta_log/0.json", "in/a.parquet"]);
    drop(bucket("above", &["t/_delta_log/0.json", "t/day=1/a.parquet"])(""));
    let prefix = "s3://above/t/day=1";
    for folder in [folders.at(""), Locations::parse(prefix).unwrap().resolve(prefix).unwrap()] {
        assert_eq!(
            folder.files(|_| false, false).unwrap_err().state,
            SqlState::FEATURE_NOT_SUPPORTED
        );
    }
}
