//! Finding out what a restored or upgraded definition means to this release.
//!
//! Stored SQL is text, so it takes the rules of whichever release reads it. A change that would
//! show something hidden is undone before the restore commits. The rest is only reported, and only
//! afterwards: a backup may be the last copy of its rows, and no definition is worth losing them.

use understudy_binder::Binder;
use understudy_catalog::access::{RoleId, RowSecurity};
use understudy_catalog::error::failed;
use understudy_catalog::{
    self as catalog, Body, Index, IndexKey, Oid, Relation, Table, TableDefinition, oid_literals,
};
use understudy_compiler::expression::Compiler;
use understudy_compiler::scope::{Identity, Needed, Purpose, Scope};
use understudy_formats::Format;
use understudy_syntax::IndexKind;
use understudy_syntax::variables::Variables;
use understudy_transaction::Transaction;
use understudy_values::{Context, Result, SqlError, SqlState};

use super::meanings::{changed_meanings, new_superusers, padded_keys};
use super::{DATABASE_NAME, Database, TableChoice};
use crate::activity::now;
use crate::context::{ClientState, StatementContext};
use crate::statements::{validate_foreign_key, validate_unique_index};

/// A rule that a table's rows must keep together.
enum Key {
    Unique(Index),
    Foreign(String),
}

impl Database {
    /// Before format 8 a whole row in a view, as in `to_json(t)`, lacked the columns that were
    /// added after the view was made. Its readers must not gain them. Gives the warnings.
    pub(super) async fn keep_former_rows(
        &self,
        transaction: &mut Transaction,
    ) -> Result<Vec<String>> {
        let scope = self.context(transaction, &mut administrator()?).scope();
        let rewriting = self.0.services.on_planning_thread(move || {
            let mut rewritten = Vec::new();
            for mut relation in catalog::relations(&scope.catalog)? {
                if let Body::View(view) | Body::Table(TableDefinition { query: Some(view), .. }) =
                    &mut relation.body
                    && let Some(query) = scope.with_former_rows(view)?
                {
                    view.query = query;
                    rewritten.push(relation);
                }
            }
            Ok(rewritten)
        });
        let store = |relation: &Relation| {
            catalog::store(transaction, relation);
            let title = title(relation);
            format!("{title} was rewritten, so that its whole rows gain no newer columns")
        };
        Ok(rewriting.await?.iter().map(store).collect())
    }

    /// Binds every definition of a restore that has committed, and tests its keys on its rows.
    /// Gives the warnings, and how many of them are of broken keys.
    pub async fn review_restore(
        &self,
        choice: Option<&TableChoice>,
        rules: Format,
    ) -> Result<(Vec<String>, usize)> {
        self.review(choice, rules, true).await
    }

    /// The same after an upgrade in place. Rows are read only where a definition is in doubt.
    pub async fn review_upgrade(&self, rules: Format) -> Result<Vec<String>> {
        Ok(self.review(None, rules, false).await?.0)
    }

    async fn review(
        &self,
        choice: Option<&TableChoice>,
        rules: Format,
        tests_every_key: bool,
    ) -> Result<(Vec<String>, usize)> {
        let mut broken_keys = 0;
        let (mut transaction, mut warnings) = (self.begin_reading().await?, Vec::new());
        let scope = self.context(&mut transaction, &mut administrator()?).scope();
        let mut relations = catalog::relations(transaction.catalog())?;
        if rules < Format(9) && choice.is_none() {
            warnings.extend(new_superusers(transaction.catalog())?);
        }
        drop(transaction);
        let is_chosen = |it: &Relation| {
            choice.is_none_or(|choice| (&it.schema, &it.name) == (&choice.new.0, &choice.new.1))
        };
        relations.retain(|it| !it.is_temporary() && is_chosen(it));
        for relation in relations {
            let (scope, own) = (scope.fork(), relation.clone());
            let binding = self.0.services.on_planning_thread(move || {
                let mut found = broken_parts(&scope, &own)?;
                found.extend(changed_meanings(&scope, &own, rules)?);
                Ok((found, keys_of(&scope, &own, rules < Format(8))?))
            });
            let unchecked = |error| format!("could not be checked: {}", words(&error));
            let (mut found, keys) =
                binding.await.unwrap_or_else(|error| (vec![unchecked(error)], Vec::new()));
            let is_tested = tests_every_key || !found.is_empty();
            for key in keys.into_iter().filter(|_| is_tested) {
                match self.test_key(&relation, key).await {
                    Ok(()) => {}
                    Err(error) if error.state.code().starts_with("23") => {
                        broken_keys += 1;
                        found.push(format!("has rows that break a key: {}", words(&error)));
                    }
                    Err(error) => found.push(format!("has a key that {}", unchecked(error))),
                }
            }
            warnings.extend(found.iter().map(|it| format!("{} {it}", title(&relation))));
        }
        Ok((warnings, broken_keys))
    }

    /// Each has a transaction of its own, so that none holds an old snapshot for long.
    async fn test_key(&self, relation: &Relation, key: Key) -> Result<()> {
        let (mut transaction, mut client) = (self.begin_reading().await?, administrator()?);
        let context = &mut self.context(&mut transaction, &mut client);
        let table = context.scope().table_of(relation.oid)?;
        match key {
            Key::Unique(index) => validate_unique_index(context, &table, &index).await,
            Key::Foreign(name) => validate_foreign_key(context, table.oid, name).await,
        }
    }

