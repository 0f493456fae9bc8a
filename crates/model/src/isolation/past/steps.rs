//! What each statement does, and how a commit finds its timestamp.

use super::{Copied, Past, Phase, Rule, State, Step, TABLES, Table, Timestamp, Transaction};

/// The transaction gets `40001`.
struct Conflict;

fn require(condition: bool) -> Result<(), Conflict> {
    condition.then_some(()).ok_or(Conflict)
}

impl State {
    fn next_timestamp(&mut self) -> Timestamp {
        self.now += 1;
        self.now
    }

    fn has_changed(&self, table: Table, since: Timestamp) -> bool {
        self.version(table, since, None) != self.version(table, self.now, None)
    }

    fn reads_hold(&self, it: &Transaction) -> bool {
        !TABLES.into_iter().any(|table| it.reads.has(table) && self.has_changed(table, it.snapshot))
    }

    fn others(&self, me: usize) -> impl Iterator<Item = &Transaction> {
        self.transactions.iter().enumerate().filter(move |(it, _)| *it != me).map(|(_, it)| it)
    }
}

impl Transaction {
    fn declare(&mut self, table: Table, at: Timestamp) {
        self.declared[table as usize] = at.max(self.declared[table as usize]);
    }

    fn view_may_decide_commit(&self) -> bool {
        let is_read = self.copied.is_some_and(|it| it.is_read);
        is_read && self.writes[Table::Report as usize] && !self.is_as_of_start
    }

    fn declare_all(&mut self, at: Timestamp) {
        for table in TABLES {
            if self.reads.has(table) || self.writes[table as usize] {
                self.declare(table, at);
            }
        }
    }
}

impl Past {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// `None` if the step cannot be taken.
    pub(super) fn after(&self, mut state: State, me: usize, step: Step) -> Option<State> {
        let mut mine = state.transactions[me];
        let is_free = |table: Table| {
            !state.others(me).any(|it| it.phase == Phase::Open && it.writes[table as usize])
        };
        let may_send = mine.phase == Phase::Open && mine.statements < self.statements[me];
        let is_possible = match step {
            Step::Begin { .. } => mine.phase == Phase::Idle,
            Step::Read(_) => may_send,
            Step::Update(table) => may_send && is_free(table),
            Step::TruncateReport => may_send && is_free(Table::Report),
            Step::Refresh => may_send && is_free(Table::View) && !mine.writes[Table::View as usize],
            Step::Export => may_send && mine.exported.is_none() && !mine.is_as_of_start,
            Step::ImportAndRead(_) => true,
            Step::Commit => mine.phase == Phase::Open && mine.writes.contains(&true),
        };
        is_possible.then_some(())?;
        let outcome = match step {
            Step::Begin { is_as_of_start } => {
                let start = state.next_timestamp();
                (mine.phase, mine.is_as_of_start) = (Phase::Open, is_as_of_start);
                (mine.start, mine.snapshot) = (start, start);
                Ok(())
            }
            Step::ImportAndRead(table) => {
                let at = mine.exported?;
                mine.declare(table, at);
                mine.imported.add(table, state.version(table, at, None));
                Ok(())
            }
            Step::Commit => self.commit(&mut state, me, &mut mine),
            _ => self.run(&mut state, &mut mine, step),
        };
        match outcome {
            Ok(()) => state.transactions[me] = mine,
            Err(Conflict) => state.transactions[me].phase = Phase::Aborted,
        }
        Some(state)
    }

    fn run(&self, state: &mut State, mine: &mut Transaction, step: Step) -> Result<(), Conflict> {
        mine.statements += 1;
        match step {
            Step::Read(table) => self.read(state, mine, table),
            Step::Update(table) => {
                let is_private = table == Table::Report && mine.has_truncated;
                let is_noted = !is_private || self.keeps(Rule::CountWritesToNewStorage);
                self.write(state, mine, table, is_noted)?;
            }
            Step::TruncateReport => {
                self.write(state, mine, Table::Report, true)?;
                mine.has_truncated = true;
            }
            Step::Refresh => {
                self.write(state, mine, Table::View, true)?;
                // Its lock keeps a row that it has written as it is.
                if !mine.writes[Table::Stock as usize] {
                    let at = if mine.is_as_of_start { mine.start } else { mine.snapshot };
                    self.declare_source(mine, Table::Stock, at);
                    mine.copied = Some(Copied {
                        version: state.version(Table::Stock, at, None),
                        at,
                        is_read: false,
                        is_followed_by_write: false,
                        has_noted_write: false,
                    });
                }
            }
            Step::Export => mine.exported = Some(mine.snapshot),
            Step::Begin { .. } | Step::ImportAndRead(_) | Step::Commit => {
                unreachable!("it is no statement")
            }
        }
        Ok(())
    }

