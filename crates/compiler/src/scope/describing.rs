//! One relation or function at a time, in the form that the system tables show.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use understudy_binder::Returns;
use understudy_catalog::access::{Policy, RowSecurity, ShownRights};
use understudy_catalog::{
    self as catalog, Body, ColumnDefinition, Entries, Oid, Relation, SequenceDefinition, Subject,
    TableDefinition, ViewDefinition, ViewOptions,
};
use understudy_introspection::{self as shown, Deferred, Described, Directory, Rule};
use understudy_parser::{SqlText, ast};
use understudy_rows::ColumnId;
use understudy_syntax::{
    FunctionDefinition, Generated, IndexKind, Mode, Parameter, Privileges, ProcedureDefinition,
};
use understudy_values::{Result, SqlError, SqlType};

use super::Scope;
use crate::directory::{layout_of, numbers};

pub(super) struct Describer {
    scope: Arc<Scope>,
    rights: OnceLock<Result<ShownRights>>,
}

impl Describer {
    pub fn new(scope: Scope) -> Describer {
        Describer { scope: Arc::new(scope), rights: OnceLock::new() }
    }

    fn rights(&self) -> Result<&ShownRights> {
        let Scope { catalog, identity, .. } = &*self.scope;
        let rights = || ShownRights::new(catalog, &identity.role, &identity.login);
        self.rights.get_or_init(rights).as_ref().map_err(SqlError::clone)
    }
}

impl shown::Describer for Describer {
    fn directory(&self, first: &dyn Fn() -> Directory) -> Result<Directory> {
        self.scope.services.directories().of(&self.scope.catalog, first)
    }

    fn describe(&self, oid: shown::Oid) -> Result<Described> {
        let (scope, rights) = (&self.scope, self.rights()?);
        let relation = scope.catalog.decoded::<Relation>(catalog::relation_key(Oid(oid)))?;
        let relation =
            relation.ok_or_else(|| SqlError::internal("the directory is out of date"))?;
        let access = rights.on_relation(&relation)?;
        if let Some(procedure) = relation.procedure() {
            return Ok(Described::Function(Box::new(
                scope.show_procedure(&relation, procedure, access),
            )));
        } else if let Some(function) = relation.function() {
            return Ok(Described::Function(Box::new(
                scope.show_function(&relation, function, access),
            )));
        }
        let (row_security, privileges) =
            (scope.show_policies(&relation, rights)?, access.privileges.clone());
        let relation = shown::Relation { row_security, privileges, access, ..scope.show(relation) };
        Ok(Described::Relation(Box::new(relation)))
    }

    fn schemas(&self) -> Result<Vec<shown::Schema>> {
        let schema = |(name, oid): (String, Oid)| shown::Schema {
            oid: oid.0,
            comment: catalog::comment(&self.scope.catalog, Subject::Object(oid)),
            name,
        };
        Ok(catalog::schemas(&self.scope.catalog)?.into_iter().map(schema).collect())
    }

    fn has_temporary_relations(&self) -> bool {
        !catalog::names_in(&self.scope.catalog, &self.scope.identity.temporary_schema).is_empty()
    }

    fn access(&self) -> Result<shown::Access> {
        self.rights()?.access()
    }

    fn roles_in_policies(&self) -> Result<Vec<shown::Oid>> {
        let policies =
            RowSecurity::scan(&self.scope.catalog)?.into_iter().flat_map(|it| it.1.policies);
        let roles = policies.flat_map(|policy| policy.roles).map(|role| role.0);
        Ok(Vec::from_iter(std::collections::BTreeSet::from_iter(roles)))
    }

    fn privileges(&self, role: Option<&str>, on: shown::Subject) -> Result<Vec<shown::Privilege>> {
        self.rights()?.privileges(role, on)
    }

    fn sizes(&self) -> Option<BTreeMap<shown::Oid, u64>> {
        let bytes = self.scope.services.live_system().stored_bytes()?;
        let sizes = self.scope.catalog.scan("relation/").filter_map(|(key, entry)| {
            Some((catalog::oid_in_key(key)?.0, *bytes.get(&entry.table?)?))
        });
        Some(sizes.collect())
    }
}