    pub(super) async fn begin_reading(&self) -> Result<Transaction> {
        let mut transaction = self.0.services.coordinator().begin();
        transaction.next_statement().await.map_err(failed)?;
        Ok(transaction)
    }

    pub(super) fn context<'s>(
        &'s self,
        transaction: &'s mut Transaction,
        client: &'s mut ClientState,
    ) -> StatementContext<'s> {
        let (Variables { time_zone, is_day_first, .. }, now) = (client.variables.clone(), now());
        let evaluation = Context { time_zone, is_day_first, now, statement_start: now };
        let (services, plans) = (&self.0.services, &*self.0.plans);
        StatementContext { services, plans, transaction, client, evaluation, can_restart: false }
    }
}

/// Stands for a session of the first superuser.
pub(super) fn administrator() -> Result<ClientState> {
    let identity =
        Identity { is_superuser: true, ..Identity::of(RoleId::administrator(), DATABASE_NAME) };
    ClientState::new(identity, &[], Default::default())
}

pub(super) fn title(relation: &Relation) -> String {
    format!("{} {}.{}", relation.kind(), relation.schema, relation.name)
}

fn words(error: &SqlError) -> String {
    let detail = error.detail.as_ref().map_or(String::new(), |detail| format!(". {detail}"));
    format!("{} ({}){detail}", error.message, error.state.code())
}

/// Binds each text of a relation as a statement that used it would. Nothing is evaluated.
fn broken_parts(scope: &Scope, relation: &Relation) -> Result<Vec<String>> {
    let checking = || scope.fork().with_purpose(Purpose::Checking).needing(Needed::Definitions);
    let mut found = Vec::new();
    let mut note = |part: String, outcome: Result<()>| {
        found.extend(outcome.err().map(|error| format!("{part}does not work: {}", words(&error))));
    };
    if let Some(view) = relation.view() {
        note(
            String::new(),
            checking().bind_view((relation.oid, &relation.name), view, &[], None).map(drop),
        );
    }
    if let Some(function) = relation.function() {
        let mut scope = checking();
        scope.environment.search_path = [relation.schema.clone(), "public".to_owned()].into();
        let function = scope.for_binder(relation.oid, &relation.schema, function);
        let mut binder = Binder::new(&scope, scope.context, &[]);
        note(String::new(), function.and_then(|function| binder.check_function(&function)));
    }
    if relation.table().is_some() {
        let (table, scope) = (Table::new(relation.clone())?, checking());
        let compiler = || Compiler::new(&scope, &[]);
        let columns = table.definition.columns.iter().enumerate();
        for (position, column) in columns.filter(|(_, column)| column.default.is_some()) {
            let target = table.target(position);
            let compile = |default| compiler().compile(&default, &[], Some(&target)).map(drop);
            let part = format!("has a default for \"{}\" that ", column.name);
            let mut named = column.default.iter().flat_map(oid_literals).flatten();
            let found = named.try_for_each(|(_, oid)| match scope.find_oid(oid)? {
                None if oid.0 > Oid::numbered(0).0 => {
                    Err(SqlState::UNDEFINED_TABLE.error("it names a relation that was dropped"))
                }
                _ => Ok(()),
            });
            note(part, table.default_of(position).and_then(compile).and(found));
        }
        for check in &table.definition.checks {
            let compiled = table.condition_of(check).and_then(|(condition, columns)| {
                compiler().condition(&condition, &[table.known_as(&columns)]).map(drop)
            });
            note(format!("has a check \"{}\" that ", check.name), compiled);
        }
        for index in &table.definition.indexes {
            let compiled = table.index_expressions(index, &table.name).and_then(|(keys, test)| {
                let compile = |it| compiler().compile(it, &[table.called(&table.name)], None);
                keys.iter().chain(&test).map(compile).try_for_each(|it| it.map(drop))
            });
            note(format!("has an index \"{}\" that ", index.name), compiled);
        }
        for policy in RowSecurity::of(&scope.catalog, relation.oid)?.policies {
            let bind = |it| checking().bind_view((relation.oid, &relation.name), it, &[], None);
            let bound = policy.conditions().try_for_each(|condition| bind(condition).map(drop));
            note(format!("has a policy \"{}\" that ", policy.name), bound);
        }
    }
    Ok(found)
}

/// The keys that storing the rows has not proved.
fn keys_of(scope: &Scope, relation: &Relation, has_old_rules: bool) -> Result<Vec<Key>> {
    let Some(table) = relation.table().filter(|it| it.is_populated) else { return Ok(Vec::new()) };
    let unique = table.indexes.iter().filter(|index| index.is_unique()).cloned();
    let mut keys = Vec::from_iter(unique.map(Key::Unique));
    if has_old_rules {
        keys.extend(padded_keys(scope, table)?.iter().map(|key| Key::Foreign(key.name.clone())));
        // Storage tells arrays apart by their text, and `{0}` now equals `{-0}`.
        let is_array = |&id| table.columns[table.position_of(id)].sql_type.element().is_some();
        if let Some(name) = table.key_name.clone().filter(|_| table.key.iter().any(is_array)) {
            keys.push(Key::Unique(Index {
                name,
                kind: IndexKind::UniqueConstraint,
                keys: table.key.iter().copied().map(IndexKey::Column).collect(),
                predicate: None,
                columns: table.key.clone(),
                nulls_are_distinct: true,
                orders: Vec::new(),
            }));
        }
    }
    Ok(keys)
}
