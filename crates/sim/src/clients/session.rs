//! One transaction, as statements whose every result goes into the history.

use std::pin::pin;
use std::sync::Arc;

use tokio::time::{Instant, timeout};
use understudy_host::{Bug, Host};
use understudy_placement::{Timestamp, WorkerId};
use understudy_rows::{Key, Row, TableId, TableShape, Value};
use understudy_transaction::{
    BulkAction, BulkWriter, Catalog, CatalogEntry, Coordinator, Joining, LockMode, LockPolicy,
    MAX_RESTARTS, ReadsFor, Result, Savepoint, StatementHistory, Together, Transaction,
    TransactionError,
};

use crate::dice::Dice;
use crate::history::{Count, Ending, Kind, Operated, PastRead, Step, WhenTaken};
use crate::observer;
use crate::query::{self, Batch, Copies, Scan};
use crate::system::System;
use crate::tables::{CANARIES, CATALOG, Item, Selection, shape};

pub struct Session {
    pub system: Arc<System>,
    pub dice: Dice,
    gateway: Coordinator,
    transaction: Transaction,
    number: usize,
    savepoint: Option<Savepoint>,
    _life: Life,
}

/// Notes how long a transaction lasted, even if its client vanishes or its gateway dies.
struct Life {
    system: Arc<System>,
    number: usize,
    began: Instant,
}

impl Drop for Life {
    fn drop(&mut self) {
        self.system.stalls.lock().lives.insert(self.number, self.began..=Instant::now());
    }
}

fn keys_of(keys: &[i64]) -> Vec<Key> {
    keys.iter().map(|&key| vec![Value::Integer(key)]).collect()
}

impl Session {
    pub fn begin(system: &Arc<System>, gateway: &Coordinator, kind: Kind) -> Session {
        let number = system.history.begin(gateway.host().node, kind);
        Session {
            system: system.clone(),
            dice: system.dice.clone(),
            gateway: gateway.clone(),
            transaction: gateway.begin(),
            number,
            savepoint: None,
            _life: Life { system: system.clone(), number, began: Instant::now() },
        }
    }

    /// Begins a transaction in another session of the same gateway.
    pub fn begin_another(&self, kind: Kind) -> Session {
        Session::begin(&self.system, &self.gateway, kind)
    }

    pub fn host(&self) -> &Host {
        self.gateway.host()
    }

    /// As for a user who may only `SELECT` from the tables that it reads.
    pub fn forbid_read_locks(&mut self) {
        self.may_be_backdated();
        self.transaction.restrict_locks(&(Arc::new(|_: &_, _: &_| false) as LockPolicy));
    }

    pub fn read_sources_as_of_start(&mut self) {
        self.transaction.set_sources_as_of_start(true);
    }

    /// Gives the new table. What is read until [`end_copy`](Self::end_copy) is copied into it.
    pub async fn begin_copy(&mut self) -> Result<TableId> {
        self.transaction.next_statement().await?;
        let table = self.transaction.create_table().await?;
        self.transaction.begin_copy(table).await?;
        Ok(table)
    }

    pub fn end_copy(&mut self) {
        self.transaction.read_for(ReadsFor::Statement);
    }

    /// Reads a source, which must be as it was at `start`, or else at the snapshot. Gives which.
    pub async fn query_source(
        &mut self,
        table: TableId,
        start: Option<Timestamp>,
    ) -> Result<Timestamp> {
        let mut items = self.scan(shape(table), &Selection::All, Copies::Either).await?;
        items.sort();
        let as_of = start.unwrap_or(self.transaction.snapshot());
        self.system.past_reads.lock().push(PastRead { table, as_of, items });
        Ok(as_of)
    }

    fn may_be_backdated(&self) {
        self.system.stalls.lock().fills.insert(self.number);
    }

    /// Starts an `INSERT .. SELECT`, whose source is to be read next.
    pub async fn begin_bulk(&mut self, table: TableId) -> Result<()> {
        self.transaction.next_statement().await?;
        self.may_be_backdated();
        self.transaction.bulk_grant(&shape(table)).await.map(drop)
    }