impl Scope {
    fn show_policies(
        self: &Arc<Self>,
        table: &Relation,
        rights: &ShownRights,
    ) -> Result<shown::RowSecurity> {
        let RowSecurity { is_enabled, is_forced, policies } =
            RowSecurity::of(&self.catalog, table.oid)?;
        let text = |view: ViewDefinition| {
            let (scope, table) = (self.clone(), table.clone());
            Deferred::new(move || {
                scope.condition_text(&table, &view).unwrap_or(view.query).to_string()
            })
        };
        let policy = |it: Policy| shown::Policy {
            name: it.name,
            is_permissive: it.is_permissive,
            command: it.commands.names(Privileges::COMMANDS)[0],
            roles: it.roles.iter().map(|role| role.0).collect(),
            using: it.using.map(text),
            check: it.check.map(text),
        };
        let binds_user = (is_enabled || is_forced || !policies.is_empty())
            && !matches!(rights.actor().policies_on(&self.catalog, table.oid), Ok(None));
        let policies = policies.into_iter().map(policy).collect();
        Ok(shown::RowSecurity { is_enabled, is_forced, binds_user, policies })
    }

    fn show_function(
        &self,
        relation: &Relation,
        function: &FunctionDefinition,
        access: shown::ObjectAccess,
    ) -> shown::Function {
        let FunctionDefinition { name, parameters, returns, is_strict, volatility, body, .. } =
            function.clone();
        let reads = catalog::FunctionReads::of(&self.catalog, relation.oid).unwrap_or_default();
        shown::Function {
            access,
            oid: relation.oid.0,
            schema: relation.schema.clone(),
            name,
            parameters,
            returns,
            is_strict,
            volatility,
            body: self.body_text(relation.oid, function).unwrap_or(body).to_string(),
            has_return: function.keeps_names,
            defaults: function.defaults.iter().map(|text| self.shown(text)).collect(),
            procedure: None,
            uses: uses(&reads.0),
            comment: catalog::comment(&self.catalog, Subject::Object(relation.oid)),
        }
    }

    fn show_procedure(
        &self,
        relation: &Relation,
        procedure: &ProcedureDefinition,
        access: shown::ObjectAccess,
    ) -> shown::Function {
        let ProcedureDefinition {
            name,
            parameters,
            is_plpgsql,
            body,
            is_security_definer,
            settings,
        } = procedure.clone();
        let mode = |parameter: &Parameter| match parameter.mode {
            Mode::In => "i",
            Mode::Out => "o",
            Mode::InOut => "b",
        };
        let modes = parameters.iter().map(mode).collect();
        shown::Function {
            access,
            oid: relation.oid.0,
            schema: relation.schema.clone(),
            name,
            defaults: parameters
                .iter()
                .flat_map(|it| &it.default)
                .map(|it| self.shown(it))
                .collect(),
            parameters: parameters.into_iter().map(|it| (it.name, it.sql_type)).collect(),
            returns: Returns::Value(SqlType::Void),
            is_strict: false,
            volatility: 'v',
            body,
            has_return: false,
            procedure: Some(shown::Procedure { modes, is_plpgsql, is_security_definer, settings }),
            uses: Vec::new(),
            comment: catalog::comment(&self.catalog, Subject::Object(relation.oid)),
        }
    }

    /// Without what concerns access to it.
    fn show(self: &Arc<Self>, relation: Relation) -> shown::Relation {
        let Relation { oid, schema, name, body } = relation;
        let has_comments = catalog::has_comments(&self.catalog, oid);
        let comment = |subject| has_comments.then(|| catalog::comment(&self.catalog, subject))?;
        let column = |id: ColumnId, name: &str, sql_type| shown::Column {
            comment: comment(Subject::Column(oid, id)),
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
            Body::Function(_) | Body::Procedure(_) => unreachable!("functions are listed apart"),
            Body::Sequence(it) => {
                let owner = it
                    .owner
                    .and_then(|(oid, id)| Some((oid.0, *self.numbers_in(oid, &[id])?.first()?)));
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
                (kind, columns.collect(), self.constraints(&table))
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
        let (comment, plain) = (
            comment(Subject::Object(oid)),
            shown::Relation::new(oid.0, (&schema, &name), kind, columns),
        );
        shown::Relation { rows, layout, constraints, indexes, comment, ..plain }
    }

    /// The numbers of some of another table's columns.
    fn numbers_in(&self, table: Oid, ids: &[ColumnId]) -> Option<Vec<usize>> {
        let relation = self.catalog.decoded::<Relation>(catalog::relation_key(table)).ok()??;
        Some(numbers(relation.table()?, ids))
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

fn uses(bindings: &[catalog::Binding]) -> Vec<shown::Oid> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(
        bindings.iter().map(|binding| binding.oid.0),
    ))
}

impl Scope {
    fn constraints(self: &Arc<Self>, table: &Arc<TableDefinition>) -> Vec<shown::Constraint> {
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
            let columns = self.numbers_in(key.parent, &key.referenced)?;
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
