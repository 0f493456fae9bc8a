//! Names as the catalog knows them.

use sqlparser::ast;

/// A longer identifier is truncated to this.
pub const MAX_NAME_BYTES: usize = 63;

/// The longest start of `name` that has at most `bytes` bytes and ends between characters.
pub fn clip_name(name: &str, bytes: usize) -> &str {
    &name[..name.floor_char_boundary(bytes)]
}

/// An identifier as the catalog knows it: in lower case unless quoted.
pub fn identifier(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}
