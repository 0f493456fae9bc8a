//! `nextval` and its kin. They run on the gateway, and find their sequence when they are first
//! called.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Volatility::Volatile;
use datafusion::logical_expr::{Expr, LogicalPlan};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use understudy_binder::ForeignFunction;
use understudy_catalog::sequences::{Drawer, Sequence, wait_for};
use understudy_catalog::{Oid, Relation, relation_key};
use understudy_functions::{Effects, Failure, Sequences};
use understudy_introspection::{Table, function};
use understudy_parser::parse_name;
use understudy_rewrite::subplan::{effects_of_statement, subplan_calls};
use understudy_rewrite::turns::disputed;
use understudy_syntax::{Kind, Privileges};
use understudy_values::SqlType::{Bool, Int8, Text};
use understudy_values::{Result, SqlError, SqlState};

use super::Scope;

/// What `nextval` last gave a session.
#[derive(Clone, Debug, Default)]
pub struct LastSequenceValues {
    by_sequence: HashMap<Oid, i64>,
    /// The sequence that `lastval` reads. A `setval` can change its number, but not choose it.
    last: Option<Oid>,
    uses: SequenceUses,
}

/// What one step of a statement has done with sequences. Some statements finish each step for all
/// rows before the next, where PostgreSQL takes each row through all the steps.
#[derive(Clone, Debug, Default)]
pub struct SequenceUses {
    /// How often `nextval` or `setval` changed the last number of each.
    drawn: HashMap<Oid, usize>,
    read: HashSet<Oid>,
    calls_lastval: bool,
}

impl SequenceUses {
    /// Whether the order of the two steps could change what this one has read.
    pub fn reads_draws_of(&self, other: &SequenceUses) -> bool {
        other.drawn.keys().any(|sequence| self.calls_lastval || self.read.contains(sequence))
    }
}

impl LastSequenceValues {
    pub fn note(&mut self, sequence: Oid, value: i64) {
        self.set(sequence, value);
        self.last = Some(sequence);
    }

    fn set(&mut self, sequence: Oid, value: i64) {
        self.by_sequence.insert(sequence, value);
        *self.uses.drawn.entry(sequence).or_default() += 1;
    }

    /// What has been done since the last call.
    pub fn take_uses(&mut self) -> SequenceUses {
        std::mem::take(&mut self.uses)
    }

    /// The last number of each sequence that has been drawn from, since `take_uses` was called.
    pub fn last_drawn(&self) -> Vec<LastDraw> {
        let last = |(&sequence, &count): (&Oid, &usize)| LastDraw {
            sequence,
            value: self.by_sequence[&sequence],
            is_one_of_several: count > 1,
        };
        self.uses.drawn.iter().map(last).collect()
    }
}

#[derive(Clone, Copy)]
pub struct LastDraw {
    sequence: Oid,
    value: i64,
    pub is_one_of_several: bool,
}

struct Caller {
    scope: Scope,
    /// As the scope's [notes](super::Notes::drawn_early) had them when the call was bound.
    drawn_early: Vec<LastDraw>,
    drawer: Option<Drawer>,
    found: Mutex<HashMap<String, Arc<Sequence>>>,
}

impl Scope {
    pub fn sequence_function(
        &self,
        name: &str,
        arguments: usize,
    ) -> Result<Option<ForeignFunction>> {
        if !matches!(name, "nextval" | "currval" | "lastval" | "setval") {
            return Ok(None);
        } else if self.notes.lock().cannot_wait {
            return Err(SqlError::unsupported(format!("{name} here")));
        }
        self.notes.lock().uses_sequences = true;
        let drawer = matches!(name, "nextval" | "setval")
            .then(|| self.notes.lock().dependencies.drawer.get_or_insert_default().clone());
        self.notes.lock().sequence_reads += usize::from(matches!(name, "currval" | "lastval"));
        let drawn_early = self.notes.lock().drawn_early.clone();
        let catalog = self.notes.lock().present_catalog.clone();
        let scope =
            Scope { catalog: catalog.unwrap_or_else(|| self.catalog.clone()), ..self.fork() };
        let effects = effects_of_call(scope.fork(), name);
        let caller = Caller { scope, drawn_early, drawer, found: Mutex::default() };
        let undefined = |what| {
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                .error(format!("{what} is not yet defined in this session"))
        };
        let found = match name {
            "nextval" => {
                function(name, (&[Text], 0), Int8, Volatile, move |it| caller.next(it.text(0)))
            }
            "setval" => function(name, (&[Text, Int8, Bool], 1), Int8, Volatile, move |it| {
                it.integer(1)
                    .map(|value| caller.set(it.text(0), value, arguments < 3 || it.is_true(2)))
                    .transpose()
            }),
            "currval" => {
                with_probe(function(name, (&[Text, Bool], 1), Int8, Volatile, move |it| {
                    let read = || {
                        let sequence = caller.scope.sequence_named(it.text(0))?;
                        let missing =
                            || undefined(format!("currval of sequence \"{}\"", sequence.name));
                        caller.last_of(sequence.oid)?.ok_or_else(missing)
                    };
                    if it.count() > 1 { Ok(read().ok()) } else { read().map(Some) }
                }))
            }
            _ => with_probe(function(name, (&[Bool], 1), Int8, Volatile, move |it| {
                let read = || caller.last()?.ok_or_else(|| undefined("lastval".to_owned()));
                if it.count() > 0 { Ok(read().ok()) } else { read().map(Some) }
            })),
        };
        Ok(Some(ForeignFunction { effects: Some(Box::new(effects)), ..found }))
    }

