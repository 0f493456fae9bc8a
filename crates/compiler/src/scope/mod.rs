//! Name resolution: what names mean to one statement, and whether its user may use what they name.
//!
//! Every name of a table or view is resolved by [`Scope::find`]. A scope records each catalog entry
//! that it looks up, whether present or absent. A plan made in it stays valid for as long as those
//! entries and the [`Environment`] are the same, whatever else has changed. So one analyst's
//! scratch table does not invalidate everybody's plans.

mod advisory;
mod binding;
mod call_names;
mod changes;
mod checks;
mod column_uses;
mod describing;
mod functions;
mod history;
mod identity;
mod incremental;
mod introspection;
mod live;
mod namesakes;
mod past_columns;
mod past_privileges;
mod policies;
mod policy_text;
mod restrictions;
mod sequence_functions;
mod snapshots;
mod sql_functions;
mod stored_sql;
mod target;
mod view_text;
mod views;
mod volatile_reads;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::LogicalPlan;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use understudy_binder::{self as binder, RelationColumn};
use understudy_catalog::access::{Actor, Object, RoleId};
use understudy_catalog::sequences::{Drawer, Draws};
use understudy_catalog::{
    self as catalog, BUILT_IN_SCHEMAS, Binding, Body, Entries, ForeignKey, Oid, Relation,
    TEMPORARY_PREFIX, Table, decode,
};
use understudy_formats::Encoded;
use understudy_introspection::SystemCatalog;
use understudy_placement::Timestamp;
use understudy_rows::{ColumnId, TableId};
use understudy_syntax::Privileges;
use understudy_syntax::variables::{PendingSettings, Variables};
use understudy_transaction::{Catalog, Transaction};
use understudy_values::{Context, Result, SqlError, SqlState, TimeZone};

pub use checks::OWN_NAMES;
pub use column_uses::TablePart;
pub use history::PastTimes;
pub use identity::Identity;
pub use incremental::ViewUse;
pub use policies::RowTest;
pub use sequence_functions::{LastDraw, LastSequenceValues, SequenceUses};
pub use snapshots::ExportedSnapshots;
pub use stored_sql::next_value_of;
pub use target::{GUARDED_TARGET, Guard};
use understudy_functions::Effects;
pub use volatile_reads::VolatileReads;

use crate::services::Services;

/// The points in time that a session's scopes share, and that change while those are in use.
pub struct Moments {
    /// When the client last sent a statement, or more rows for one.
    pub last_request: Mutex<Instant>,
    /// What the times of `AS OF` mean in the running transaction.
    pub as_of: Mutex<PastTimes>,
    /// Where the running statement has got to in each sequence.
    pub draws: Mutex<Draws>,
}

impl Default for Moments {
    fn default() -> Moments {
        Moments {
            last_request: Mutex::new(Instant::now()),
            as_of: Mutex::new(PastTimes::from_now()),
            draws: Mutex::default(),
        }
    }
}

/// The state of a session that decides what a statement's text means. Sessions that agree on it
/// share plans.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Environment {
    pub user: Arc<str>,
    pub role: Oid,
    /// The history shows a plan, with the constants of its first run, by who logged in.
    pub login: Oid,
    pub search_path: Arc<[String]>,
    /// Present once the session has put something in it.
    pub temporary_schema: Option<Arc<str>>,
    pub time_zone: TimeZone,
    pub is_day_first: bool,
    pub forbids_optional_rules: bool,
    pub view_use: ViewUse,
    /// `row_security` is off, so a policy that would apply is an error.
    pub refuses_policies: bool,
    /// When and in which zone the statement was prepared, if its literals would now be read
    /// otherwise.
    pub prepared_in: Option<Context>,
}

/// The catalog entries from which a plan was made.
#[derive(Clone, Debug, Default)]
pub struct Dependencies {
    entries: HashMap<String, Option<Encoded>>,
    /// The keys of the names that a [restriction](restrictions) uses, and of what has taken those.
    watched_keys: HashSet<String>,
    temporary_tables: Vec<TableId>,
    /// Those whose rows `FOR UPDATE` or `FOR SHARE` locks.
    pub locked_tables: Vec<TableId>,
    /// The entries of each table's incremental views, on which a transaction does not rely.
    views: HashMap<Oid, Vec<Encoded>>,
    /// Whether the plan holds the time, or a fact about the session, as a constant, and so must not
    /// be used again.
    pub is_single_use: bool,
    /// Whether it selects from a table or a view, which may be one of the system's.
    pub reads_rows: bool,
    /// Whether it makes a call that must come at its proper time, such as one of `setval`. For
    /// `nextval` any time will do, since sequences promise no order.
    pub has_effects: bool,
    /// Present if it calls `nextval` or `setval`.
    pub drawer: Option<Drawer>,
    pub volatile_reads: VolatileReads,
    /// The most that any view in it hides from its user.
    pub concealment: Concealment,
    /// Whether it changes a table of which its user may not read every row and column.
    has_guarded_target: bool,
}

