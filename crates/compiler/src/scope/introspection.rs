//! The catalog as `pg_catalog` and `information_schema` show it.
//!
//! A statement that uses them reads the whole catalog at its snapshot, once, and its plan is not
//! kept. DDL that changes its answer fails its transaction, if that goes on to lock a row that is
//! newer, or to commit a change that others can notice. See `statements::listing`.

use std::sync::Arc;

use understudy_binder::{self as binder, ForeignFunction};
use understudy_catalog::access::{Policy, RowSecurity, denied};
use understudy_catalog::{
    self as catalog, Body, ColumnDefinition, Oid, Relation, SequenceDefinition, Subject,
    TableDefinition, ViewDefinition, ViewOptions,
};
use understudy_introspection::{
    self as shown, Contents, Deferred, Rule, SYSTEM_SCHEMAS, SystemCatalog,
};
use understudy_parser::{SqlText, ast};
use understudy_rows::ColumnId;
use understudy_syntax::{FunctionDefinition, Generated, IndexKind, Kind, Privileges};
use understudy_values::{Result, SqlError};

use super::Scope;

/// The entries that the system tables show. Counters are left out, since `nextval` changes them.
const LISTED_PREFIXES: [&str; 6] =
    ["relation/", "schema/", "comment/", "role/", "rights/", RowSecurity::PREFIX];

/// The system tables and functions that show nothing of what users have defined. Drivers and pools
/// use them all day, and a listing can fail another session's `CREATE TABLE AS`.
const NOT_LISTINGS: [&str; 19] = [
    "pg_am",
    "pg_collation",
    "pg_extension",
    "pg_language",
    "pg_settings",
    "pg_tablespace",
    "pg_type",
    "format_type",
    "getdatabaseencoding",
    "pg_advisory_unlock_all",
    "pg_client_encoding",
    "pg_encoding_to_char",
    "pg_is_in_recovery",
    "pg_size_pretty",
    "pg_type_is_visible",
    "regprocin",
    "regtypein",
    "regtypeout",
    "to_regtype",
];

impl Scope {
    /// The system table that a name means, unless a relation of the user's comes first.
    pub(super) fn system_table(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        match (self.system_schema_of(name)?, name.last()) {
            (Some(_), Some(name))
                if ["pg_authid", "pg_shadow"].contains(&&**name)
                    && !self.is_outlining()
                    && !self.actor()?.is_superuser =>
            {
                Err(denied(format_args!("for table {name}")))
            }
            (Some(schema), Some(name)) => {
                // These show the state of the nodes at this moment, and not a snapshot. Only two
                // of them name the users' tables.
                let is_live = self.live_tables().iter().any(|it| it.name() == (schema, &**name));
                if is_live {
                    self.catalog.note_unrepeatable();
                }
                let inventory = match is_live && !["table_skew", "rollups"].contains(&&**name) {
                    true => self.unrecorded_inventory(),
                    false => self.inventory_for(name),
                };
                Ok(inventory?.table(schema, name))
            }
            _ => Ok(None),
        }
    }

    /// The schema of the system table that a name means.
    pub(super) fn system_schema_of<'n>(&'n self, name: &'n [String]) -> Result<Option<&'n str>> {
        let (schema, name) = self.split(name)?;
        let implicit = name.starts_with("pg_").then_some("pg_catalog");
        let searched = schema.map_or_else(
            || implicit.into_iter().chain(self.relation_path()).collect(),
            |one| vec![one],
        );
        if !searched.iter().any(|schema| SYSTEM_SCHEMAS.contains(schema)) {
            return Ok(None);
        }
        for schema in searched {
            if SYSTEM_SCHEMAS.contains(&schema) && self.is_system_table(schema, name) {
                return Ok(Some(schema));
            } else if self.find_in(schema, name)?.is_some() && self.may_search(self, schema) {
                break;
            }
        }
        Ok(None)
    }

    fn is_system_table(&self, schema: &str, name: &str) -> bool {
        shown::built_in_tables()
            .iter()
            .chain(&self.live_tables())
            .any(|table| table.name() == (schema, name))
    }

