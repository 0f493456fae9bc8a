use std::fs;
use std::os::unix::fs::symlink;

use tempfile::TempDir;
use understudy_dialect::{Result, SqlState};

use super::Readers;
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
        self.at(path).files().unwrap().iter().map(|it| it.location.name().to_owned()).collect()
    }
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
fn no_link_leads_out() {
    let folders = Folders::with(&["in/own", "out/secret"]);
    folders.link("in/file", "out/secret");
    folders.link("in/folder", "out");
    folders.link("in/dangling", "out/new");
    folders.link("in/harmless", "in/own");
    assert!(folders.at("harmless").open().is_ok());
    for path in ["file", "folder/secret", "folder/missing", "folder/missing/too"] {
        assert!(is_refused(folders.at(path).open()), "{path}");
    }
    for path in ["", "f*", "folder", "folder/*", "*/secret"] {
        assert!(is_refused(folders.at(path).files()), "{path}");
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
