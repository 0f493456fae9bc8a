//! Finding the functions written in SQL that a call may mean. The binder chooses among them.
//!
//! As in PostgreSQL, the names in its body are looked up at each call, and with the caller's
//! privileges even when the call is in somebody else's view. So whoever replaces a function gains
//! no sight of what the views that call it may read. But within a view the caller's search path
//! [is not used](BodyScope). And a body given by `RETURN` [keeps its names](FunctionReads).

use datafusion::logical_expr::{Expr, LogicalPlan};
use foldhash::{HashMap, HashSet};
use understudy_binder::{self as binder, BuiltInRival, KnownRelation, Returns, SqlFunction};
use understudy_catalog::access::{Actor, Object, RoleId};
use understudy_catalog::{
    self as catalog, Binding, Body, Entries, FunctionReads, Oid, Relation, ViewDefinition,
};
use understudy_parser::{SqlText, ast};
use understudy_placement::Timestamp;
use understudy_syntax::{FunctionDefinition, Kind, Privileges, build};
use understudy_values::{Result, SqlError, SqlState};

use super::call_names::qualify_calls;
use super::{Needed, Reading, Scope};

impl Scope {
    /// Those of a schema that have this name and take so many arguments.
    fn functions_in(&self, schema: &str, name: &str, count: usize) -> Result<Vec<Relation>> {
        let mut found = Vec::new();
        for key in catalog::function_keys(schema, name, count) {
            self.watch_call(name, &key);
            let Some(oid) = self.decoded(key)? else { break };
            found.extend(self.find_oid(oid)?);
        }
        Ok(found)
    }

