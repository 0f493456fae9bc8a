//! The dependency policy, checked against what Cargo resolves.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::tree;

/// Licences that ask for no more than a notice, so that Understudy can be shipped under its own.
const ALLOWED_LICENCES: &[&str] = &[
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "ISC",
    "MIT",
    "MIT-0",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
    // This one covers only the library's own files, which we do not change.
    "MPL-2.0",
    "MPL-2.0+",
];

/// These give a licence file in place of a licence's name. We have read it.
const LICENCE_FILES: &[(&str, &str)] = &[("postgresql-cst-parser", "MIT")];

/// Two versions of one of these would not share their types, or would double the build.
const ONE_VERSION_ONLY: &[&str] =
    &["arrow", "datafusion", "parquet", "rustls", "sqlparser", "tokio"];

/// These crates run in the simulator, which has no query engine.
const WITHOUT_DATAFUSION: &[&str] = &[
    "rows",
    "placement",
    "host",
    "council",
    "storage",
    "rollups",
    "fallback",
    "transaction",
    "worker",
    "sim",
];

fn packages() -> Vec<Value> {
    let platform = format!("{}-unknown-linux-gnu", std::env::consts::ARCH);
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(tree::root()).args(["metadata", "--format-version=1", "--locked"]);
    let output = cargo.args(["--filter-platform", &platform]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["packages"].as_array().unwrap().clone()
}

fn text<'v>(value: &'v Value, field: &str) -> &'v str {
    value[field].as_str().unwrap_or_default()
}

/// Whether an SPDX expression, read as alternatives joined by `AND`, can be met from the list.
fn is_allowed(licence: &str) -> bool {
    let licence = licence.replace(['(', ')'], "").replace('/', " OR ");
    let allows =
        |part: &str| part.split(" OR ").any(|name| ALLOWED_LICENCES.contains(&name.trim()));
    licence.replace(" WITH LLVM-exception", "").split(" AND ").all(allows)
}

#[test]
fn every_library_is_a_published_release_under_an_allowed_licence() {
    let packages = packages();
    let libraries = packages.iter().filter(|package| !package["source"].is_null());
    let is_fine = |library: &&Value| {
        let in_file = LICENCE_FILES.iter().find(|(name, _)| *name == text(library, "name"));
        let licence = in_file.map_or(text(library, "license"), |(_, licence)| licence);
        text(library, "source").starts_with("registry+") && is_allowed(licence)
    };
    let refused = libraries.filter(|library| !is_fine(library));
    let refused: Vec<_> = refused.map(|it| (text(it, "name"), text(it, "license"))).collect();
    assert!(refused.is_empty(), "{refused:?}");
}

#[test]
fn the_large_libraries_have_one_version_each() {
    let packages = packages();
    for name in ONE_VERSION_ONLY {
        assert_eq!(packages.iter().filter(|it| text(it, "name") == *name).count(), 1, "{name}");
    }
}

#[test]
fn every_declared_dependency_is_used_and_takes_its_version_from_the_workspace() {
    let (mut complaints, mut declared) = (Vec::new(), BTreeSet::new());
    for package in packages().iter().filter(|package| package["source"].is_null()) {
        let (name, manifest) = (text(package, "name"), Path::new(text(package, "manifest_path")));
        let files = tree::files(manifest.parent().unwrap(), "rs");
        let source: String = files.iter().map(|file| tree::read(file)).collect();
        let manifest = tree::read(manifest);
        for dependency in package["dependencies"].as_array().unwrap() {
            let library = text(dependency, "name");
            let lines =
                manifest.lines().filter(|line| line.split([' ', '.']).next() == Some(library));
            let stem = library.trim_end_matches("-rs");
            if ["_", ""].iter().all(|joint| !source.contains(&stem.replace('-', joint))) {
                complaints.push(format!("{name} does not use {library}"));
            } else if !lines.into_iter().all(|line| line.contains("workspace = true")) {
                complaints.push(format!("{name} chooses its own version of {library}"));
            }
            let is_low = WITHOUT_DATAFUSION.iter().any(|low| name == format!("understudy-{low}"));
            if is_low && library.starts_with("datafusion") {
                complaints.push(format!("{name} runs in the simulator, and depends on {library}"));
            }
            declared.insert(library.to_owned());
        }
    }
    let workspace = tree::read(&tree::root().join("Cargo.toml"));
    let listed = workspace.split("[workspace.dependencies]").nth(1).unwrap().lines();
    for library in listed.filter_map(|line| Some(line.split_once(" = ")?.0)) {
        if !library.starts_with([' ', '#']) && !declared.contains(library) {
            complaints.push(format!("no crate uses the workspace's {library}"));
        }
    }
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}
