//! The grammar of `CREATE`, `ALTER`, `DROP`, `TRUNCATE` and `COMMENT`.

pub mod access;
pub mod definitions;
pub mod functions;
pub mod grants;
pub mod links;
pub mod policies;
pub mod procedures;

use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::tokenizer::Token;
use understudy_parser::SqlText;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use self::access::{AccessChange, Target};
use self::definitions::{
    Alteration, ColumnSpec, Constraint, Definition, Distribution, Kind, Likeness, NewTable, NewView,
};
use self::links::IndexKind;
use crate::reader::Reader;

const KINDS: [(&str, Kind); 8] = [
    ("TABLE", Kind::Table),
    ("VIEW", Kind::View),
    ("MATERIALIZED VIEW", Kind::MaterializedView),
    ("SCHEMA", Kind::Schema),
    ("SEQUENCE", Kind::Sequence),
    ("INDEX", Kind::Index),
    ("FUNCTION", Kind::Function),
    ("PROCEDURE", Kind::Procedure),
];
const SERIALS: [(&str, SqlType); 6] = [
    ("SMALLSERIAL", SqlType::Int2),
    ("SERIAL2", SqlType::Int2),
    ("SERIAL", SqlType::Int4),
    ("SERIAL4", SqlType::Int4),
    ("BIGSERIAL", SqlType::Int8),
    ("SERIAL8", SqlType::Int8),
];
const TABLE_CONSTRAINTS: [&str; 6] =
    ["CONSTRAINT", "PRIMARY KEY", "CHECK", "UNIQUE", "FOREIGN KEY", "EXCLUDE USING"];