    pub(super) fn catalog_function(
        &self,
        name: &str,
        arguments: usize,
    ) -> Result<Option<ForeignFunction>> {
        match self.settings_function(name).or_else(|| self.signal_function(name)) {
            Some(function) => Ok(Some(function)),
            None => shown::catalog_function(name, arguments, || self.inventory_for(name)),
        }
    }

    fn inventory_for(&self, name: &str) -> Result<Arc<SystemCatalog>> {
        if NOT_LISTINGS.contains(&name) { self.unrecorded_inventory() } else { self.inventory() }
    }

    pub(super) fn inventory(&self) -> Result<Arc<SystemCatalog>> {
        LISTED_PREFIXES.iter().for_each(|prefix| self.catalog.note_listing(prefix));
        self.unrecorded_inventory()
    }

    /// For what is computed on the gateway, and shows no definition.
    pub(super) fn unrecorded_inventory(&self) -> Result<Arc<SystemCatalog>> {
        if let Some(inventory) = self.notes.lock().inventories.get(&self.view_path) {
            return Ok(inventory.clone());
        }
        let inventory = SystemCatalog::new(self.contents()?, self.live_tables());
        let mut notes = self.notes.lock();
        notes.dependencies.is_single_use = true;
        notes.inventories.insert(self.view_path.clone(), inventory.clone());
        Ok(inventory)
    }

    /// The answer to `SHOW CREATE`. Anybody may have it, as anybody may read `pg_catalog`.
    pub fn create_statement(&self, kind: Kind, name: &[String]) -> Result<String> {
        let relation = self.require(name)?;
        // As with `ALTER TABLE`, the word `TABLE` also stands for a view.
        if kind != Kind::Table || relation.table().is_none() && relation.view().is_none() {
            relation.expect_kind(kind)?;
        }
        (self.inventory()?.create_statement(relation.oid.0))
            .ok_or_else(|| SqlError::internal("a relation has no definition"))
    }

    fn contents(&self) -> Result<Contents> {
        let user = self.identity.user.to_string();
        let relations = catalog::listed_relations(&self.catalog, &self.identity.temporary_schema)?;
        // Stored SQL is shown when the query runs. The listing covers what that looks up.
        let showing = Arc::new(Scope { catalog: self.catalog.detached(), ..self.fork() });
        let by_oid = relations.iter().map(|relation| (relation.oid, relation)).collect();
        let mut access = understudy_catalog::access::shown_access(
            &self.catalog,
            &self.identity.role,
            &self.identity.login,
            &relations,
        )?;
        for table in &relations {
            showing.show_policies(table, &mut access)?;
        }
        let schema = |(name, oid): (String, Oid)| shown::Schema {
            oid: oid.0,
            comment: catalog::comment(&self.catalog, Subject::Object(oid)),
            name,
        };
        let tables =
            Vec::from_iter(relations.iter().filter_map(|it| Some((it.oid.0, it.table()?.id))));
        let services = self.services.clone();
        let sizes = Deferred::new(move || {
            let bytes = services.live_system().stored_bytes()?;
            Some(tables.iter().filter_map(|(oid, id)| Some((*oid, *bytes.get(id)?))).collect())
        });
        Ok(Contents {
            sizes,
            database: self.identity.database.clone(),
            user,
            schemas: catalog::schemas(&self.catalog)?.into_iter().map(schema).collect(),
            relations: relations
                .iter()
                .filter(|relation| relation.function().is_none())
                .map(|relation| showing.show(relation.clone(), &by_oid, &access))
                .collect(),
            functions: relations.iter().filter_map(|it| self.show_function(it)).collect(),
            search_path: self.schemas_searched(true).map(str::to_owned).collect(),
            temporary_schema: self.identity.temporary_schema.to_string(),
            settings: self
                .variables
                .all()
                .map(|(name, value)| (name.to_owned(), value.to_owned()))
                .collect(),
            access,
        })
    }