    /// Runs a statement that only reads the catalog. As in SQL, it is repeated a few times if its
    /// catalog lacked a backdated commit, and then fails.
    async fn read_catalog(&mut self, read: impl Fn(&Catalog)) -> Result<()> {
        let mut restarts = 0..MAX_RESTARTS;
        loop {
            self.transaction.next_statement().await?;
            read(self.transaction.catalog());
            let declared = self.transaction.declare_catalog_reads().await;
            if !(self.transaction.take_catalog_refresh() && restarts.next().is_some()) {
                return declared;
            }
        }
    }

    pub fn expect_contention(&self) {
        self.system.history.set_kind(self.number, Kind::Contended);
    }

    /// Now and then a client dawdles, so that a whole fault can come and go in the middle of its
    /// transaction.
    pub async fn think(&self) {
        if self.dice.percent(5) {
            self.dice.sleep_ms(0..=self.dice.pick(&[30, 300, 300, 2_000])).await;
        }
    }

    fn note(&self, step: Step) {
        self.system.history.step(self.number, step);
    }

    fn note_read(&self, table: TableId, selection: Selection, mut items: Vec<Item>) -> Vec<Item> {
        items.sort();
        self.note(Step::Read { table, selection, items: items.clone() });
        items
    }

    fn note_keyed(
        &self,
        table: TableId,
        keys: &[i64],
        rows: Vec<Option<Row>>,
    ) -> Vec<Option<Item>> {
        let items: Vec<_> = rows.into_iter().map(|row| row.map(Item::from_row)).collect();
        let mut found: Vec<_> = items.iter().flatten().cloned().collect();
        found.sort();
        found.dedup();
        self.note_read(table, Selection::Keys(keys.to_vec()), found);
        items
    }

    pub async fn get(&mut self, table: TableId, keys: &[i64]) -> Result<Vec<Option<Item>>> {
        self.transaction.next_statement().await?;
        let rows = self.transaction.get(&shape(table), &keys_of(keys)).await?;
        Ok(self.note_keyed(table, keys, rows))
    }

    pub async fn lock(&mut self, table: TableId, keys: &[i64]) -> Result<Vec<Option<Item>>> {
        self.transaction.start_provisionally();
        loop {
            self.transaction.next_statement().await?;
            let rows = self.transaction.lock(&shape(table), &keys_of(keys)).await;
            if !self.must_restart().await {
                return Ok(self.note_keyed(table, keys, rows?));
            }
        }
    }

    /// Ends a statement that may have been the first, and so may have started provisionally.
    async fn must_restart(&mut self) -> bool {
        let has_failed = self.transaction.confirm_snapshot().await.is_err();
        if has_failed {
            self.transaction = self.gateway.begin();
        }
        has_failed
    }

    /// As an `UPDATE` does. Now and then it follows a plain read, which changes how it commits.
    pub async fn lock_to_change(
        &mut self,
        table: TableId,
        keys: &[i64],
    ) -> Result<Vec<Option<Item>>> {
        if self.number.is_multiple_of(7) {
            self.get(CANARIES, &[self.system.unique()]).await?;
        }
        self.lock(table, keys).await
    }

    /// Adds an amount to each key's row, if it has one.
    pub async fn add(&mut self, table: TableId, amounts: &[(i64, i64)]) -> Result<()> {
        let items = amounts.iter().map(|&(key, amount)| Item::new(key, 0, amount)).collect();
        let (inserts, when_taken, minimum) = (false, WhenTaken::Add, i64::MIN);
        self.operate(Operated { table, items, inserts, when_taken, band_step: None, minimum }).await
    }