impl Reader<'_> {
    pub(super) fn create(&mut self) -> Result<Definition> {
        let or_replace = self.take("OR REPLACE");
        self.take_any(&["GLOBAL", "LOCAL"]);
        let temporary = self.take_any(&["TEMPORARY", "TEMP"]).is_some();
        if self.take("VIEW") {
            let name = self.name()?;
            let column_names = self.optional_list(Self::identifier)?;
            let options = self.after("WITH", Self::view_options)?.unwrap_or_default();
            self.expect("AS")?;
            let query = self.sql_text(Self::query)?;
            self.refuse(&["WITH"], "CREATE VIEW")?;
            Ok(Definition::CreateView(NewView {
                name,
                temporary,
                or_replace,
                column_names,
                options,
                query,
            }))
        } else if !temporary && self.take("FUNCTION") {
            self.create_function(or_replace)
        } else if !temporary && self.take("PROCEDURE") {
            self.create_procedure(or_replace)
        } else if !or_replace && let Some(words) = self.take_any(&["TABLE", "UNLOGGED TABLE"]) {
            Ok(Definition::CreateTable(NewTable {
                is_unlogged: words != "TABLE",
                ..self.create_table(temporary, false)?
            }))
        } else if !or_replace && !temporary && self.take("MATERIALIZED VIEW") {
            self.create_table(false, true).map(Definition::CreateTable)
        } else if !or_replace && self.take("SEQUENCE") {
            let (if_not_exists, name) = (self.take("IF NOT EXISTS"), self.name()?);
            Ok(Definition::CreateSequence {
                name,
                temporary,
                if_not_exists,
                options: self.sequence_options()?,
            })
        } else if !or_replace && !temporary && self.take("SCHEMA") {
            let if_not_exists = self.take("IF NOT EXISTS");
            self.refuse(&["AUTHORIZATION"], "CREATE SCHEMA")?;
            let name = (!self.sees("AUTHORIZATION")).then(|| self.identifier()).transpose()?;
            let owner = self.after("AUTHORIZATION", Self::identifier)?;
            self.refuse(&["CREATE", "GRANT"], "CREATE SCHEMA")?;
            Ok(Definition::CreateSchema {
                name: name.or(owner.clone()).unwrap_or_default(),
                if_not_exists,
                owner,
            })
        } else if !or_replace
            && !temporary
            && let Some(words) = self.take_any(&["INDEX", "UNIQUE INDEX"])
        {
            self.create_index(if words == "INDEX" { IndexKind::Plain } else { IndexKind::Unique })
        } else {
            Err(self.unsupported(if or_replace { "CREATE OR REPLACE" } else { "CREATE" }))
        }
    }

    fn view_options(&mut self) -> Result<Vec<(String, Option<bool>)>> {
        self.parenthesized(|reader| reader.list(Self::boolean_option))
    }

    fn boolean_option(&mut self) -> Result<(String, Option<bool>)> {
        self.refuse(&["CHECK_OPTION"], "a view's options")?;
        let name = self.identifier()?;
        let value = if self.take_token(Token::Eq) { self.value()? } else { "true".to_owned() };
        let invalid = || {
            SqlError::invalid_parameter(format!(
                "invalid value for boolean option \"{name}\": {value}"
            ))
        };
        let value = crate::variables::boolean(&value).ok_or_else(invalid)?;
        Ok((name, Some(value)))
    }

    fn kind(&mut self, but: &[Kind], statement: &str) -> Result<Kind> {
        let found = KINDS.into_iter().find(|(words, kind)| !but.contains(kind) && self.take(words));
        found.map(|(_, kind)| kind).ok_or_else(|| self.unsupported(statement))
    }

    pub(super) fn show_create(&mut self) -> Result<crate::Command> {
        self.expect("CREATE")?;
        let kind = self.kind(
            &[Kind::Schema, Kind::Sequence, Kind::Index, Kind::Function, Kind::Procedure],
            "SHOW CREATE",
        )?;
        Ok(crate::Command::ShowCreate(kind, self.name()?))
    }

    pub(super) fn refresh(&mut self) -> Result<Definition> {
        self.expect("MATERIALIZED VIEW")?;
        self.take("CONCURRENTLY");
        let name = self.name()?;
        self.take("WITH DATA");
        self.refuse(&["WITH NO DATA"], "REFRESH").map(|()| Definition::Refresh(name))
    }

    pub(super) fn comment(&mut self) -> Result<Definition> {
        self.expect("ON")?;
        let kind =
            (!self.take("COLUMN")).then(|| self.kind(&[Kind::Index], "COMMENT ON")).transpose()?;
        let name =
            if kind.is_some_and(Kind::is_routine) { self.function_name()? } else { self.name()? };
        self.expect("IS")?;
        let text = if self.take("NULL") { None } else { Some(self.value()?) };
        Ok(Definition::Comment { kind, name, text })
    }

    fn create_table(&mut self, temporary: bool, is_view: bool) -> Result<NewTable> {
        let if_not_exists = self.take("IF NOT EXISTS");
        let mut table = NewTable { if_not_exists, ..NewTable::named(self.name()?, temporary) };
        self.refuse(&["OF", "PARTITION OF"], "CREATE TABLE")?;
        if *self.token() == Token::LParen
            && self.tokens.parser.peek_nth_token_ref(1).token == Token::RParen
        {
            return Err(SqlError::unsupported("a table without columns"));
        } else if matches!(
            self.tokens.parser.peek_nth_token_ref(2).token,
            Token::Comma | Token::RParen
        ) {
            table.column_names = self.optional_list(Self::identifier)?;
        } else if !is_view {
            self.optional_list(|reader| reader.table_element(&mut table))?;
        }
        self.layout(&mut table)?;
        if table.columns.is_empty() && table.constraints.is_empty() && table.like.is_none() {
            self.expect("AS")?;
            let query = |reader: &mut Self| {
                reader.query_before(&[
                    "DISTRIBUTED BY",
                    "DISTRIBUTED OVER",
                    "WITH DATA",
                    "WITH NO DATA",
                ])
            };
            if is_view {
                table.remembered = Some(self.sql_text(query)?);
            } else if self.sees_change_in_with() {
                let command = self.data_command()?;
                let (last, earlier) =
                    command.parts().split_last().ok_or_else(|| self.unexpected())?;
                let crate::Command::Select { query, .. } = &**last else {
                    return Err(self.unexpected());
                };
                (table.query, table.earlier_parts) = (Some(query.clone()), earlier.to_vec());
            } else if self.take("TABLE") {
                table.query = Some(crate::build::select_from(&self.table_name()?, &[]));
            } else {
                table.query = Some(query(self)?);
            }
            table.with_no_data =
                self.take_any(&["WITH DATA", "WITH NO DATA"]) == Some("WITH NO DATA");
            self.layout(&mut table)?;
        }
        if table.is_incremental && !is_view {
            return Err(SqlError::invalid_parameter("only a materialized view can be incremental"));
        }
        Ok(table)
    }

    fn table_element(&mut self, table: &mut NewTable) -> Result<()> {
        if self.take("LIKE") {
            if table.like.is_some() || !table.columns.is_empty() {
                return Err(SqlError::unsupported("LIKE after a table's first columns"));
            }
            table.like = Some(self.likeness()?);
        } else if TABLE_CONSTRAINTS.iter().any(|phrase| self.sees(phrase)) {
            table.constraints.push(self.table_constraint()?);
        } else {
            table.columns.push(self.column_spec(&mut table.constraints)?);
        }
        Ok(())
    }

    fn likeness(&mut self) -> Result<Likeness> {
        let mut like = Likeness {
            table: self.name()?,
            defaults: false,
            checks: false,
            key: false,
            comments: false,
            identity: false,
        };
        while let Some(verb) = self.take_any(&["INCLUDING", "EXCLUDING"]) {
            let option = self.take_any(&[
                "ALL",
                "DEFAULTS",
                "CONSTRAINTS",
                "INDEXES",
                "COMMENTS",
                "IDENTITY",
            ]);
            let option = option.ok_or_else(|| self.unsupported("LIKE .. INCLUDING"))?;
            let Likeness { defaults, checks, key, comments, identity, .. } = &mut like;
            for (name, is_taken) in [
                ("DEFAULTS", defaults),
                ("CONSTRAINTS", checks),
                ("INDEXES", key),
                ("COMMENTS", comments),
                ("IDENTITY", identity),
            ] {
                if option == name || option == "ALL" {
                    *is_taken = verb == "INCLUDING";
                }
            }
        }
        Ok(like)
    }

    fn layout(&mut self, table: &mut NewTable) -> Result<()> {
        loop {
            let others = ["INHERITS", "PARTITION BY", "USING", "TABLESPACE", "ON COMMIT DELETE"];
            self.refuse(&others, "CREATE TABLE")?;
            if self.take("DISTRIBUTED") {
                table.distribution = self.distribution()?;
            } else if self.take("ORDER BY") {
                table.order_by = self.order_by()?;
            } else if self.take("WITH") {
                self.parenthesized(|reader| reader.list(|reader| reader.storage_parameter(table)))?;
            } else if self.take("ON COMMIT DROP") {
                table.drops_on_commit = true;
            } else if self.take_any(&["ON COMMIT PRESERVE ROWS", "WITHOUT OIDS"]).is_none() {
                return Ok(());
            }
        }
    }

    /// What follows `DISTRIBUTED`.
    ///
    /// `OVER 4 WORKERS PER (store)` cut a store's query from 140 ms of processor time to 2.9 on 512
    /// workers. It is off unless written, because it also raised the skew from 1.2 to 17.6. Use it
    /// where most queries name one of many stores. See `journal/two-level-hashing.md`.
    fn distribution(&mut self) -> Result<Distribution> {
        let by = self.after("BY", Self::columns)?.unwrap_or_default();
        if !by.is_empty() && !self.sees("OVER") {
            return Ok(Distribution { by, ..Distribution::default() });
        }
        self.expect("OVER")?;
        if !matches!(self.token(), Token::Number(..)) {
            return Err(self.unexpected());
        }
        let workers =
            self.value()?.parse().ok().filter(|&workers| workers > 0).ok_or_else(|| {
                SqlState::INVALID_PARAMETER_VALUE
                    .error("OVER needs a whole number of workers, at least 1")
            })?;
        self.take_any(&["WORKERS", "WORKER"]).ok_or_else(|| self.unexpected())?;
        let per = self.after("PER", Self::columns)?.unwrap_or_default();
        Ok(Distribution { by, workers: Some(workers), per })
    }

    fn order_by(&mut self) -> Result<Vec<String>> {
        self.parenthesized(|reader| reader.list(Self::ascending_column))
    }

    fn ascending_column(&mut self) -> Result<String> {
        let name = self.identifier()?;
        self.take("ASC");
        self.refuse(&["DESC", "NULLS", "COLLATE", "USING"], "a table's ORDER BY").map(|()| name)
    }

    /// `pgbench -i` cannot be told to leave `fillfactor` out. `layout` is the form in which
    /// the dumps of earlier releases have `DISTRIBUTED` and `ORDER BY`.
    fn storage_parameter(&mut self, table: &mut NewTable) -> Result<()> {
        if self.sees("INCREMENTAL") {
            table.is_incremental = self.boolean_option()?.1 == Some(true);
            return Ok(());
        }
        let name = self.take_any(&["FILLFACTOR", "LAYOUT"]);
        let name = name.ok_or_else(|| self.unsupported("storage parameter"))?;
        self.expect_token(Token::Eq)?;
        let value = self.value()?;
        if name == "FILLFACTOR" {
            table.has_fill_factor = true;
            return Ok(());
        }
        (table.distribution, table.order_by) = parse_layout(&value)?;
        Ok(())
    }

    fn column_spec(&mut self, constraints: &mut Vec<Constraint>) -> Result<ColumnSpec> {
        let name = self.identifier()?;
        let mut column = match SERIALS.into_iter().find(|(word, _)| self.take(word)) {
            Some((_, sql_type)) => ColumnSpec {
                not_null: true,
                sequence: Some(Default::default()),
                ..ColumnSpec::new(name, sql_type)
            },
            None => self.column_type().map(|(sql_type, precision)| ColumnSpec {
                precision,
                ..ColumnSpec::new(name, sql_type)
            })?,
        };
        let mut nullable = false;
        loop {
            let name = self.after("CONSTRAINT", Self::identifier)?;
            self.refuse(&["COMPRESSION", "DEFERRABLE", "INITIALLY"], "a column definition")?;
            match self.take_any(&[
                "NOT NULL",
                "NULL",
                "DEFAULT",
                "PRIMARY KEY",
                "CHECK",
                "UNIQUE",
                "REFERENCES",
                "GENERATED",
                "COLLATE",
            ]) {
                Some("UNIQUE") => constraints.push(self.unique(name, Some(&column.name))?),
                Some("REFERENCES") => {
                    constraints.push(self.references(name, vec![column.name.clone()])?)
                }
                Some("COLLATE") => understudy_binder::check_collation(&self.name()?)?,
                Some("GENERATED") => {
                    let (generated, options) = self.identity()?;
                    (column.identity, column.sequence, column.not_null) =
                        (Some(generated), Some(options), true);
                }
                Some("NOT NULL") => column.not_null = true,
                Some("NULL") => nullable = true,
                Some("DEFAULT") => column.default = Some(self.default_value()?),
                Some("CHECK") => constraints.push(self.check(name)?),
                Some(_) => constraints
                    .push(Constraint::PrimaryKey { name, columns: vec![column.name.clone()] }),
                None if name.is_some() => return Err(self.unexpected()),
                None if nullable && column.not_null => {
                    let message = format!(
                        "conflicting NULL/NOT NULL declarations for column \"{}\"",
                        column.name
                    );
                    return Err(SqlState::SYNTAX_ERROR.error(message));
                }
                None => return Ok(column),
            }
        }
    }

    /// Stops before `NOT NULL`, which elsewhere would continue the expression.
    fn default_value(&mut self) -> Result<SqlText> {
        let precedence = PostgreSqlDialect {}.prec_value(Precedence::Like);
        self.sql_text(|reader| reader.tokens.read(|parser| parser.parse_subexpr(precedence)))
    }

    fn check(&mut self, name: Option<String>) -> Result<Constraint> {
        let condition = self.parenthesized(|reader| reader.sql_text(Self::expression))?;
        Ok(Constraint::Check { name, condition })
    }

    fn table_constraint(&mut self) -> Result<Constraint> {
        let name = self.after("CONSTRAINT", Self::identifier)?;
        self.refuse(&["EXCLUDE", "PRIMARY KEY USING"], "a table's constraints")?;
        let constraint = if self.take("PRIMARY KEY") {
            Constraint::PrimaryKey { name, columns: self.columns()? }
        } else if self.take("UNIQUE") {
            self.unique(name, None)?
        } else if self.take("FOREIGN KEY") {
            let columns = self.columns()?;
            self.expect("REFERENCES").and_then(|()| self.references(name, columns))?
        } else {
            self.expect("CHECK").and_then(|()| self.check(name))?
        };
        let others =
            ["DEFERRABLE", "INITIALLY", "INCLUDE", "WITH", "USING", "NOT VALID", "NO INHERIT"];
        self.refuse(&others, "a constraint").map(|()| constraint)
    }

    pub(super) fn alter(&mut self) -> Result<Definition> {
        let kind = self.kind(&[Kind::Schema], "ALTER")?;
        let if_exists = self.take("IF EXISTS");
        let name = if kind.is_routine() { self.function_name()? } else { self.table_name()? };
        if !if_exists && let Some(owner) = self.after("OWNER TO", Self::identifier)? {
            return Ok(Definition::Access(AccessChange::Owner {
                kind,
                of: Target::Relations(vec![name]),
                owner,
            }));
        }
        let alterations = if kind.is_routine() {
            return Err(self.unsupported(&format!("ALTER {kind} ..").to_uppercase()));
        } else if kind == Kind::Sequence {
            vec![self.sequence_alteration()?]
        } else if kind == Kind::View && !self.sees("SET SCHEMA") && self.take("SET") {
            vec![Alteration::SetOptions(self.view_options()?)]
        } else if kind == Kind::View && self.take("RESET") {
            vec![Alteration::SetOptions(
                self.columns()?.into_iter().map(|name| (name, None)).collect(),
            )]
        } else {
            self.list(Self::alteration)?
        };
        if kind == Kind::Sequence && !self.is_at_end() {
            return Err(self.unsupported("ALTER SEQUENCE .."));
        }
        Ok(Definition::Alter { kind, name, if_exists, alterations })
    }

    fn alteration(&mut self) -> Result<Alteration> {
        self.refuse(&["ALTER CONSTRAINT"], "ALTER TABLE")?;
        if self.sees("SET DISTRIBUTED") || self.sees("SET ORDER BY") {
            self.expect("SET")?;
            let distribution = self.after("DISTRIBUTED", Self::distribution)?;
            let order_by = self.after("ORDER BY", Self::order_by)?;
            return Ok(Alteration::SetLayout { distribution, order_by });
        }
        for (verb, alteration) in [
            ("ENABLE", Alteration::EnablePolicies(true)),
            ("DISABLE", Alteration::EnablePolicies(false)),
            ("FORCE", Alteration::ForcePolicies(true)),
            ("NO FORCE", Alteration::ForcePolicies(false)),
        ] {
            if self.take(&format!("{verb} ROW LEVEL SECURITY")) {
                return Ok(alteration);
            }
        }
        let verbs = [
            "RENAME CONSTRAINT",
            "RENAME TO",
            "SET SCHEMA",
            "DROP CONSTRAINT",
            "RENAME",
            "ADD",
            "DROP",
            "ALTER",
        ];
        let verb = self.take_any(&verbs).ok_or_else(|| self.unsupported("ALTER TABLE .."))?;
        if verb == "ADD" && TABLE_CONSTRAINTS.iter().any(|phrase| self.sees(phrase)) {
            return self.table_constraint().map(Alteration::AddConstraint);
        }
        self.take("COLUMN");
        Ok(match verb {
            "RENAME TO" => Alteration::Rename(self.identifier()?),
            "SET SCHEMA" => Alteration::SetSchema(self.identifier()?),
            "RENAME" | "RENAME CONSTRAINT" => {
                let from = self.identifier()?;
                self.expect("TO")?;
                let to = self.identifier()?;
                if verb == "RENAME" {
                    Alteration::RenameColumn { from, to }
                } else {
                    Alteration::RenameConstraint { from, to }
                }
            }
            "ADD" => {
                let (if_not_exists, mut constraints) = (self.take("IF NOT EXISTS"), Vec::new());
                Alteration::AddColumn {
                    column: self.column_spec(&mut constraints)?,
                    constraints,
                    if_not_exists,
                }
            }
            "ALTER" => self.column_alteration()?,
            _ => {
                let (if_exists, name, cascade) =
                    (self.take("IF EXISTS"), self.identifier()?, self.cascade());
                match verb {
                    "DROP" => Alteration::DropColumn { name, if_exists, cascade },
                    _ => Alteration::DropConstraint { name, if_exists, cascade },
                }
            }
        })
    }

    fn column_alteration(&mut self) -> Result<Alteration> {
        let column = self.identifier()?;
        if self.take_any(&["TYPE", "SET DATA TYPE"]).is_some() {
            let (sql_type, precision) = self.column_type()?;
            self.refuse(&["COLLATE"], "ALTER COLUMN")?;
            let using = self.after("USING", Self::kept_expression)?;
            return Ok(Alteration::SetType { column, sql_type, precision, using });
        } else if self.take("RESTART") {
            return self.restart(Some(column));
        } else if self.take("ADD GENERATED") {
            return self.identity().map(|(generated, options)| Alteration::AddIdentity {
                column,
                generated,
                options,
            });
        }
        Ok(match self.take_any(&["SET DEFAULT", "DROP DEFAULT", "SET NOT NULL", "DROP NOT NULL"]) {
            Some("SET DEFAULT") => {
                Alteration::SetDefault { column, default: Some(self.default_value()?) }
            }
            Some("DROP DEFAULT") => Alteration::SetDefault { column, default: None },
            Some(phrase) => Alteration::SetNotNull { column, not_null: phrase == "SET NOT NULL" },
            None => return Err(self.unsupported("ALTER COLUMN ..")),
        })
    }

    pub(super) fn drop(&mut self) -> Result<Definition> {
        let kind = self.kind(&[], "DROP")?;
        self.take_any(if kind == Kind::Index { &["CONCURRENTLY"] } else { &[] });
        let if_exists = self.take("IF EXISTS");
        Ok(Definition::Drop {
            kind,
            if_exists,
            names: self.list(if kind.is_routine() { Self::function_name } else { Self::name })?,
            cascade: self.cascade(),
        })
    }

    pub(super) fn truncate(&mut self) -> Result<Definition> {
        self.take("TABLE");
        let names = self.list(Self::table_name)?;
        let restart =
            self.take_any(&["RESTART IDENTITY", "CONTINUE IDENTITY"]) == Some("RESTART IDENTITY");
        Ok(Definition::Truncate { names, restart, cascade: self.cascade() })
    }

    pub(super) fn cascade(&mut self) -> bool {
        self.take_any(&["CASCADE", "RESTRICT"]) == Some("CASCADE")
    }
}

/// The clauses `DISTRIBUTED` and `ORDER BY`, as the catalog shows them.
pub fn parse_layout(text: &str) -> Result<(Distribution, Vec<String>)> {
    let read = || {
        let mut clauses = Reader::new(text)?;
        let distribution = clauses.after("DISTRIBUTED", Reader::distribution)?;
        let order_by = clauses.after("ORDER BY", Reader::order_by)?;
        clauses.expect_token(Token::EOF)?;
        Ok((distribution.unwrap_or_default(), order_by.unwrap_or_default()))
    };
    read().map_err(|error| SqlError { position: None, ..error })
}