    fn show_policies(self: &Arc<Self>, table: &Relation, access: &mut shown::Access) -> Result<()> {
        let RowSecurity { is_enabled, is_forced, policies } =
            RowSecurity::of(&self.catalog, table.oid)?;
        let text = |view: ViewDefinition| {
            let (scope, table) = (self.clone(), table.clone());
            Deferred::new(move || {
                scope.condition_text(&table, &view).unwrap_or(view.query).to_string()
            })
        };
        // A dump finds the names of a policy's roles in `pg_roles`.
        for named in policies.iter().flat_map(|policy| &policy.roles) {
            access.roles.iter_mut().for_each(|role| role.is_listed |= role.oid == named.0);
        }
        let policy = |it: Policy| shown::Policy {
            name: it.name,
            is_permissive: it.is_permissive,
            command: it.commands.names(Privileges::COMMANDS)[0],
            roles: it.roles.iter().map(|role| role.0).collect(),
            using: it.using.map(text),
            check: it.check.map(text),
        };
        if is_enabled || is_forced || !policies.is_empty() {
            let policies = policies.into_iter().map(policy).collect();
            let user = understudy_catalog::access::Actor::of(&self.catalog, &self.identity.role)?;
            let binds_user = !matches!(user.policies_on(&self.catalog, table.oid), Ok(None));
            access.row_security.insert(
                table.oid.0,
                shown::RowSecurity { is_enabled, is_forced, binds_user, policies },
            );
        }
        Ok(())
    }

    fn show_function(&self, relation: &Relation) -> Option<shown::Function> {
        let function = relation.function()?;
        let FunctionDefinition { name, parameters, returns, is_strict, volatility, body, .. } =
            function.clone();
        let reads = catalog::FunctionReads::of(&self.catalog, relation.oid).unwrap_or_default();
        Some(shown::Function {
            oid: relation.oid.0,
            schema: relation.schema.clone(),
            name,
            parameters,
            returns,
            is_strict,
            volatility,
            body: self.body_text(relation.oid, function).unwrap_or(body).to_string(),
            has_return: function.keeps_names,
            uses: uses(&reads.0),
            comment: catalog::comment(&self.catalog, Subject::Object(relation.oid)),
        })
    }

    fn show(
        self: &Arc<Self>,
        relation: Relation,
        all: &ByOid,
        access: &shown::Access,
    ) -> shown::Relation {
        let Relation { oid, schema, name, body } = relation;
        let column = |id: ColumnId, name: &str, sql_type| shown::Column {
            comment: catalog::comment(&self.catalog, Subject::Column(oid, id)),
            ..shown::Column::new(name, sql_type)
        };
        let indexes = if let Body::Table(table) = &body { self.indexes(table) } else { Vec::new() };
        let rows = if let Body::Table(table) = &body {
            self.services.engine().estimated_rows(table.id)
        } else {
            None
        };
        let layout = if let Body::Table(table) = &body { layout_of(table) } else { None };
        let (kind, columns, constraints) = match body {
            Body::Function(_) => unreachable!("functions are listed apart"),
            Body::Sequence(it) => {
                let owner = it.owner.and_then(|(oid, id)| {
                    Some((oid.0, *numbers(table_in(all, oid)?, &[id]).first()?))
                });
                let SequenceDefinition {
                    sql_type, start, increment, least, greatest, cycles, ..
                } = it;
                let sequence =
                    shown::Sequence { sql_type, start, increment, least, greatest, cycles, owner };
                (shown::Kind::Sequence(sequence), Vec::new(), Vec::new())
            }
            Body::Table(table) => {
                let table = Arc::new(table);
                let visible = table.columns.iter().filter(|column| !column.is_hidden());
                let columns = visible.map(|it| {
                    let (default, default_uses) = self.shown_default(it).unzip();
                    shown::Column {
                        not_null: it.not_null,
                        default: default.filter(|_| it.identity.is_none()),
                        default_uses,
                        is_always_generated: it.identity.map(|it| it == Generated::Always),
                        precision: it.precision,
                        ..column(it.id, &it.name, it.sql_type)
                    }
                });
                let kind = table.query.as_ref().map_or(shown::Kind::Table, |view| {
                    shown::Kind::MaterializedView {
                        query: self.shown_query(view.clone()),
                        uses: uses(&view.bindings),
                        uses_keys_of: self.shown_keys(view.clone()),
                        is_populated: table.is_populated,
                        is_incremental: table.is_incremental,
                        rows_as_of: catalog::time_of_rows(&self.catalog, oid).ok().flatten(),
                    }
                });
                (kind, columns.collect(), self.constraints(&table, all))
            }
            Body::View(view) => {
                let columns =
                    (0..).zip(&view.columns).map(|(id, it)| column(ColumnId(id), &it.0, it.1));
                (
                    shown::Kind::View {
                        query: self.shown_query(view.clone()),
                        uses: uses(&view.bindings),
                        uses_keys_of: self.shown_keys(view.clone()),
                        options: ViewOptions::of(&self.catalog, oid).unwrap_or_default().shown(),
                    },
                    columns.collect(),
                    Vec::new(),
                )
            }
        };
        let comment = catalog::comment(&self.catalog, Subject::Object(oid));
        let privileges =
            access.relations.get(&oid.0).map(|it| it.privileges.clone()).unwrap_or_default();
        shown::Relation {
            rows,
            layout,
            oid: oid.0,
            schema,
            name,
            kind,
            columns,
            constraints,
            indexes,
            comment,
            privileges,
        }
    }

