//! The catalog as `pg_catalog` and `information_schema` show it.
//!
//! A statement that uses them reads the whole catalog at its snapshot, once, and its plan is not kept. Its
//! transaction is not taken to rely on what it read, so looking never causes `40001`.

use std::sync::Arc;

use understudy_dialect::{self as dialect, ForeignFunction, Result, ast, quote_identifier};
use understudy_introspection::{self as shown, Contents, Inventory, Rule, SYSTEM_SCHEMAS};
use understudy_rows::ColumnId;

use super::{Body, Relation, Scope, Subject, TableDefinition};

impl Scope {
    /// The system table that a name means, unless a relation of the user's comes first.
    pub(super) fn system_table(&self, name: &[String]) -> Result<Option<dialect::Relation>> {
        let (schema, name) = self.split(name)?;
        let implicit = name.starts_with("pg_").then_some("pg_catalog");
        let searched =
            schema.map_or_else(|| implicit.into_iter().chain(self.search_path()).collect(), |one| vec![one]);
        if !searched.iter().any(|schema| SYSTEM_SCHEMAS.contains(schema)) {
            return Ok(None);
        }
        for schema in searched {
            if SYSTEM_SCHEMAS.contains(&schema) && self.is_system_table(schema, name) {
                return Ok(self.inventory()?.table(schema, name));
            } else if self.find_in(schema, name)?.is_some() {
                break;
            }
        }
        Ok(None)
    }

    fn is_system_table(&self, schema: &str, name: &str) -> bool {
        shown::built_in_tables().iter().chain(&self.live_tables()).any(|table| table.name() == (schema, name))
    }

    pub(super) fn catalog_function(&self, name: &str, arguments: usize) -> Result<Option<ForeignFunction>> {
        match self.settings_function(name).or_else(|| self.signal_function(name)) {
            Some(function) => Ok(Some(function)),
            None => shown::catalog_function(name, arguments, || self.inventory()),
        }
    }

    pub(super) fn inventory(&self) -> Result<Arc<Inventory>> {
        if let Some(inventory) = &self.notes.lock().inventory {
            return Ok(inventory.clone());
        }
        let inventory = Inventory::new(self.contents()?);
        let mut notes = self.notes.lock();
        notes.dependencies.is_momentary = true;
        Ok(notes.inventory.insert(inventory).clone())
    }

    fn contents(&self) -> Result<Contents> {
        let user = self.identity.user.to_string();
        let access = crate::access::shown_access(&self.catalog, &self.identity.role)?;
        let schema = |(name, oid): (String, super::Oid)| shown::Schema {
            oid: oid.0,
            comment: super::comment(&self.catalog, Subject::Object(oid)),
            name,
        };
        Ok(Contents {
            database: self.identity.database.clone(),
            user,
            schemas: super::schemas(&self.catalog)?.into_iter().map(schema).collect(),
            relations: super::relations(&self.catalog)?
                .into_iter()
                .map(|relation| self.show(relation, &access))
                .collect(),
            search_path: self.schemas_searched(true).map(str::to_owned).collect(),
            temporary_schema: self.identity.temporary_schema.to_string(),
            settings: self.variables.all().map(|(name, value)| (name.to_owned(), value.to_owned())).collect(),
            access,
            system_tables: self.live_tables(),
        })
    }

    fn show(
        &self,
        Relation { oid, schema, name, body }: Relation,
        access: &shown::Access,
    ) -> shown::Relation {
        let column = |id: ColumnId, name: &str, sql_type| shown::Column {
            comment: super::comment(&self.catalog, Subject::Column(oid, id)),
            ..shown::Column::new(name, sql_type)
        };
        let (kind, columns, constraints) = match body {
            Body::Table(table) => {
                let visible = table.columns.iter().filter(|column| !column.is_hidden());
                let columns = visible.map(|it| shown::Column {
                    not_null: it.not_null,
                    default: it.default.clone(),
                    ..column(it.id, &it.name, it.sql_type)
                });
                (shown::Kind::Table, columns.collect(), constraints(&table))
            }
            Body::View(view) => {
                let columns = (0..).zip(&view.columns).map(|(id, it)| column(ColumnId(id), &it.0, it.1));
                let mut uses: Vec<_> = view.bindings.iter().map(|binding| binding.oid.0).collect();
                uses.sort_unstable();
                uses.dedup();
                (shown::Kind::View { query: view.query.clone(), uses }, columns.collect(), Vec::new())
            }
        };
        let comment = super::comment(&self.catalog, Subject::Object(oid));
        let privileges = access.relations.get(&oid.0).map(|it| it.privileges.clone()).unwrap_or_default();
        shown::Relation { oid: oid.0, schema, name, kind, columns, constraints, comment, privileges }
    }
}

fn constraints(table: &TableDefinition) -> Vec<shown::Constraint> {
    let visible = || table.columns.iter().filter(|column| !column.is_hidden());
    let number = |id: &ColumnId| visible().position(|column| column.id == *id).map(|position| position + 1);
    let key = table.key_name.iter().map(|name| shown::Constraint {
        name: name.clone(),
        rule: Rule::PrimaryKey,
        columns: table.key.iter().filter_map(number).collect(),
    });
    let checks = table.checks.iter().map(|check| shown::Constraint {
        name: check.name.clone(),
        rule: Rule::Check(table.current_condition(check)),
        columns: check.columns.iter().filter_map(|(id, _)| number(id)).collect(),
    });
    key.chain(checks).collect()
}

impl TableDefinition {
    /// A check's condition, with its columns' present names.
    fn current_condition(&self, check: &super::Check) -> String {
        let renamed = |known: &str| {
            let (id, _) = check.columns.iter().find(|(_, name)| name == known)?;
            Some(&self.columns.iter().find(|column| column.id == *id)?.name).filter(|name| *name != known)
        };
        match dialect::parse_expression(&check.condition) {
            Ok(mut condition) if check.columns.iter().any(|(_, name)| renamed(name).is_some()) => {
                crate::syntax::build::replace_columns(&mut condition, |_, name| {
                    renamed(name).map(|name| ast::Expr::Identifier(ast::Ident::new(quote_identifier(name))))
                });
                condition.to_string()
            }
            _ => check.condition.clone(),
        }
    }
}