    /// Runs the statement as SQL does: as operations if it can, and otherwise under locks. One that
    /// fails writes nothing, and the transaction goes on.
    pub async fn operate(&mut self, statement: Operated) -> Result<()> {
        let (table, history) = (statement.table, self.some_history());
        let operations = Arc::new(statement.operations());
        self.transaction.start_provisionally();
        let applied = loop {
            self.transaction.next_statement().await?;
            self.transaction.expect_client_to_pause(!self.number.is_multiple_of(3));
            let applied = self.transaction.try_operations(&operations, &history).await;
            if !self.must_restart().await {
                break applied?;
            }
        };
        match applied {
            Some(applied) => {
                self.note(Step::Operated(statement, Count::Existing(applied.existing)))
            }
            None => {
                let keys = Vec::from_iter(statement.items.iter().map(|item| item.key));
                let found = self.lock(table, &keys).await?;
                statement
                    .apply(&found)
                    .into_iter()
                    .flatten()
                    .for_each(|item| self.put(table, item));
            }
        }
        Ok(())
    }

    fn some_history(&self) -> StatementHistory {
        match self.dice.percent(50) {
            true => StatementHistory::always_followed(),
            false => StatementHistory::default(),
        }
    }

    /// Runs statements that have arrived together as SQL does: in as few calls as it can, and in
    /// turn wherever a call has no effect.
    pub async fn operate_together(&mut self, mut statements: Vec<Operated>) -> Result<()> {
        while !statements.is_empty() {
            self.transaction.start_provisionally();
            self.transaction.next_statement().await?;
            let mut together = Together::default();
            let joins = |it: &&Operated| {
                self.transaction.join(&mut together, it.operations(), &self.some_history())
                    == Joining::Joined
            };
            let joined = statements.iter().take_while(joins).count();
            let mut counts = None;
            if joined > 0 {
                let tried = self.transaction.try_together(together).await;
                if !self.must_restart().await {
                    counts = tried?;
                }
            }
            for (nth, statement) in statements.drain(..joined.max(1)).enumerate() {
                match &counts {
                    Some(counts) => {
                        self.note(Step::Operated(statement, Count::Changed(counts[nth])))
                    }
                    None => self.operate(statement).await?,
                }
            }
        }
        Ok(())
    }

    pub async fn lock_where(
        &mut self,
        table: TableId,
        selection: &Selection,
        mode: LockMode,
    ) -> Result<()> {
        self.transaction.next_statement().await?;
        self.transaction.lock_where(&shape(table), &selection.filter(), mode).await
    }

    pub fn put(&mut self, table: TableId, item: Item) {
        self.transaction.put(&shape(table), item.to_row());
        self.note(Step::Put { table, item });
    }

    pub fn delete(&mut self, table: TableId, key: i64) {
        self.transaction.delete(&shape(table), vec![Value::Integer(key)]);
        self.note(Step::Delete { table, key });
    }

    /// Reads by the coordinator's own path or as a query would, at random.
    pub async fn select(&mut self, table: TableId, selection: Selection) -> Result<Vec<Item>> {
        if self.dice.percent(70) {
            return self.query(table, selection, Copies::Either).await;
        }
        self.scan_directly(table, selection).await
    }

    pub async fn scan_directly(
        &mut self,
        table: TableId,
        selection: Selection,
    ) -> Result<Vec<Item>> {
        self.transaction.next_statement().await?;
        let rows = self.transaction.scan(&shape(table), &selection.filter(), 1 << 20).await?;
        let items = rows.expect("no table is that large").into_iter().map(Item::from_row);
        Ok(self.note_read(table, selection, items.collect()))
    }

    pub async fn query(
        &mut self,
        table: TableId,
        selection: Selection,
        copies: Copies,
    ) -> Result<Vec<Item>> {
        let items = self.scan(shape(table), &selection, copies).await?;
        Ok(self.note_read(table, selection, items))
    }

    /// As `FOR SYSTEM_TIME AS OF` does.
    pub async fn query_as_of(
        &mut self,
        table: TableId,
        as_of: Timestamp,
        copies: Copies,
    ) -> Result<Vec<Item>> {
        let earlier = TableShape { as_of: Some(as_of.0), ..(*shape(table)).clone() };
        let mut items = self.scan(Arc::new(earlier), &Selection::All, copies).await?;
        items.sort();
        self.system.past_reads.lock().push(PastRead { table, as_of, items: items.clone() });
        Ok(items)
    }

