//! The grammar of indexes, `UNIQUE`, foreign keys and sequences.

use serde::{Deserialize, Serialize};
use sqlparser::tokenizer::Token;
use understudy_parser::{SqlText, ast};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::definitions::{Alteration, Constraint, Definition};
use crate::Name;
use crate::reader::Reader;

#[derive(Clone, Debug)]
pub struct IndexSpec {
    pub name: Option<String>,
    pub kind: IndexKind,
    /// Expressions, of which most only name a column.
    pub keys: Vec<SqlText>,
    /// As in the catalog's `Index::orders`.
    pub orders: Vec<KeyOrder>,
    pub predicate: Option<SqlText>,
    pub nulls_are_distinct: bool,
}

/// The order that was asked for one key of an index.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyOrder {
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

#[derive(Clone, Debug)]
pub struct ForeignKeySpec {
    pub name: Option<String>,
    pub columns: Vec<String>,
    pub parent: Name,
    /// Empty for the parent's primary key.
    pub referenced: Vec<String>,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    pub is_deferred: bool,
}

#[derive(Clone, Debug, Default)]
pub struct SequenceOptions {
    pub sql_type: Option<SqlType>,
    pub start: Option<i64>,
    pub increment: Option<i64>,
    pub least: Option<i64>,
    pub greatest: Option<i64>,
    pub cycles: bool,
    /// A column, after its table.
    pub owner: Option<Name>,
    /// What an identity column's sequence is to be called.
    pub name: Option<Name>,
}