    pub(super) fn find_functions(
        &self,
        name: &[String],
        arguments: usize,
        rival: BuiltInRival,
    ) -> Result<Vec<SqlFunction<'_>>> {
        let (schema, own) = self.split(name)?;
        let path = schema.map_or_else(|| self.search_path().collect(), |schema| vec![schema]);
        // Unless the path names it, `pg_catalog` comes first.
        let earlier = path.iter().position(|&schema| schema == "pg_catalog").unwrap_or(0);
        let searched = if rival == BuiltInRival::ExactMatch { earlier } else { path.len() };
        let (mut usable, mut forbidden) = (Vec::new(), Vec::new());
        // A path may name a schema twice, and its functions are no rivals of themselves.
        let mut seen = HashSet::default();
        for (position, schema) in path.into_iter().enumerate().take(searched) {
            let functions = self.functions_in(schema, own, arguments)?;
            for found in functions.into_iter().filter(|it| seen.insert(it.oid)) {
                let function = self.callable(&found, position < earlier)?;
                match self.may_call_in(schema) {
                    Ok(()) => usable.extend(function),
                    Err(_) => forbidden.extend(function),
                }
            }
        }
        // As in PostgreSQL, such a schema is passed over. But if the name can mean nothing else,
        // the error should say what is lacking.
        Ok(if usable.is_empty() && rival == BuiltInRival::None { forbidden } else { usable })
    }

    /// The schemas of these functions, and then `public`.
    fn call_path<'b>(&self, calls: impl Iterator<Item = &'b Binding>) -> Result<Vec<String>> {
        let mut path = Vec::new();
        for binding in calls {
            let schema = self.find_oid(binding.oid)?.map(|function| function.schema);
            path.extend(schema.filter(|schema| !path.contains(schema)));
        }
        path.push("public".to_owned());
        Ok(path)
    }

    /// Whether a schema has a relation or a function of this name. The read is not recorded.
    pub(super) fn has_name(&self, schema: &str, name: &str) -> bool {
        self.catalog.peek(&catalog::name_key(schema, name)).is_some()
            || catalog::has_functions(&self.catalog, schema, name)
    }

    /// A dump turns this off, since it makes functions before the tables that they read.
    pub fn checks_function_bodies(&self) -> Result<bool> {
        Ok(self.variables.get("check_function_bodies")?.1 == "on")
    }

    fn may_call_in(&self, schema: &str) -> Result<()> {
        if self.is_outlining() { Ok(()) } else { self.may_in_schema(schema, Privileges::USAGE) }
    }

    /// Notes that a call, with this name, means this function.
    pub(super) fn bind_call(
        &self,
        name: &[String],
        arguments: usize,
        function: &SqlFunction,
    ) -> Result<()> {
        self.may_call_in(&function.schema)?;
        let written = Binding::written_call(name, arguments);
        let binding = Binding { written, oid: Oid(function.oid), columns: Vec::new() };
        let mut notes = self.notes.lock();
        notes.called.push(binding.oid);
        notes.bindings.push(binding);
        Ok(())
    }

    /// Whether what has been bound calls a function that is declared volatile.
    pub fn calls_volatile_function(&self) -> Result<bool> {
        let called = HashSet::from_iter(self.notes.lock().called.iter().copied());
        for oid in called {
            if self.relation_of(oid)?.function().is_some_and(|it| it.volatility == 'v') {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn callable(
        &self,
        relation: &Relation,
        precedes_built_ins: bool,
    ) -> Result<Option<SqlFunction<'_>>> {
        let Body::Function(function) = &relation.body else { return Ok(None) };
        let mut function = self.for_binder(relation.oid, &relation.schema, function)?;
        if self.needed() == Needed::Signatures {
            let count =
                if let Returns::Rows(columns) = &function.returns { columns.len() } else { 1 };
            function.body = build::select(vec![build::null(); count], Vec::new(), None);
            // That keeps the arguments in the query, for the test of its grouping.
            function.is_strict |= self.keyless_table.is_some();
        }
        Ok(Some(SqlFunction { precedes_built_ins, ..function }))
    }

    pub fn for_binder(
        &self,
        oid: Oid,
        schema: &str,
        function: &FunctionDefinition,
    ) -> Result<SqlFunction<'_>> {
        let FunctionDefinition { name, parameters, returns, is_strict, body, .. } =
            function.clone();
        let mut body = body.query()?;
        let keeps_calls = function.keeps_names && oid != Oid(0);
        let callees = keeps_calls.then(|| self.restore_calls(oid, &mut body)).transpose()?;
        let default = |text: &SqlText| text.expression().map(binder::with_built_ins_qualified);
        Ok(SqlFunction {
            oid: oid.0,
            schema: schema.to_owned(),
            precedes_built_ins: false,
            name,
            parameters,
            returns,
            is_strict,
            body,
            defaults: function.defaults.iter().map(default).collect::<Result<_>>()?,
            callees,
            catalog: self,
        })
    }

    /// Gives each call in a body the schema and the present name of the function that it meant.
    /// Returns the oids of those.
    fn restore_calls(&self, function: Oid, body: &mut ast::Query) -> Result<Vec<u64>> {
        let (mut meant, mut callees) = (HashMap::default(), Vec::new());
        for binding in FunctionReads::of(self, function)?.0 {
            if binding.called_name().is_some()
                && let Relation { schema, body: Body::Function(called), .. } =
                    self.relation_of(binding.oid)?
            {
                callees.push(binding.oid.0);
                meant.insert(binding.written, [schema, called.name]);
            }
        }
        qualify_calls(body, &meant);
        Ok(callees)
    }

    /// What a name meant when the function was made, unless that has been dropped. It is read as of
    /// `time`, or else as of the time of the view that calls the function.
    pub(super) fn read_for_function(
        &self,
        function: Oid,
        name: &[String],
        time: Option<&Expr>,
        owners: &[RoleId],
        as_of: Option<Timestamp>,
    ) -> Result<Option<KnownRelation>> {
        self.notes.lock().reads_in_function = true;
        let FunctionReads(reads) = FunctionReads::of(self, function)?;
        let Some(binding) = reads.into_iter().find(|it| it.written == name) else {
            return Ok(None);
        };
        let Some(relation) = self.find_oid(binding.oid)? else {
            // A temporary table goes with its session, whatever depends on it.
            return match self.relation_of(function)?.function().is_some_and(|it| it.keeps_names) {
                true => Err(SqlState::UNDEFINED_TABLE
                    .error(format!("the function's relation \"{}\" is gone", name.join(".")))
                    .with_hint("Make the function again, or give its body as a string.")),
                false => Ok(None),
            };
        };
        if !self.is_outlining() {
            self.ensure_reachable(&relation)?;
        }
        let binding = binding.with_successors(&relation);
        let as_of = time.map(|time| self.timestamp_at(time)).transpose()?.or(as_of);
        // A view that is being made may itself use the name, for what it means today.
        let present = match self.find(name)?.is_some_and(|found| found.oid == relation.oid) {
            true => name.to_vec(),
            false => vec![relation.schema.clone(), relation.name.clone()],
        };
        Ok(Some(KnownRelation {
            relation: self.read_as(
                &relation,
                &present,
                &binding.columns,
                owners,
                Reading::at(as_of),
            )?,
            new_names: binding.new_column_names(&relation),
            dropped: binding.dropped_columns(&relation),
        }))
    }

    /// A body that means the same, by the present names.
    pub(super) fn body_text(&self, oid: Oid, function: &FunctionDefinition) -> Result<SqlText> {
        let mut bindings = Vec::new();
        for binding in FunctionReads::of(&self.catalog, oid)?.0 {
            let relation = self.peek_relation(binding.oid)?;
            bindings.extend(relation.map(|relation| binding.with_successors(&relation)));
        }
        let as_view =
            ViewDefinition { query: function.body.clone(), columns: Vec::new(), bindings };
        match function.keeps_names {
            true => self.present_text(&as_view),
            false => self.with_present_names(&as_view, Vec::new()),
        }
    }

    /// The function or procedure that a statement names, by its signature or, if it has no
    /// namesake, without.
    pub fn function_named(&self, name: &[String]) -> Result<Option<Relation>> {
        let (schema, own) = self.split(name)?;
        if own.ends_with(')') {
            return self.find(name);
        }
        let mut found = Vec::new();
        for schema in schema.map_or_else(|| self.schemas_searched(false).collect(), |it| vec![it]) {
            catalog::rely_on_functions(&self.catalog, schema, own);
            found.extend(catalog::routines_named(&self.catalog, schema, own)?);
        }
        if found.len() > 1 {
            let message = format!("function name \"{own}\" is not unique");
            return Err(SqlState::new("42725").error(message));
        }
        found.pop().map_or(Ok(None), |function| self.find_oid(function.oid))
    }

    /// As [`Scope::function_named`], for one of this kind that must be there.
    pub fn routine(&self, kind: Kind, name: &[String]) -> Result<Relation> {
        let message = || format!("{kind} {} does not exist", name.join("."));
        let routine = self.function_named(name)?;
        let routine = routine.ok_or_else(|| SqlState::UNDEFINED_FUNCTION.error(message()))?;
        routine.expect_kind(kind).map(|()| routine)
    }

    /// The same, for a statement that only its owner may run.
    pub fn own_routine(&self, kind: Kind, name: &[String]) -> Result<Relation> {
        let routine = self.routine(kind, name)?;
        self.must_own_relation(&routine).map(|()| routine)
    }

    /// The functions and procedures that a `CALL` may mean, in the order of the search path.
    pub fn routines_for_call(&self, name: &[String]) -> Result<Vec<Relation>> {
        let (schema, own) = self.split(name)?;
        if let Some(schema) = schema {
            self.require_schemas(&[schema.to_owned()])?;
            self.may_in_schema(schema, Privileges::USAGE)?;
        }
        let path = self.search_path().filter(|schema| self.may_search(self, schema));
        let (mut found, mut seen) = (Vec::new(), HashSet::default());
        for schema in schema.map_or_else(|| path.collect(), |schema| vec![schema]) {
            found.extend(catalog::routines_named(&self.catalog, schema, own)?);
        }
        found.retain(|routine| seen.insert(routine.oid));
        Ok(found)
    }
}