/// How much of a plan must not be shown, because it reads through a view what its user may not
/// read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concealment {
    #[default]
    Nothing,
    /// How it ran. Its runtime filters hold values of hidden rows, and its counts include them.
    Execution,
    /// The plan's shape too, which follows from the hidden rows' statistics.
    Everything,
}

/// Whether the running statement has touched rows that its user may not read. The conditions that
/// its plans gain as they run can hold their values, so the history must not show those plans.
/// Every scope of a session shares the mark, whatever kind of statement it binds for.
#[derive(Clone, Default)]
pub struct HiddenRows(Arc<AtomicBool>);

impl HiddenRows {
    pub fn mark(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Reads the mark, and clears it for the next statement.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

/// How a query reads a relation, and so all the tables beneath it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    Plain,
    /// Only the tables in a view's `FROM` are locked with it.
    Locking,
    AsOf(Timestamp),
}

impl Reading {
    fn at(time: Option<Timestamp>) -> Reading {
        time.map_or(Reading::Plain, Reading::AsOf)
    }

    fn time(self) -> Option<Timestamp> {
        if let Reading::AsOf(time) = self { Some(time) } else { None }
    }
}

/// Why a text is being bound.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Purpose {
    #[default]
    Running,
    /// To find its mistakes. The time of an `AS OF` is not computed.
    Checking,
    /// To learn which columns it uses. A relation is then only a list of columns, and so takes no
    /// privilege. Without `binds_bodies`, a function is only its signature.
    Outlining { binds_bodies: bool },
}

/// How much must be there of what a text names. A plan may be run only if that was the rows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Needed {
    #[default]
    Rows,
    /// A materialized view need not have been populated.
    Definitions,
    /// Moreover, a function that is called is only its signature.
    Signatures,
}

impl Dependencies {
    /// Whether the transaction sees the same entries. Looking them up also adds them to its reads.
    pub fn are_valid_in(&self, transaction: &Transaction) -> bool {
        let has_same_views = |(&table, views): (&Oid, &Vec<Encoded>)| {
            catalog::incremental_views_of(transaction.catalog(), table) == *views
        };
        let catalog = transaction.catalog();
        let is_outdated = |key: &String| catalog.changed_later(key).is_some();
        !self.is_single_use
            && self.are_unchanged_in(transaction)
            && !(catalog.has_later_changes() && self.keys_of_rules().any(is_outdated))
            && self.views.iter().all(has_same_views)
    }

    /// Whether nothing was looked up, so that any catalog would do.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && !self.is_single_use
    }

    /// The keys whose changes since the snapshot may forbid the plan.
    pub fn keys_of_rules(&self) -> impl Iterator<Item = &String> {
        self.entries.keys().filter(|key| !catalog::is_name(key)).chain(&self.watched_keys)
    }

    pub fn are_unchanged_in(&self, transaction: &Transaction) -> bool {
        let catalog = transaction.catalog();
        (self.entries.iter())
            .all(|(key, value)| catalog.get(key).map(|entry| &entry.value) == value.as_ref())
    }

    /// Removes from an error of the plan what may quote a value that is kept from its user.
    pub fn redacted(&self, mut error: SqlError) -> SqlError {
        error.detail.take_if(|_| self.has_guarded_target);
        error
    }

    /// Tells the transaction which of the plan's tables are temporary, and so need no locks.
    pub fn declare_private(&self, transaction: &mut Transaction) {
        self.temporary_tables.iter().for_each(|&table| transaction.mark_private(table));
    }
}