    /// Calls `bind` for a whole statement, and again if the order of the calls in its `plan` shows.
    /// Only then is it [known](understudy_binder::Binder::knowing) which subqueries must wait for
    /// their turn.
    pub fn bind_statement<T>(
        &self,
        bind: impl Fn(Effects) -> Result<T>,
        plan: impl Fn(&T) -> &LogicalPlan,
    ) -> Result<T> {
        let bound = bind(Effects::default())?;
        if !self.notes.lock().uses_sequences {
            return Ok(bound);
        }
        let nests = |it: &LogicalPlan| {
            Ok(matches!(it, LogicalPlan::Join(_)) || !subplan_calls(it).is_empty())
        };
        let effects = effects_of_statement(plan(&bound));
        if !effects.depends_on_order() || !plan(&bound).exists(nests)? {
            return Ok(bound);
        }
        self.notes.lock().effects = effects;
        let bound = bind(effects);
        self.notes.lock().effects = Effects::default();
        bound
    }

    /// The one row that a query finds in a sequence.
    pub(super) fn sequence_as_table(
        &self,
        relation: &Relation,
    ) -> Result<understudy_binder::Relation> {
        let definition = relation.sequence().expect("the caller found a sequence").clone();
        let sequence =
            Arc::new(Sequence { oid: relation.oid, name: relation.name.clone(), definition });
        // The plan holds this catalog.
        self.notes.lock().dependencies.is_single_use = true;
        let (services, seen) = (self.services.clone(), self.catalog.detached());
        let position = move |_| {
            let (services, sequence, seen) = (services.clone(), sequence.clone(), seen.clone());
            async move { Ok(vec![services.counters().position(&sequence, &seen).await?]) }
        };
        let table = Table::awaited("sequence", position)
            .column("last_value", Int8, |(last, _)| *last)
            .fixed("log_cnt", Int8, 0)
            .column("is_called", Bool, |(_, is_called)| *is_called);
        self.catalog.note_unrepeatable();
        Ok(self.unrecorded_inventory()?.bind(table.finish()))
    }

    /// Finds a sequence by its name or its oid.
    pub fn sequence_named(&self, text: &str) -> Result<Relation> {
        let by_oid = text.parse().ok().map(|oid| self.find_oid(Oid(oid))).transpose()?.flatten();
        let relation = by_oid.map_or_else(|| self.require(&parse_name(text)?), Ok)?;
        self.ensure_reachable(&relation)?;
        relation.expect_kind(Kind::Sequence).map(|()| relation)
    }

    /// A sequence that this session may draw from, with `INSERT`, or set, with `UPDATE`. Whoever
    /// may insert into the table that owns it needs no privilege on the sequence to draw.
    pub fn usable_sequence(&self, text: &str, purpose: Privileges) -> Result<Sequence> {
        let relation = self.sequence_named(text)?;
        if self.variables.is_on("transaction_read_only") && !relation.is_temporary() {
            return Err(SqlState::READ_ONLY_SQL_TRANSACTION
                .error("cannot change a sequence in a read-only transaction"));
        } else if self.entry(understudy_catalog::FOLLOWING.to_owned()).is_some() {
            return Err(understudy_catalog::error::on_follower("a change to a sequence"));
        }
        let definition = relation.sequence().expect("its kind was checked").clone();
        let table = definition.owner.map(|(table, _)| self.find_oid(table)).transpose()?.flatten();
        let may_insert = |table| self.may_use_columns(&table, Privileges::INSERT, []).is_ok();
        let may_draw =
            || self.may_use(&relation, Privileges::USAGE).is_ok() || table.is_some_and(may_insert);
        if purpose != Privileges::INSERT || !may_draw() {
            self.may_use(&relation, Privileges::UPDATE)?;
        }
        Ok(Sequence { oid: relation.oid, name: relation.name, definition })
    }
}