impl Reader<'_> {
    /// An index finds equal values and is built as scans need it, so neither its order nor
    /// `CONCURRENTLY` changes anything.
    pub(crate) fn create_index(&mut self, kind: IndexKind) -> Result<Definition> {
        self.take("CONCURRENTLY");
        let if_not_exists = self.take("IF NOT EXISTS");
        let name = (!self.sees("ON")).then(|| self.identifier()).transpose()?;
        self.expect("ON")?;
        let table = self.table_name()?;
        if self.take("USING") && self.take_any(&["BTREE", "HASH"]).is_none() {
            return Err(self.unsupported("CREATE INDEX .. USING"));
        }
        let key = |reader: &mut Self| {
            // The parentheses around an expression are the index's syntax, and no part of the key.
            let mut text = reader.sql_text(Self::expression)?;
            if let (ast::Expr::Nested(_), [open, .., close]) =
                (text.expression()?, &text.tokens()?[..])
            {
                text =
                    text.replace([open, close].map(|it| (it.span, SqlText::default())).into())?;
            }
            reader.take_any(&["text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"]);
            let is_descending = reader.take_any(&["ASC", "DESC"]) == Some("DESC");
            let nulls = reader.take_any(&["NULLS FIRST", "NULLS LAST"]);
            let has_nulls_first = nulls.map_or(is_descending, |it| it == "NULLS FIRST");
            Ok((text, KeyOrder { is_descending, has_nulls_first }))
        };
        let (keys, orders) = self.parenthesized(|reader| reader.list(key))?.into_iter().unzip();
        let nulls_are_distinct = self.nulls_are_distinct();
        self.refuse(&["INCLUDE", "WITH", "TABLESPACE"], "CREATE INDEX")?;
        let predicate = self.after("WHERE", |reader| reader.sql_text(Self::expression))?;
        let index = IndexSpec { name, kind, keys, orders, predicate, nulls_are_distinct };
        Ok(Definition::CreateIndex { table, if_not_exists, index })
    }

    fn nulls_are_distinct(&mut self) -> bool {
        self.take_any(&["NULLS DISTINCT", "NULLS NOT DISTINCT"]) != Some("NULLS NOT DISTINCT")
    }

    /// What follows `UNIQUE`, which has a list unless it belongs to a `column`.
    pub(crate) fn unique(
        &mut self,
        name: Option<String>,
        column: Option<&str>,
    ) -> Result<Constraint> {
        let nulls_are_distinct = self.nulls_are_distinct();
        self.refuse(&["USING"], "UNIQUE")?;
        let columns =
            column.map_or_else(|| self.columns(), |column| Ok(vec![column.to_owned()]))?;
        if let Some(at) = (0..columns.len()).find(|&at| columns[..at].contains(&columns[at])) {
            let message = format!("column \"{}\" appears twice in unique constraint", columns[at]);
            return Err(SqlState::DUPLICATE_COLUMN.error(message));
        }
        let keys = columns.iter().map(|column| SqlText::default().name(column)).collect();
        let (kind, orders, predicate) = (IndexKind::UniqueConstraint, Vec::new(), None);
        let index = IndexSpec { name, kind, keys, orders, predicate, nulls_are_distinct };
        Ok(Constraint::Unique(index))
    }

    /// What follows `REFERENCES`. With no `SET CONSTRAINTS`, a key that starts as immediate stays
    /// so.
    pub(crate) fn references(
        &mut self,
        name: Option<String>,
        columns: Vec<String>,
    ) -> Result<Constraint> {
        let (parent, referenced) = (self.name()?, self.optional_list(Self::identifier)?);
        self.take("MATCH SIMPLE");
        self.refuse(&["MATCH"], "a foreign key")?;
        let (mut on_delete, mut on_update) =
            (ReferentialAction::NoAction, ReferentialAction::NoAction);
        while let Some(event) = self.take_any(&["ON DELETE", "ON UPDATE"]) {
            let reaction =
                ReferentialAction::ALL.into_iter().find(|reaction| self.take(reaction.words()));
            *(if event == "ON DELETE" { &mut on_delete } else { &mut on_update }) =
                reaction.ok_or_else(|| self.unexpected())?;
            if *self.token() == Token::LParen {
                return Err(SqlError::unsupported("a list of columns in a foreign key's action"));
            }
        }
        self.take_any(&["DEFERRABLE", "NOT DEFERRABLE"]);
        let is_deferred = self.take_any(&["INITIALLY DEFERRED", "INITIALLY IMMEDIATE"])
            == Some("INITIALLY DEFERRED");
        Ok(Constraint::ForeignKey(ForeignKeySpec {
            name,
            columns,
            parent,
            referenced,
            on_delete,
            on_update,
            is_deferred,
        }))
    }

    /// What follows `GENERATED`.
    pub(crate) fn identity(&mut self) -> Result<(Generated, SequenceOptions)> {
        let generated = if self.take("ALWAYS") {
            Generated::Always
        } else {
            self.expect("BY DEFAULT").map(|()| Generated::ByDefault)?
        };
        if !self.take("AS IDENTITY") {
            return Err(SqlError::unsupported("a column that is generated from others"));
        }
        let has_options = *self.token() == Token::LParen;
        Ok((
            generated,
            has_options
                .then(|| self.parenthesized(Self::sequence_options))
                .transpose()?
                .unwrap_or_default(),
        ))
    }

    pub(crate) fn sequence_options(&mut self) -> Result<SequenceOptions> {
        let mut options = SequenceOptions::default();
        let words = [
            "AS",
            "START WITH",
            "START",
            "INCREMENT BY",
            "INCREMENT",
            "MINVALUE",
            "MAXVALUE",
            "CYCLE",
            "CACHE",
            "OWNED BY NONE",
            "OWNED BY",
            "SEQUENCE NAME",
            "NO MINVALUE",
            "NO MAXVALUE",
            "NO CYCLE",
        ];
        while let Some(word) = self.take_any(&words) {
            match word {
                "AS" => options.sql_type = Some(self.sql_type()?),
                "START WITH" | "START" => options.start = Some(self.integer()?),
                "INCREMENT BY" | "INCREMENT" => options.increment = Some(self.integer()?),
                "MINVALUE" => options.least = Some(self.integer()?),
                "MAXVALUE" => options.greatest = Some(self.integer()?),
                "CYCLE" => options.cycles = true,
                "OWNED BY" => options.owner = Some(self.name()?),
                "SEQUENCE NAME" => options.name = Some(self.name()?),
                // A gateway always takes values ahead, and as many as their use calls for.
                "CACHE" => drop(self.integer()?),
                _ => {}
            }
        }
        Ok(options)
    }

    pub(crate) fn sequence_alteration(&mut self) -> Result<Alteration> {
        match self.take_any(&["RESTART", "OWNED BY NONE", "OWNED BY", "RENAME TO", "SET SCHEMA"]) {
            Some("RESTART") => self.restart(None),
            Some("OWNED BY NONE") => Ok(Alteration::OwnedBy(None)),
            Some("OWNED BY") => Ok(Alteration::OwnedBy(Some(self.name()?))),
            Some("RENAME TO") => self.identifier().map(Alteration::Rename),
            Some(_) => self.identifier().map(Alteration::SetSchema),
            None => Err(self.unsupported("ALTER SEQUENCE ..")),
        }
    }

    pub(crate) fn restart(&mut self, column: Option<String>) -> Result<Alteration> {
        let has_value =
            self.take("WITH") || matches!(self.token(), Token::Number(..) | Token::Minus);
        Ok(Alteration::Restart { column, first: has_value.then(|| self.integer()).transpose()? })
    }

    fn integer(&mut self) -> Result<i64> {
        self.value()?.parse().map_err(|_| SqlError::syntax("an integer is required"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKind {
    Plain,
    Unique,
    UniqueConstraint,
}

/// What becomes of the rows that refer to a key which is taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

impl ReferentialAction {
    pub const ALL: [ReferentialAction; 5] = [
        ReferentialAction::NoAction,
        ReferentialAction::Restrict,
        ReferentialAction::Cascade,
        ReferentialAction::SetNull,
        ReferentialAction::SetDefault,
    ];

    pub fn words(self) -> &'static str {
        match self {
            ReferentialAction::NoAction => "NO ACTION",
            ReferentialAction::Restrict => "RESTRICT",
            ReferentialAction::Cascade => "CASCADE",
            ReferentialAction::SetNull => "SET NULL",
            ReferentialAction::SetDefault => "SET DEFAULT",
        }
    }
}

/// When an identity column takes its value from its sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Generated {
    Always,
    ByDefault,
}