/// A statement's view of the catalog and the session. It owns all that it needs, so that planning
/// can move to another thread.
pub struct Scope {
    pub services: Services,
    pub catalog: Catalog,
    pub moments: Arc<Moments>,
    pub identity: Arc<Identity>,
    pub environment: Environment,
    pub variables: Variables,
    pub pending_settings: PendingSettings,
    pub context: Context,
    pub notes: Arc<Mutex<Notes>>,
    pub hidden_rows: HiddenRows,
    /// [Within a view](Scope::within_view), the schemas that are searched in place of the session's
    /// path and its temporary schema.
    pub view_path: Option<Arc<[String]>>,
    /// A table that is outlined without its primary key, to find what needs that.
    pub keyless_table: Option<Oid>,
}

/// What a scope has learned, or been told, while its statement is bound.
#[derive(Default)]
pub struct Notes {
    pub dependencies: Dependencies,
    /// The relations that the statement itself names.
    pub bindings: Vec<Binding>,
    provided: HashMap<String, binder::Relation>,
    /// For an internal statement, the only relations that it may use, and its privileges on them.
    pub confinement: Option<Vec<(Oid, Privileges)>>,
    /// What is being compiled will run on a thread that carries commits, and so must not call a
    /// sequence.
    pub cannot_wait: bool,
    pub uses_sequences: bool,
    /// Whether it calls `understudy.changes`, whose table a stored query could not follow.
    pub reads_changes: bool,
    /// Whether a view has columns that its reader may not use. They must be optimized away, since
    /// an error in computing one may quote it.
    pub has_denied_expressions: bool,
    /// Those of a statement that is being [bound again](Scope::bind_statement), for its views.
    pub effects: Effects,
    /// How many calls of `currval` and `lastval` have been bound.
    pub sequence_reads: usize,
    /// Numbers that other parts of `WITH` have drawn, which PostgreSQL may not yet have drawn when
    /// this part calls `currval` or `lastval`. A call that would give one is refused.
    pub drawn_early: Vec<LastDraw>,
    /// The plan is generic, so `now()` is one of its parameters, even within a view.
    pub leaves_now_open: bool,
    pub purpose: Purpose,
    needed: Needed,
    /// Set if the scope's catalog is an earlier one. A sequence is used as it is now.
    pub present_catalog: Option<Catalog>,
    policy_tests: policies::PolicyTests,
    /// The innermost one that is being bound.
    restriction: Option<restrictions::Restriction>,
    /// The functions written in SQL that are called, even within views.
    called: Vec<Oid>,
    /// Whether the body of one of them names a relation.
    pub reads_in_function: bool,
    /// By the scope's `view_path`, since the catalog's functions look names up.
    inventories: HashMap<Option<Arc<[String]>>, Arc<SystemCatalog>>,
}

impl Scope {
    /// Lets a lowered statement select from rows that it computes itself, by the name
    /// [`build::provided`].
    pub fn provide(&self, name: &str, rows: LogicalPlan, columns: Vec<RelationColumn>) {
        self.notes.lock().provided.insert(name.to_owned(), computed(rows, columns));
    }

    /// Whether rows have been [provided](Self::provide) by this name.
    pub fn is_provided(&self, name: &str) -> bool {
        self.notes.lock().provided.contains_key(name)
    }

    /// A scope with the same meanings and notes of its own.
    pub fn fork(&self) -> Scope {
        Scope {
            services: self.services.clone(),
            catalog: self.catalog.clone(),
            moments: self.moments.clone(),
            identity: self.identity.clone(),
            environment: self.environment.clone(),
            variables: self.variables.clone(),
            pending_settings: self.pending_settings.clone(),
            context: self.context,
            notes: Arc::default(),
            hidden_rows: self.hidden_rows.clone(),
            view_path: self.view_path.clone(),
            keyless_table: self.keyless_table,
        }
    }

    pub fn with_purpose(self, purpose: Purpose) -> Scope {
        self.notes.lock().purpose = purpose;
        self
    }

    pub fn needing(self, needed: Needed) -> Scope {
        self.notes.lock().needed = needed;
        self
    }

    fn needed(&self) -> Needed {
        let notes = self.notes.lock();
        match notes.purpose {
            Purpose::Outlining { binds_bodies: false } => Needed::Signatures,
            _ => notes.needed,
        }
    }

    fn is_outlining(&self) -> bool {
        matches!(self.notes.lock().purpose, Purpose::Outlining { .. })
    }

