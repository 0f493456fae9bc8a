//! Code and prose wrap at 100 columns. `rustfmt` sees to code, but not to comments or strings.

use crate::tree;

const MAX_COLUMNS: usize = 100;

/// A table's row cannot be wrapped, nor can one long word such as a link.
fn can_be_wrapped(line: &str) -> bool {
    let text = line.trim_start().trim_start_matches(['/', '!']).trim_start();
    !text.starts_with('|') && text.contains(' ')
}

#[test]
fn no_line_that_could_be_wrapped_is_too_wide() {
    let root = tree::root();
    let mut files = tree::files(&root.join("crates"), "rs");
    files.extend(
        ["docs", "journal"].iter().flat_map(|folder| tree::files(&root.join(folder), "md")),
    );
    files.extend(
        tree::entries(&root).into_iter().filter(|file| file.extension() == Some("md".as_ref())),
    );
    let mut too_wide = Vec::new();
    for file in files {
        // Commands and their output are shown as they are.
        let mut is_in_listing = false;
        for (number, line) in (1..).zip(tree::read(&file).lines()) {
            is_in_listing ^= line.trim_start().starts_with("```");
            if line.chars().count() > MAX_COLUMNS && !is_in_listing && can_be_wrapped(line) {
                too_wide.push(format!("{}:{number}", file.strip_prefix(&root).unwrap().display()));
            }
        }
    }
    assert!(too_wide.is_empty(), "wider than {MAX_COLUMNS} columns:\n{}", too_wide.join("\n"));
}