/// What names mean in the bodies of the functions that one view calls.
///
/// The view may hide rows by such a function. If its reader's search path were used, a temporary
/// table or a function of the reader's own could take the place of what decides which rows.
pub(super) struct BodyScope<'s> {
    /// One [within the view](Scope::within_view), so that no name is found by the reader's path.
    pub scope: &'s Scope,
    /// The view's. They include the names that the bodies had when it was made.
    pub bindings: &'s [Binding],
    /// Those of the views so far, whose number bounds a circle of views and functions.
    pub owners: &'s [RoleId],
    pub as_of: Option<Timestamp>,
}

impl BodyScope<'_> {
    fn callable(&self, relation: &Relation, is_bound: bool) -> Result<Option<SqlFunction<'_>>> {
        // Whatever the view's maker reached by a bare name was not hidden by a built-in function.
        let function = self.scope.callable(relation, is_bound)?;
        Ok(function.map(|function| SqlFunction { catalog: self, ..function }))
    }

    /// The functions that calls with this name meant when the view was made.
    pub fn bound_functions(&self, name: &[String], count: usize) -> Result<Vec<SqlFunction<'_>>> {
        let (written, mut functions) = (Binding::written_call(name, count), Vec::new());
        for binding in self.bindings.iter().filter(|binding| binding.written == written) {
            if let Some(relation) = self.scope.find_oid(binding.oid)? {
                functions.extend(self.callable(&relation, true)?);
            }
        }
        Ok(functions)
    }

    fn calls(&self) -> impl Iterator<Item = &Binding> {
        self.bindings.iter().filter(|binding| binding.called_name().is_some())
    }

    /// Whether the function's owner could already decide what the view's functions do.
    fn is_trusted(&self, function: &Relation) -> Result<bool> {
        let owner = Actor::of(self.scope, &self.scope.owner_of(function)?)?;
        for binding in self.calls() {
            if owner.acts_for(&Object::Relation(binding.oid).rights(self.scope)?.owner) {
                return Ok(true);
            }
        }
        Ok(owner.is_superuser)
    }

    /// Tries a table's bare name in the schema where the view first found it. One that is new,
    /// since a function was replaced, is tried in the schemas of the view's functions and then in
    /// `public`.
    fn search<T>(
        &self,
        name: &[String],
        find: impl Fn(&[String]) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let [bare] = name else { return find(name) };
        for schema in ViewDefinition::places_of(self.bindings, bare) {
            if let Some(found) = find(&[schema.clone(), bare.clone()])? {
                return Ok(Some(found));
            }
        }
        let known = self.bindings.iter().filter(|binding| binding.written == name);
        for binding in known.chain(self.calls()) {
            if let Some(Relation { schema, .. }) = self.scope.find_oid(binding.oid)?
                && let Some(found) = find(&[schema, bare.clone()])?
            {
                return Ok(Some(found));
            }
        }
        find(&["public".to_owned(), bare.clone()])
    }

    /// A view that was made without the bodies can only guess what a bare name in one means. The
    /// reader's path, by which PostgreSQL would go, may not decide that. But it must not disagree.
    fn check_guess(
        &self,
        name: &[String],
        state: SqlState,
        disagrees: impl FnOnce(&Scope) -> Result<bool>,
    ) -> Result<()> {
        if let [bare] = name
            && self.bindings.iter().any(Binding::is_skipped_body)
            && !ViewDefinition::places_of(self.bindings, bare)
                .any(|it| self.scope.has_name(it, bare))
            && !self.scope.is_outlining()
            && disagrees(&self.reader())?
        {
            let message = format!("the view does not know which \"{bare}\" its function means");
            return Err(state
                .error(message)
                .with_hint("Make the view again, with the right schema in search_path."));
        }
        Ok(())
    }

    /// A scope with the session's own path, even in a refresh that runs as another role.
    fn reader(&self) -> Scope {
        let mut reader = self.scope.with_view_path(None);
        reader.environment.search_path = reader.variables.search_path.clone();
        reader
    }

    /// Whether `ours` may be the wrong ones, where the reader's path finds `theirs`. If several
    /// schemas have the name, that path must confirm the guess. And its owner must be trusted, or
    /// whoever may create in one of the schemas that are tried could redirect the name.
    fn is_doubtful(
        &self,
        ours: &[Oid],
        theirs: &[Oid],
        find_in: impl Fn(&str) -> Result<Vec<Relation>>,
    ) -> Result<bool> {
        if ours.is_empty() || (!theirs.is_empty() && theirs != ours) {
            return Ok(!theirs.is_empty());
        }
        let mut are_trusted = true;
        for &oid in ours {
            are_trusted &= self.is_trusted(&self.scope.relation_of(oid)?)?;
        }
        if are_trusted && theirs == ours {
            return Ok(false);
        }
        let created = catalog::schemas(&self.scope.catalog)?;
        let mut found = HashSet::default();
        for schema in created.iter().map(|(name, _)| &**name).chain(["public"]) {
            found.extend(find_in(schema)?.into_iter().map(|it| it.oid));
        }
        Ok(found.len() > if are_trusted { ours.len() } else { 1 })
    }

    /// A function that the view was not made with may compete with one that it was made with, or
    /// with a built-in one, only if it is [trusted](Self::is_trusted). Otherwise whoever may create
    /// functions in one of these schemas could take a call over with parameters that fit better.
    fn candidates(
        &self,
        name: &[String],
        arguments: usize,
        rival: BuiltInRival,
    ) -> Result<Vec<SqlFunction<'_>>> {
        let (schema, own) = self.scope.split(name)?;
        if let Some(schema) = schema {
            let found = self.overloads_in(schema, own, arguments)?;
            return found.iter().filter_map(|it| self.callable(it, false).transpose()).collect();
        }
        let mut functions = self.bound_functions(name, arguments)?;
        for schema in ViewDefinition::places_of(self.bindings, own) {
            for successor in self.overloads_in(schema, own, arguments)? {
                if functions.iter().all(|known| known.oid != successor.oid.0) {
                    functions.extend(self.callable(&successor, true)?);
                }
            }
        }
        if rival == BuiltInRival::ExactMatch {
            return Ok(functions);
        }
        for schema in self.scope.call_path(self.calls())? {
            let is_alone = functions.is_empty() && rival == BuiltInRival::None;
            for found in self.overloads_in(&schema, own, arguments)? {
                if functions.iter().all(|known| known.oid != found.oid.0)
                    && (is_alone || self.is_trusted(&found)?)
                {
                    functions.extend(self.callable(&found, false)?);
                }
            }
        }
        Ok(functions)
    }

    /// The oldest of a schema's functions that could take a call, and those that may compete with
    /// it: the trusted ones, and the others of its owner.
    fn overloads_in(&self, schema: &str, name: &str, arguments: usize) -> Result<Vec<Relation>> {
        let mut admitted = Vec::<Relation>::new();
        for function in self.scope.functions_in(schema, name, arguments)? {
            let is_admitted = match admitted.first() {
                None => true,
                Some(oldest) => {
                    self.scope.owner_of(oldest)? == self.scope.owner_of(&function)?
                        || self.is_trusted(&function)?
                }
            };
            admitted.extend(is_admitted.then_some(function));
        }
        Ok(admitted)
    }

    fn read(&self, name: &[String], as_of: Option<Timestamp>) -> Result<Option<binder::Relation>> {
        let system_table = |name: &[String]| match (self.scope.system_table(name)?, as_of) {
            (Some(_), Some(_)) => Err(SqlError::unsupported("AS OF for a system table")),
            (found, _) => Ok(found),
        };
        let stored =
            |name: &[String]| self.scope.relation_to_read(name, self.owners, Reading::at(as_of));
        let mut found = system_table(name)?;
        if found.is_none() {
            self.check_guess(name, SqlState::UNDEFINED_TABLE, |reader| {
                let ours = self.search(name, |name| self.scope.find(name))?.map(|it| it.oid);
                let theirs = reader.find(name)?.map(|it| it.oid);
                let find_in = |schema: &str| reader.find_in(schema, &name[0]).map(Vec::from_iter);
                self.is_doubtful(ours.as_slice(), theirs.as_slice(), find_in)
            })?;
            found = self.search(name, stored)?;
            self.scope.watch_relation(|find| self.search(name, find))?;
        }
        // The view's maker may have had one of these in the path. Their tables leave no binding.
        for schema in ["understudy", "information_schema"] {
            if let (None, [bare]) = (&found, name) {
                found = system_table(&[schema.to_owned(), bare.clone()])?;
            }
        }
        Ok(found)
    }
}