    /// The same scope with another [`view_path`](Scope::view_path).
    fn with_view_path(&self, view_path: Option<Arc<[String]>>) -> Scope {
        Scope { notes: self.notes.clone(), view_path, ..self.fork() }
    }

    /// A scope for SQL that `owner` wrote, and that this session merely causes to run. It has the
    /// owner's privileges and `current_user`, and cannot change this session's settings.
    pub fn as_role(&self, owner: RoleId) -> Scope {
        if owner == self.identity.role {
            return self.fork();
        }
        let identity = Identity {
            caller: self.identity.caller.clone().or_else(|| Some(self.identity.role.clone())),
            session: self.identity.session.clone(),
            login: self.identity.login.clone(),
            is_superuser: self.identity.is_superuser,
            process_id: self.identity.process_id,
            advisory: self.identity.advisory.clone(),
            ..Identity::of(owner, &self.identity.database)
        };
        let environment = Environment {
            user: identity.user.clone(),
            role: identity.role.oid,
            // A name that is resolved late, as in `nextval(text)`, is not the caller's to redirect.
            search_path: ["$user", "public"].map(String::from).into(),
            temporary_schema: None,
            ..self.environment.clone()
        };
        Scope {
            identity: Arc::new(identity),
            environment,
            pending_settings: PendingSettings::default(),
            ..self.fork()
        }
    }

    /// Calls `compile`, allowing or forbidding functions that may [wait](Notes::cannot_wait).
    pub fn with_waiting<T>(&self, can_wait: bool, compile: impl FnOnce() -> T) -> T {
        let before = std::mem::replace(&mut self.notes.lock().cannot_wait, !can_wait);
        let compiled = compile();
        self.notes.lock().cannot_wait = before;
        compiled
    }

    pub fn find(&self, name: &[String]) -> Result<Option<Relation>> {
        let (schema, name) = self.split(name)?;
        if let Some(schema) = schema {
            return self.find_in(schema, name);
        }
        for schema in self.relation_path() {
            if let Some(relation) = self.find_in(schema, name)?
                && self.may_search(self, schema)
            {
                return Ok(Some(relation));
            }
        }
        Ok(None)
    }

    /// Whether a schema counts in the search path, as it does unless the user lacks `USAGE` on it.
    /// Within a view the reader's privileges have no say in what a name means.
    pub fn may_search(&self, catalog: &impl Entries, schema: &str) -> bool {
        // A role that has been dropped is better told that it may not use what it names.
        let is_let_in = |actor: Actor| {
            let held = actor.holds(catalog, Object::Schema(schema));
            actor.roles().is_empty() || held.is_ok_and(|held| held.include(Privileges::USAGE))
        };
        self.view_path.is_some()
            || schema.starts_with(TEMPORARY_PREFIX)
            || Actor::of(catalog, &self.identity.role).is_ok_and(is_let_in)
    }

    pub fn find_in(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        understudy_values::checkpoint()?;
        self.entry(catalog::name_key(schema, name))
            .map_or(Ok(None), |oid| self.find_oid(decode(&oid)?))
    }

    pub fn find_oid(&self, oid: Oid) -> Result<Option<Relation>> {
        self.watch_object(oid);
        let relation = self
            .entry(catalog::relation_key(oid))
            .map(|value| decode::<Relation>(&value))
            .transpose()?;
        if let Some(relation @ Relation { body: Body::Table(table), .. }) = &relation
            && relation.is_temporary()
        {
            self.notes.lock().dependencies.temporary_tables.push(table.id);
        }
        Ok(relation)
    }

    /// Fails for another session's temporary relation, which an oid can reach although no name
    /// does.
    pub fn ensure_reachable(&self, relation: &Relation) -> Result<()> {
        match relation.is_temporary() && relation.schema != *self.identity.temporary_schema {
            true => Err(others_temporary()),
            false => Ok(()),
        }
    }

    pub fn require(&self, name: &[String]) -> Result<Relation> {
        let missing =
            || SqlError::no_relation(name, &binder::Catalog::relations_beside(self, name));
        self.find(name)?.ok_or_else(missing)
    }

    /// A relation that another's entry names, and that therefore exists.
    pub fn relation_of(&self, oid: Oid) -> Result<Relation> {
        self.find_oid(oid)?
            .ok_or_else(|| SqlError::internal(format!("the catalog lacks relation {}", oid.0)))
    }

    pub fn table_of(&self, oid: Oid) -> Result<Arc<Table>> {
        Table::new(self.relation_of(oid)?)
    }