    /// Gives the snapshot of its catalog.
    pub async fn begin_statement(&mut self) -> Result<Timestamp> {
        self.transaction.next_statement().await?;
        Ok(self.transaction.catalog().snapshot())
    }

    /// Gives a table that exists from the start an entry, which no listing here shows.
    pub fn enter_in_catalog(&mut self, key: String, table: TableId) {
        let entry = CatalogEntry { value: Default::default(), table: Some(table) };
        self.transaction.change_catalog(key, Some(entry));
    }

    async fn scan(
        &mut self,
        table: Arc<TableShape>,
        selection: &Selection,
        copies: Copies,
    ) -> Result<Vec<Item>> {
        self.transaction.next_statement().await?;
        let view = self.transaction.view(&[(table.clone(), selection.filter())]).await?;
        let scan = Scan {
            gateway: &self.gateway,
            dice: &self.dice,
            view,
            table,
            filter: selection.filter(),
            copies,
            network_is_lossy: self.system.plan.regime == crate::plan::Regime::LossyMachine,
        };
        scan.run().await
    }

    /// Deletes `items`, which are all that the locked `selection` has, as SQL does: whole segments
    /// first, and then the rest by key.
    pub async fn delete_where(
        &mut self,
        table: TableId,
        selection: &Selection,
        mut items: Vec<Item>,
    ) -> Result<()> {
        self.transaction.next_statement().await?;
        self.may_be_backdated();
        let (grant, gateway) = (self.transaction.bulk_grant(&shape(table)).await?, &self.gateway);
        let writer = BulkWriter::new(gateway.host().clone(), gateway.council().clone(), grant, 0);
        let deleted = writer.delete_segments(&selection.filter()).await?;
        let rest = self.scan(shape(table), selection, Copies::Either).await?;
        items.retain(|item| !rest.iter().any(|other| other.key == item.key));
        // The planted bug is to be caught by its effect on later reads.
        let is_right = deleted == items.len() as u64;
        assert!(
            is_right || self.gateway.host().planted(Bug::DeleteAnySegment),
            "a wrong row count"
        );
        items.iter().for_each(|item| self.note(Step::Delete { table, key: item.key }));
        self.bulk(table, BulkAction::Delete, rest).await
    }

    /// One bulk statement. If the worker that produces its rows is lost, the gateway runs it again.
    pub async fn bulk(
        &mut self,
        table: TableId,
        action: BulkAction,
        items: Vec<Item>,
    ) -> Result<()> {
        self.transaction.next_statement().await?;
        self.may_be_backdated();
        let grant = self.transaction.bulk_grant(&shape(table)).await?;
        let view = self.transaction.view(&[]).await?;
        let mut batch = Batch { grant, action, items: items.clone() };
        let producer = WorkerId(self.dice.below(self.system.plan.workers as i64) as u32);
        let written = match query::produce_on(producer, &self.gateway, batch.clone()).await {
            Some(written) => written,
            None => {
                observer::count("clients: a bulk statement was run again");
                (batch.grant, _) = self.transaction.restart_statement(&batch.grant, view).await?;
                query::produce(self.gateway.host(), self.gateway.council(), batch).await
            }
        };
        self.transaction.confirm_bulk_inserts().await?;
        if let Err(TransactionError::DuplicateKey { key, .. }) = &written
            && let [Value::Integer(key)] = key[..]
            && items.iter().filter(|item| item.key == key).count() == 1
        {
            self.note(Step::Taken { table, key });
        }
        let written = written?;
        if action == BulkAction::Insert {
            let keys = Selection::Keys(items.iter().map(|item| item.key).collect());
            self.note(Step::Vacant { table, keys });
        }
        assert_eq!(
            written,
            items.len() as u64,
            "transaction {} got a wrong row count",
            self.number
        );
        for item in items {
            let key = item.key;
            self.note(if action == BulkAction::Delete {
                Step::Delete { table, key }
            } else {
                Step::Put { table, item }
            });
        }
        Ok(())
    }

    pub async fn savepoint(&mut self) -> Result<()> {
        self.transaction.next_statement().await?;
        self.savepoint = Some(self.transaction.savepoint());
        self.note(Step::Savepoint);
        Ok(())
    }