impl binder::Catalog for BodyScope<'_> {
    fn relation(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        self.read(name, self.as_of)
    }

    fn relation_known_to(
        &self,
        function: u64,
        name: &[String],
        time: Option<&Expr>,
    ) -> Result<Option<KnownRelation>> {
        self.scope.read_for_function(Oid(function), name, time, self.owners, self.as_of)
    }

    fn is_same_relation(&self, written: &[String], qualifier: &[String]) -> Result<bool> {
        let oid = |name| self.search(name, |name| Ok(self.scope.find(name)?.map(|it| it.oid)));
        Ok(oid(written)? == oid(qualifier)?)
    }

    fn relation_as_of(&self, name: &[String], time: &Expr) -> Result<Option<binder::Relation>> {
        self.read(name, Some(self.scope.timestamp_at(time)?))
    }

    fn session(&self) -> &dyn binder::Session {
        self.scope
    }

    fn sql_functions(
        &self,
        name: &[String],
        arguments: usize,
        rival: BuiltInRival,
    ) -> Result<Vec<SqlFunction<'_>>> {
        let functions = self.candidates(name, arguments, rival)?;
        self.check_guess(name, SqlState::UNDEFINED_FUNCTION, |reader| {
            let oids = |all: &[SqlFunction]| Vec::from_iter(all.iter().map(|it| Oid(it.oid)));
            let theirs = oids(&reader.find_functions(name, arguments, rival)?);
            let find_in = |schema: &str| reader.functions_in(schema, &name[0], arguments);
            self.is_doubtful(&oids(&functions), &theirs, find_in)
        })?;
        Ok(functions)
    }

    fn use_function(&self, _: &[String], arguments: usize, function: &SqlFunction) -> Result<()> {
        self.scope.bind_call(&[function.schema.clone(), function.name.clone()], arguments, function)
    }

    fn use_body(&self, function: u64, body: &LogicalPlan) -> Result<()> {
        self.scope.note_volatile_reads(Oid(function), body, true)
    }

    fn function(&self, name: &str, arguments: usize) -> Result<Option<binder::ForeignFunction>> {
        self.scope.function(name, arguments)
    }
}