    /// The foreign keys that refer to `parent`, each with its own table.
    pub fn references_to(&self, parent: &Table) -> Result<Vec<(Arc<Table>, ForeignKey)>> {
        let mut found = Vec::new();
        for &oid in &parent.definition.referrers {
            let Some(child) = self.find_oid(oid)?.map(Table::new).transpose()? else { continue };
            let keys = child.definition.foreign_keys.iter().filter(|key| key.parent == parent.oid);
            found.extend(keys.map(|key| (child.clone(), key.clone())));
        }
        Ok(found)
    }

    pub fn has_schema(&self, schema: &str) -> bool {
        BUILT_IN_SCHEMAS.contains(&schema) || self.entry(catalog::schema_key(schema)).is_some()
    }

    fn has_usable_schema(&self, schema: &str) -> bool {
        self.has_schema(schema) && self.may_search(self, schema)
    }

    pub fn schema_oid(&self, schema: &str) -> Result<Oid> {
        match self.entry(catalog::schema_key(schema)) {
            Some(oid) => decode(&oid),
            None if self.has_schema(schema) => {
                Err(SqlError::unsupported(format!("changing the schema {schema}")))
            }
            None => {
                Err(SqlState::INVALID_SCHEMA_NAME
                    .error(format!("schema \"{schema}\" does not exist")))
            }
        }
    }

    /// The schema and name that a new relation gets.
    pub fn resolve_new_name(&self, name: &[String], temporary: bool) -> Result<(String, String)> {
        let own = &*self.identity.temporary_schema;
        let (schema, name) = self.split(name)?;
        let schema = match schema {
            None if temporary => own,
            None => {
                let mut listed = self.listed_schemas(Some(own));
                listed.find(|&schema| schema == own || self.has_usable_schema(schema)).ok_or_else(
                    || {
                        SqlState::INVALID_SCHEMA_NAME
                            .error("no schema has been selected to create in")
                    },
                )?
            }
            Some(schema) if schema == own => own,
            Some(_) if temporary => {
                let message = "cannot create temporary relation in non-temporary schema";
                return Err(SqlState::INVALID_TABLE_DEFINITION.error(message));
            }
            Some(schema) if self.has_schema(schema) => schema,
            Some(schema) => {
                return Err(SqlState::INVALID_SCHEMA_NAME
                    .error(format!("schema \"{schema}\" does not exist")));
            }
        };
        if schema != "public" && BUILT_IN_SCHEMAS.contains(&schema) {
            return Err(SqlState::INSUFFICIENT_PRIVILEGE
                .error(format!("permission denied for schema {schema}")));
        }
        self.may_in_schema(schema, Privileges::CREATE)?;
        Ok((schema.to_owned(), name.to_owned()))
    }

    /// Where a function's bare name is sought, which is never among temporary objects.
    pub fn search_path(&self) -> impl Iterator<Item = &str> {
        self.listed_schemas(None)
    }

    /// Where a relation's bare name is sought. Temporary ones come first, unless the path puts
    /// `pg_temp` elsewhere.
    pub fn relation_path(&self) -> impl Iterator<Item = &str> {
        let temporary = self.searched_temporary_schema();
        self.unlisted_temporary_schema().into_iter().chain(self.listed_schemas(temporary))
    }

    fn searched_temporary_schema(&self) -> Option<&str> {
        self.environment.temporary_schema.as_deref().filter(|_| self.view_path.is_none())
    }

    fn unlisted_temporary_schema(&self) -> Option<&str> {
        let own = self.searched_temporary_schema()?;
        self.listed_schemas(Some(own)).all(|schema| schema != own).then_some(own)
    }

    /// The schemas that `search_path` names, with `temporary` standing for `pg_temp`.
    fn listed_schemas<'s>(&'s self, temporary: Option<&'s str>) -> impl Iterator<Item = &'s str> {
        // The default user shares its name with the schema of the system's own tables, and does not
        // own it.
        let user = Some(&*self.environment.user).filter(|user| !BUILT_IN_SCHEMAS.contains(user));
        let path = self.view_path.as_ref().unwrap_or(&self.environment.search_path);
        path.iter().filter_map(move |schema| match schema.as_str() {
            "$user" => user,
            "pg_temp" => temporary,
            other if other.starts_with(TEMPORARY_PREFIX) => temporary.filter(|&own| own == other),
            other => Some(other),
        })
    }