/// A call whose sequence is not known until it is made may be of any.
fn effects_of_call(scope: Scope, name: &str) -> impl Fn(&[Expr]) -> Effects + use<> {
    let (acts, is_read) = (name == "setval", matches!(name, "currval" | "lastval"));
    move |arguments| {
        let named = arguments.first().and_then(|it| it.as_literal()?.try_as_str()?);
        let found = named.and_then(|name| scope.sequence_named(name).ok());
        let sequences = found.map_or(Sequences::ALL, |it| Sequences::one(it.oid.0));
        let call =
            Effects { is_volatile: true, acts, failure: Failure::Rare, ..Effects::default() };
        match is_read {
            true => Effects { reads: sequences, ..call },
            false => Effects { draws: sequences, ..call },
        }
    }
}

/// Hides the last parameter from statements. With it, a call is one of the *probes* by which a row
/// brings its number to a later step, and gives null where it would fail.
fn with_probe(mut function: ForeignFunction) -> ForeignFunction {
    function.parameters.truncate(function.parameters.len() - function.optional);
    ForeignFunction { optional: 0, ..function }
}

impl Caller {
    fn last_of(&self, sequence: Oid) -> Result<Option<i64>> {
        let mut values = self.scope.identity.last_values.lock();
        values.uses.read.insert(sequence);
        let last = values.by_sequence.get(&sequence).copied();
        let is_read = |draw: &LastDraw| draw.sequence == sequence && Some(draw.value) == last;
        if self.drawn_early.iter().any(is_read) { Err(disputed()) } else { Ok(last) }
    }

    /// The catalog tells whether the sequence still exists, since a drop may be another session's,
    /// or be rolled back.
    fn last(&self) -> Result<Option<i64>> {
        let last = {
            let mut values = self.scope.identity.last_values.lock();
            values.uses.calls_lastval = true;
            values.last
        };
        let last = last.filter(|&sequence| self.scope.entry(relation_key(sequence)).is_some());
        last.map_or(Ok(None), |sequence| self.last_of(sequence))
    }

    fn find(&self, text: &str, on_table: Privileges) -> Result<Arc<Sequence>> {
        if let Some(sequence) = self.found.lock().get(text) {
            return Ok(sequence.clone());
        }
        let sequence = Arc::new(self.scope.usable_sequence(text, on_table)?);
        self.found.lock().insert(text.to_owned(), sequence.clone());
        Ok(sequence)
    }

    fn next(&self, text: &str) -> Result<i64> {
        let sequence = self.find(text, Privileges::INSERT)?;
        let (asked, draws) = (*self.scope.moments.last_request.lock(), &self.scope.moments.draws);
        let (counters, drawer) = (self.scope.services.counters(), self.drawer.as_ref());
        let (value, _) = wait_for(counters.next(&sequence, asked, draws, drawer))?;
        self.scope.identity.last_values.lock().note(sequence.oid, value);
        Ok(value)
    }

    fn set(&self, text: &str, value: i64, is_used: bool) -> Result<i64> {
        let sequence = self.find(text, Privileges::UPDATE)?;
        let (name, definition) = (&sequence.name, &sequence.definition);
        if !(definition.least..=definition.greatest).contains(&value) {
            let message = format!("setval: value {value} is out of bounds for sequence \"{name}\"");
            return Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error(message));
        }
        let next = i128::from(value) + if is_used { definition.increment.into() } else { 0 };
        let author = self.scope.identity.catalog_author();
        let draws = &self.scope.moments.draws;
        wait_for(self.scope.services.counters().set(
            &sequence,
            next,
            author,
            draws,
            self.drawer.as_ref(),
        ))?;
        if is_used {
            self.scope.identity.last_values.lock().set(sequence.oid, value);
        }
        Ok(value)
    }
}
