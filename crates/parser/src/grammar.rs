//! `sqlparser`'s PostgreSQL dialect, less one option and with a limit on its effort.
//!
//! With that option every argument of a call is first tried as the name of a named argument and
//! then parsed again, so that calls nested n deep take 2^n steps. Without it a name must be an
//! identifier, as it is in PostgreSQL.

use std::any::TypeId;

use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};

use super::effort::take_step;
use crate::ast::Expr;

const POSTGRESQL: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub struct Grammar {
    /// Whether `a JOIN b JOIN c ON .. ON ..` can be read. If so, the join after a `NATURAL` one is
    /// misread as such.
    pub nests_joins: bool,
    /// Whether `FOR SYSTEM_TIME AS OF` can be read. If so, `at`, `before` and `changes` are aliases
    /// of tables only after `AS`.
    pub reads_history: bool,
}

macro_rules! as_in_postgresql {
    ($($option:ident)*) => {$(
        fn $option(&self) -> bool {
            POSTGRESQL.$option()
        }
    )*};
}

impl Dialect for Grammar {
    fn dialect(&self) -> TypeId {
        POSTGRESQL.dialect()
    }

    fn identifier_quote_style(&self, identifier: &str) -> Option<char> {
        POSTGRESQL.identifier_quote_style(identifier)
    }

    fn is_delimited_identifier_start(&self, ch: char) -> bool {
        POSTGRESQL.is_delimited_identifier_start(ch)
    }

    fn is_identifier_start(&self, ch: char) -> bool {
        POSTGRESQL.is_identifier_start(ch)
    }

    fn is_identifier_part(&self, ch: char) -> bool {
        POSTGRESQL.is_identifier_part(ch)
    }

    fn is_reserved_for_identifier(&self, kw: Keyword) -> bool {
        POSTGRESQL.is_reserved_for_identifier(kw)
    }

    fn is_custom_operator_part(&self, ch: char) -> bool {
        POSTGRESQL.is_custom_operator_part(ch)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        if super::expressions::continues_escape(parser) {
            return Some(parser.expected("the end of ESCAPE", parser.peek_token()));
        }
        super::expressions::precedence(parser)
            .map(Ok)
            .or_else(|| POSTGRESQL.get_next_precedence(parser))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if take_step() {
            super::expressions::operand(parser)
        } else {
            Some(Err(ParserError::RecursionLimitExceeded))
        }
    }

    /// Every `SELECT` asks, so one without an expression in it takes a step too.
    fn supports_empty_projections(&self) -> bool {
        take_step()
    }

    /// Every join asks, before it recurses for the next.
    fn supports_left_associative_joins_without_parens(&self) -> bool {
        !take_step() || !self.nests_joins
    }

    fn supports_window_function_null_treatment_arg(&self) -> bool {
        true
    }

    fn supports_table_versioning(&self) -> bool {
        self.reads_history
    }

    fn prec_value(&self, prec: Precedence) -> u8 {
        POSTGRESQL.prec_value(prec)
    }

    as_in_postgresql! {
        supports_unicode_string_literal supports_filter_during_aggregation supports_group_by_expr
        allow_extract_custom allow_extract_single_quotes supports_create_index_with_clause
        supports_explain_with_utility_options supports_listen_notify supports_factorial_operator
        supports_bitwise_shift_operators supports_comment_on supports_load_extension
        supports_named_fn_args_with_colon_operator supports_nested_comments
        supports_string_escape_constant supports_numeric_literal_underscores
        supports_array_typedef_with_brackets supports_geometric_types supports_set_names
        supports_alter_column_type_using supports_notnull_operator supports_interval_options
        supports_insert_table_alias supports_create_table_like_parenthesized
        supports_select_wildcard_with_alias supports_comma_separated_trim supports_xml_expressions
        supports_comment_optimizer_hint
    }
}