    /// The schemas of the path that exist and may be used, and with `implicit` those that are
    /// searched without being in it.
    pub fn schemas_searched(&self, implicit: bool) -> impl Iterator<Item = &str> {
        let catalog =
            self.search_path().all(|schema| schema != "pg_catalog").then_some("pg_catalog");
        let temporary = self.searched_temporary_schema();
        let exists =
            move |schema: &&str| temporary == Some(schema) || self.has_usable_schema(schema);
        let unlisted = self.unlisted_temporary_schema().into_iter().chain(catalog);
        unlisted.filter(move |_| implicit).chain(self.listed_schemas(temporary).filter(exists))
    }

    pub fn split<'n>(&'n self, name: &'n [String]) -> Result<(Option<&'n str>, &'n str)> {
        let own = &*self.identity.temporary_schema;
        match name {
            [name] => Ok((None, name)),
            [schema, name] if schema == "pg_temp" || schema == own => {
                // Until the session has such a schema, its environment does not tell it from other
                // sessions.
                self.notes.lock().dependencies.is_single_use |=
                    self.environment.temporary_schema.is_none();
                Ok((Some(own), name))
            }
            [schema, _] if schema.starts_with(TEMPORARY_PREFIX) => Err(others_temporary()),
            [schema, name] => Ok((Some(schema), name)),
            [database, rest @ ..] if rest.len() == 2 && *database == self.identity.database => {
                self.split(rest)
            }
            _ => Err(SqlError::unsupported(format!(
                "the cross-database reference {}",
                name.join(".")
            ))),
        }
    }

    /// A table or a view that the statement names, now or as of a timestamp. `owners` are those
    /// of the views whose functions name it.
    fn relation_to_read(
        &self,
        name: &[String],
        owners: &[RoleId],
        reading: Reading,
    ) -> Result<Option<binder::Relation>> {
        let Some(relation) = self.find(name)? else { return Ok(None) };
        self.read_as(&relation, name, &relation.column_names(), owners, reading).map(Some)
    }

    /// Describes a relation that the user must be allowed to read, and notes that `name` finds it.
    fn read_as(
        &self,
        relation: &Relation,
        name: &[String],
        known: &[(ColumnId, String)],
        owners: &[RoleId],
        reading: Reading,
    ) -> Result<binder::Relation> {
        // This comes first, because planning a read of the past can make a fill of it fail.
        if let Some(timestamp) = reading.time().filter(|_| !self.is_outlining()) {
            self.may_read(relation)?;
            self.may_read_past(relation, timestamp)?;
        }
        let described =
            self.describe(relation.clone(), known, (&self.identity.role, owners), reading)?;
        if self.is_outlining() {
            return Ok(described);
        }
        self.may_read(relation)?;
        let binding =
            Binding { written: name.to_vec(), oid: relation.oid, columns: relation.column_names() };
        let mut notes = self.notes.lock();
        notes.dependencies.reads_rows |= relation.sequence().is_none();
        notes.bindings.push(binding);
        Ok(described)
    }

    pub fn entry(&self, key: String) -> Option<Encoded> {
        let value = self.catalog.get(&key).map(|entry| entry.value.clone());
        self.notes.lock().dependencies.entries.entry(key).or_insert_with(|| value.clone());
        value
    }
}

fn others_temporary() -> SqlError {
    SqlError::unsupported("access to the temporary tables of another session")
}

/// A relation whose rows a plan computes.
pub fn computed(plan: LogicalPlan, columns: Vec<RelationColumn>) -> binder::Relation {
    let source = provider_as_source(Arc::new(ViewTable::new(plan, None)));
    binder::Relation::Table { source, columns, primary_key: Vec::new() }
}

/// What is shown in place of a [concealed](Concealment) plan.
pub const CONCEALED_PLAN: &str =
    "The plan is not shown, because it reads through a view or a policy that hides rows";

impl Entries for Scope {
    fn read(&self, key: String) -> Option<Encoded> {
        self.entry(key)
    }

    fn has_later_changes(&self) -> bool {
        self.catalog.has_later_changes()
    }

    fn read_later(&self, key: &str) -> Option<Option<Encoded>> {
        let later = self.catalog.read_later(key)?;
        self.notes.lock().dependencies.is_single_use = true;
        Some(later)
    }
}