    /// An entry whose text can no longer be read is shown as it is, and does not hide the catalog.
    fn shown(&self, text: &SqlText) -> String {
        self.with_relation_names(text).as_ref().unwrap_or(text).to_string()
    }

    fn shown_check(self: &Arc<Self>, table: &Arc<TableDefinition>, nth: usize) -> Deferred {
        let (scope, table) = (self.clone(), table.clone());
        Deferred::new(move || {
            let check = &table.checks[nth];
            scope.shown(table.current_condition(check).as_ref().unwrap_or(&check.condition))
        })
    }

    fn shown_default(self: &Arc<Self>, column: &ColumnDefinition) -> Option<ShownDefault> {
        let text = column.default.clone()?;
        let (scope, copy) = (self.clone(), text.clone());
        let uses = move || {
            catalog::oid_literals(&copy).into_iter().flatten().map(|(_, oid)| oid.0).collect()
        };
        Some((Deferred::new(move || scope.shown(&text)), Deferred::new(uses)))
    }

    fn shown_keys(self: &Arc<Self>, view: ViewDefinition) -> Deferred<Vec<shown::Oid>> {
        let scope = self.clone();
        Deferred::new(move || scope.keys_used(&view).iter().flatten().map(|oid| oid.0).collect())
    }

    fn shown_query(self: &Arc<Self>, view: ViewDefinition) -> Deferred {
        let scope = self.clone();
        Deferred::new(move || scope.view_text(&view).as_ref().unwrap_or(&view.query).to_string())
    }
}

/// A default's text, and the sequences that it calls.
type ShownDefault = (Deferred, Deferred<Vec<shown::Oid>>);

type ByOid<'r> = foldhash::HashMap<Oid, &'r Relation>;

fn table_in<'r>(all: &ByOid<'r>, oid: Oid) -> Option<&'r TableDefinition> {
    all.get(&oid)?.table()
}

/// A clause that would have to name the hidden key is left out, since that is the default.
fn layout_of(table: &TableDefinition) -> Option<shown::Layout> {
    let clause = |words: &str, ids: &[ColumnId]| {
        let is_visible = !ids.is_empty() && numbers(table, ids).len() == ids.len();
        is_visible.then(|| format!("{words} ({})", table.list(ids)))
    };
    let by = clause("BY", &table.distribution);
    let over = table.spread.map(|it| match it.workers {
        1 => "OVER 1 WORKER".to_owned(),
        count => format!("OVER {count} WORKERS"),
    });
    let per = table.spread.and_then(|it| clause("PER", &table.distribution[..it.leading]));
    let distributed = (by.is_some() || over.is_some()).then(|| "DISTRIBUTED".to_owned());
    let clauses = [distributed, by, over, per, clause("ORDER BY", &table.order)];
    let clauses = Vec::from_iter(clauses.into_iter().flatten()).join(" ");
    let is_default =
        table.spread.is_none() && table.distribution == table.key && table.order == table.key;
    (!clauses.is_empty()).then_some(shown::Layout { clauses, is_default })
}

