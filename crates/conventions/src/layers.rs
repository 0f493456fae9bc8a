//! The top-level modules of a crate must not import each other in a cycle.
//!
//! Cargo forbids cycles between crates, and nothing forbids them within one. A module depends on
//! another if it names it in a path from `crate` or `super`, or names an item that the crate's root
//! re-exports from it. Test modules are left out, since a test may drive the layers above it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};

use crate::tree;

/// For each module, those that it depends on, each with one file that shows it.
type Graph = BTreeMap<String, BTreeMap<String, String>>;

#[test]
fn no_crate_has_a_cycle_between_its_top_level_modules() {
    let mut complaints = Vec::new();
    for package in tree::entries(&tree::root().join("crates")) {
        let graph = graph_of(&package.join("src"));
        for (module, imports) in &graph {
            for (imported, file) in imports.iter().filter(|(to, _)| reaches(&graph, to, module)) {
                let package = package.file_name().unwrap().display();
                complaints.push(format!("{package}: {module} -> {imported} (in {file})"));
            }
        }
    }
    assert!(complaints.is_empty(), "these imports are in cycles:\n{}", complaints.join("\n"));
}

/// An edit rebuilds its whole crate, and the compiler reads a crate on one core.
#[test]
fn no_crate_is_too_long_to_rebuild_quickly() {
    const MAX_LINES: usize = 20_000;
    for package in tree::entries(&tree::root().join("crates")) {
        let files = tree::files(&package.join("src"), "rs");
        let lines: usize = files.iter().map(|file| tree::read(file).lines().count()).sum();
        assert!(lines <= MAX_LINES, "{} has {lines} lines: split it", package.display());
    }
}

#[test]
fn paths_are_followed_to_the_root_of_the_crate() {
    let source = "use crate::{a::X, B}; use super::sibling; use super::super::c::Y;
                  pub(crate) fn f() { log!(crate::d::g()) }
                  #[cfg(test)] mod tests { use crate::e; }";
    let mut found = BTreeSet::new();
    names_at_root(source.parse().unwrap(), 2, &mut found);
    assert_eq!(Vec::from_iter(found), ["B", "a", "c", "d"]);
}

fn reaches(graph: &Graph, from: &str, to: &str) -> bool {
    let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
    while let Some(module) = next.pop() {
        if seen.insert(module) {
            next.extend(graph[module].keys().map(String::as_str));
        }
    }
    seen.contains(to)
}

fn graph_of(source: &Path) -> Graph {
    let stem = |path: &Path| path.file_stem().unwrap().display().to_string();
    let (roots, modules): (Vec<_>, Vec<_>) = (tree::entries(source).into_iter())
        .filter(|path| stem(path) != "tests")
        .partition(|path| ["lib", "main"].contains(&&*stem(path)));
    let mut graph: Graph = modules.iter().map(|path| (stem(path), BTreeMap::new())).collect();
    let mut homes: BTreeMap<_, _> = graph.keys().map(|name| (name.clone(), name.clone())).collect();
    for root in &roots {
        note_reexports(tree::read(root).parse().unwrap(), &graph, &mut homes);
    }
    for module in &modules {
        for file in tree::files(module, "rs").iter().filter(|file| stem(file) != "tests") {
            let relative = file.strip_prefix(source).unwrap();
            let depth = relative.components().count() - usize::from(stem(file) == "mod");
            let mut names = BTreeSet::new();
            names_at_root(tree::read(file).parse().unwrap(), depth, &mut names);
            for home in names.iter().filter_map(|name| homes.get(name)) {
                if *home != stem(module) {
                    let imports = graph.get_mut(&stem(module)).unwrap();
                    imports.entry(home.clone()).or_insert(relative.display().to_string());
                }
            }
        }
    }
    graph
}

/// Notes which module each name in the root's `use module::..;` items comes from.
fn note_reexports(root: TokenStream, graph: &Graph, homes: &mut BTreeMap<String, String>) {
    let tokens: Vec<_> = root.into_iter().collect();
    for item in tokens.split(|token| is(token, ";")) {
        let Some(start) = item.iter().position(|token| is(token, "use")) else { continue };
        let mut words = identifiers(&item[start + 1..]).into_iter();
        let first = words.find(|word| word != "self" && word != "crate");
        if let Some(module) = first.filter(|module| graph.contains_key(module)) {
            words.for_each(|word| _ = homes.entry(word).or_insert(module.clone()));
        }
    }
}

/// Collects the names that the tokens look up in the crate's root, from a module `depth` below it.
fn names_at_root(stream: TokenStream, depth: usize, found: &mut BTreeSet<String>) {
    let tokens: Vec<_> = stream.into_iter().collect();
    for (at, token) in tokens.iter().enumerate() {
        let before = |back: usize| at.checked_sub(back).map(|at| &tokens[at]);
        if let TokenTree::Group(group) = token {
            let is_module = before(2).is_some_and(|word| is(word, "mod"));
            if !(is_module && before(1).is_some_and(|name| is(name, "tests"))) {
                names_at_root(group.stream(), depth + usize::from(is_module), found);
            }
        }
        // In a path every third token is a name, because `::` is two.
        let mut path = tokens[at..].chunks(3);
        let mut climbs = |word| {
            path.next()
                .is_some_and(|step| step.len() == 3 && is(&step[0], word) && is(&step[1], ":"))
        };
        let reaches_root =
            if is(token, "crate") { climbs("crate") } else { (0..depth).all(|_| climbs("super")) };
        match path.next().filter(|_| reaches_root).map(|step| &step[0]) {
            Some(TokenTree::Group(list)) if list.delimiter() == Delimiter::Brace => {
                let list: Vec<_> = list.stream().into_iter().collect();
                let firsts = list.split(|token| is(token, ",")).filter_map(<[_]>::first);
                found.extend(firsts.map(TokenTree::to_string));
            }
            Some(name) => _ = found.insert(name.to_string()),
            None => {}
        }
    }
}

fn identifiers(tokens: &[TokenTree]) -> Vec<String> {
    let within = |token: &TokenTree| match token {
        TokenTree::Ident(name) => vec![name.to_string()],
        TokenTree::Group(group) => identifiers(&Vec::from_iter(group.stream())),
        _ => Vec::new(),
    };
    tokens.iter().flat_map(within).collect()
}

fn is(token: &TokenTree, text: &str) -> bool {
    !matches!(token, TokenTree::Group(_)) && token.to_string() == text
}