    fn declare_source(&self, mine: &mut Transaction, table: Table, at: Timestamp) {
        if self.keeps(Rule::DeclareSources) {
            mine.declare(table, at);
        }
    }

    fn read(&self, state: &State, mine: &mut Transaction, table: Table) {
        if mine.writes[table as usize] {
            mine.copied.iter_mut().for_each(|it| it.is_read |= table == Table::View);
        } else if mine.is_as_of_start {
            self.declare_source(mine, table, mine.start);
            mine.sources.add(table, state.version(table, mine.start, None));
        } else {
            if self.keeps(Rule::DeclareReads) {
                mine.declare(table, mine.snapshot);
            }
            mine.reads.add(table, state.version(table, mine.snapshot, None));
        }
    }

    fn write(
        &self,
        state: &mut State,
        mine: &mut Transaction,
        table: Table,
        is_noted: bool,
    ) -> Result<(), Conflict> {
        if state.has_changed(table, mine.snapshot) {
            require(mine.exported.is_none() || !self.keeps(Rule::FixExportedSnapshots))?;
            require(state.reads_hold(mine))?;
            mine.snapshot = state.next_timestamp();
        }
        mine.reads.add(table, state.version(table, mine.snapshot, None));
        mine.writes[table as usize] = true;
        mine.declare_all(mine.snapshot);
        if let Some(copied) = &mut mine.copied {
            copied.is_followed_by_write = true;
            copied.has_noted_write |= is_noted;
        }
        Ok(())
    }

    /// The reads of sources that must hold, each with its timestamp.
    fn binding_reads(&self, state: &State, mine: &Transaction) -> Vec<(Table, Timestamp)> {
        let is_written =
            |table: Table| mine.writes[table as usize] && self.keeps(Rule::ValidateWrittenSources);
        let direct = TABLES.into_iter().filter(|&it| mine.sources.has(it) && is_written(it));
        let is_binding = |copied: &Copied| {
            if mine.is_as_of_start {
                return copied.is_read
                    && is_written(Table::Stock)
                    && self.keeps(Rule::NoteReadsThroughViews);
            }
            let was_used = |table| {
                state.transactions.iter().any(|it| {
                    matches!(it.phase, Phase::Committed(at) if at > copied.at)
                        && it.reads.has(table)
                })
            };
            let is_acted_on = copied.is_read && copied.has_noted_write;
            is_acted_on && self.keeps(Rule::ValidateRefreshesThatAreActedOn)
                || was_used(Table::View) && self.keeps(Rule::ValidateRefreshesBesideWriters)
                || mine.view_may_decide_commit()
                    && was_used(Table::Report)
                    && self.keeps(Rule::ValidateRefreshesAfterWrites)
        };
        let copied = mine.copied.filter(is_binding).map(|it| (Table::Stock, it.at));
        direct.map(|table| (table, mine.start)).chain(copied).collect()
    }

    fn commit(&self, state: &mut State, me: usize, mine: &mut Transaction) -> Result<(), Conflict> {
        for (table, at) in self.binding_reads(state, mine) {
            let version = state.version(table, mine.snapshot, None);
            require(state.version(table, at, None) == version)?;
            mine.reads.add(table, version);
        }
        let timestamp = if state.reads_hold(mine) {
            state.next_timestamp()
        } else {
            let is_used =
                |table: usize| state.others(me).any(|it| it.declared[table] > mine.snapshot);
            require(!(0..TABLES.len()).any(|table| mine.writes[table] && is_used(table)))?;
            require(mine.exported.is_none() || !self.keeps(Rule::NeverBackdateExporters))?;
            let has_old_view =
                mine.reads.has(Table::View) && state.has_changed(Table::View, mine.snapshot);
            require(!has_old_view || !self.keeps(Rule::NeverBackdatePastARefresh))?;
            mine.snapshot
        };
        mine.declare_all(timestamp);
        if mine.view_may_decide_commit() && self.keeps(Rule::CountDecisiveSourcesAsUsed) {
            mine.declare(Table::Stock, timestamp);
        }
        (mine.phase, mine.statements) = (Phase::Committed(timestamp), 0);
        Ok(())
    }
}