fn uses(bindings: &[catalog::Binding]) -> Vec<shown::Oid> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(
        bindings.iter().map(|binding| binding.oid.0),
    ))
}

/// Clients count the visible columns, from one.
fn numbers(table: &TableDefinition, ids: &[ColumnId]) -> Vec<usize> {
    let visible = || table.columns.iter().filter(|column| !column.is_hidden());
    ids.iter()
        .filter_map(|id| visible().position(|column| column.id == *id))
        .map(|position| position + 1)
        .collect()
}

impl Scope {
    fn constraints(
        self: &Arc<Self>,
        table: &Arc<TableDefinition>,
        all: &ByOid,
    ) -> Vec<shown::Constraint> {
        let constraint = |name: &String, rule, ids: &[ColumnId]| shown::Constraint {
            name: name.clone(),
            rule,
            columns: numbers(table, ids),
        };
        let key = table.key_name.iter().map(|name| constraint(name, Rule::PrimaryKey, &table.key));
        let checks = table.checks.iter().enumerate().map(|(nth, check)| {
            constraint(
                &check.name,
                Rule::Check(self.shown_check(table, nth)),
                &Vec::from_iter(check.columns.iter().map(|(id, _)| *id)),
            )
        });
        let unique = table.indexes.iter().filter(|index| index.kind == IndexKind::UniqueConstraint);
        let unique = unique.map(|index| {
            constraint(
                &index.name,
                Rule::Unique { nulls_are_distinct: index.nulls_are_distinct },
                &index.columns,
            )
        });
        let foreign = table.foreign_keys.iter().filter_map(|key| {
            let (on_delete, on_update) = (key.on_delete.words(), key.on_update.words());
            let columns = numbers(table_in(all, key.parent)?, &key.referenced);
            let reference = shown::Reference {
                table: key.parent.0,
                columns,
                on_delete,
                on_update,
                is_deferred: key.is_deferred,
            };
            Some(constraint(&key.name, Rule::ForeignKey(reference), &key.columns))
        });
        key.chain(checks).chain(unique).chain(foreign).collect()
    }

    fn indexes(&self, table: &TableDefinition) -> Vec<shown::Index> {
        let key = table.key_name.iter().map(|name| shown::Index {
            name: name.clone(),
            is_primary: true,
            is_unique: true,
            columns: numbers(table, &table.key),
            keys: table
                .key
                .iter()
                .map(|&id| table.list(&[id]))
                .map(|name| Deferred::new(|| name))
                .collect(),
            orders: vec![shown::KeyOrder::default(); table.key.len()],
            predicate: None,
            nulls_are_distinct: true,
        });
        // As a key, any expression but a column or a call needs parentheses.
        let key_text = |key: SqlText| {
            Deferred::new(move || match key.expression() {
                Ok(ast::Expr::Identifier(_) | ast::Expr::Function(_) | ast::Expr::Nested(_)) => {
                    key.to_string()
                }
                _ => SqlText::of("(").text(&key).syntax(")").to_string(),
            })
        };
        let others = table.indexes.iter().map(|index| shown::Index {
            name: index.name.clone(),
            is_primary: false,
            is_unique: index.is_unique(),
            columns: index
                .keys
                .iter()
                .map(|key| key.column().and_then(|id| numbers(table, &[id]).pop()).unwrap_or(0))
                .collect(),
            keys: table.keys_of(index).into_iter().map(key_text).collect(),
            orders: (0..index.keys.len())
                .map(|at| index.orders.get(at).copied().unwrap_or_default())
                .map(|it| shown::KeyOrder {
                    descending: it.is_descending,
                    nulls_first: it.has_nulls_first,
                })
                .collect(),
            predicate: index.predicate.as_ref().map(SqlText::to_string),
            nulls_are_distinct: index.nulls_are_distinct,
        });
        key.chain(others).collect()
    }
}