    pub async fn roll_back_to_savepoint(&mut self) -> Result<()> {
        self.transaction.rollback_to(self.savepoint.as_ref().expect("a savepoint was set")).await?;
        self.note(Step::RollBack);
        Ok(())
    }

    /// The table that the catalog has under this name.
    pub async fn look_up(&mut self, name: i64) -> Result<Option<TableId>> {
        self.system.stalls.lock().lookups.insert((self.number, Some(name)));
        self.read_catalog(|catalog| catalog.rely_on(&name.to_string())).await?;
        let table = self.transaction.catalog().get(&name.to_string()).and_then(|entry| entry.table);
        let items = table.map(|table| Item::new(name, 0, table.0 as i64));
        self.note_read(CATALOG, Selection::Keys(vec![name]), items.into_iter().collect());
        Ok(table)
    }

    /// As a query of `pg_class` does.
    pub async fn list_tables(&mut self) -> Result<()> {
        self.may_be_backdated();
        self.system.stalls.lock().lookups.insert((self.number, None));
        self.read_catalog(|catalog| catalog.note_listing("")).await?;
        let catalog = self.transaction.catalog();
        let item = |(name, entry): (&str, &CatalogEntry)| {
            Some(Item::new(name.parse().ok()?, 0, entry.table?.0 as i64))
        };
        self.note(Step::Listed(catalog.scan("").filter_map(item).collect()));
        Ok(())
    }

    pub async fn create_table(&mut self, name: i64) -> Result<TableId> {
        self.transaction.next_statement().await?;
        let table = self.transaction.create_table().await?;
        self.name_table(name, table);
        Ok(table)
    }

    /// Points a name at a table, whatever it meant before.
    pub fn name_table(&mut self, name: i64, table: TableId) {
        self.may_be_backdated();
        self.system.stalls.lock().lookups.insert((self.number, Some(name)));
        let entry = CatalogEntry { value: table.to_string().into(), table: Some(table) };
        self.transaction.change_catalog(name.to_string(), Some(entry));
        self.note(Step::Put { table: CATALOG, item: Item::new(name, 0, table.0 as i64) });
    }

    /// Takes the snapshot, and checks that this waits for nothing but the council's timestamp. So
    /// it must be done no later than a timestamp that is asked for just after it, whatever the
    /// faults.
    pub async fn take_snapshot(&mut self) -> Result<()> {
        let mut snapshot = pin!(self.transaction.next_statement());
        tokio::select! {
            biased;
            taken = &mut snapshot => return taken,
            Ok(_) = self.gateway.council().timestamp() => {}
        }
        self.system.stalls.lock().delayed_snapshots.push(self.number);
        snapshot.await
    }

    pub fn drop_table(&mut self, name: i64) {
        self.transaction.change_catalog(name.to_string(), None);
        self.note(Step::Delete { table: CATALOG, key: name });
    }

    /// Commits if the statements succeeded, and otherwise rolls back.
    pub async fn finish<T>(self, statements: Result<T>) -> Result<()> {
        let Session { system, transaction, number, .. } = self;
        system.history.identify(number, transaction.id());
        let outcome = match statements {
            Ok(_) => {
                system.history.ask_to_commit(number);
                transaction.commit().await
            }
            Err(error) => Err(error),
        };
        if outcome.is_err() {
            system.note_outages();
        }
        system.history.end(number, outcome.clone().map_or_else(Ending::Failed, Ending::Committed));
        outcome.map(drop)
    }

    /// Ends as a careless client might: it may roll back, or vanish before or during the commit.
    pub async fn finish_carelessly(self, statements: Result<()>) {
        match self.dice.roll(0..=24) {
            0 if statements.is_ok() => self.transaction.rollback(),
            1 if statements.is_ok() => observer::count("clients: vanished in a transaction"),
            2 => {
                if timeout(self.dice.milliseconds(0..=20), self.finish(statements)).await.is_err() {
                    observer::count("clients: vanished in a commit");
                }
            }
            _ => _ = self.finish(statements).await,
        }
    }
}
