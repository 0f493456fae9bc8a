//! The part of a session that a running statement may see and change.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use understudy_catalog::access::{RoleId, lock_policy};
use understudy_compiler::scope::{Environment, Identity, Moments};
use understudy_syntax::variables::{PendingSettings, ROLE_VARIABLES, Variables};
use understudy_transaction::LockPolicy;
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlState, SqlType};

use super::at_commit::AtCommit;
use super::memory::Memory;
use crate::activity::Activity;
use crate::interrupt::Interrupt;
use crate::open_rows::OpenRows;
use crate::results::{Batches, Notice, Rows, Tag, one_batch};

pub struct ClientState {
    pub identity: Arc<Identity>,
    /// That of the current role. A session that has only ever been the administrator needs none.
    pub lock_policy: Option<LockPolicy>,
    pub variables: Variables,
    pub pending_settings: PendingSettings,
    /// Whether the session has made a temporary relation. It is never reset, because an empty
    /// schema changes the meaning of no name.
    pub has_temporary_schema: bool,
    /// See [`Environment::prepared_in`]. It is set anew for each statement.
    pub prepared_in: Option<Context>,
    pub moments: Arc<Moments>,
    pub notices: Vec<Notice>,
    pub calls: Calls,
    pub at_commit: AtCommit,
    pub open_rows: OpenRows,
    pub interrupt: Arc<Interrupt>,
    pub activity: Arc<Activity>,
    pub memory: Memory,
}

/// What the procedures that are running have to do with their statements.
#[derive(Default)]
pub struct Calls {
    /// How many enclose the running statement.
    pub depth: usize,
    /// The owner of the innermost one that is `SECURITY DEFINER`.
    pub definer: Option<RoleId>,
    /// The variables that a running `CREATE TABLE AS` names. It is bound without a plan.
    pub arguments: Vec<(SqlType, datafusion::common::ScalarValue)>,
    /// Takes the notices of a call to its client before the call has ended.
    pub listener: Option<tokio::sync::mpsc::Sender<Notice>>,
}

impl Calls {
    /// A definer's role is not a variable, and its caller must get its own back.
    pub fn may_set(&self, variable: &str) -> Result<()> {
        let is_role = ROLE_VARIABLES.iter().any(|it| it.eq_ignore_ascii_case(variable));
        if !is_role || self.definer.is_none() {
            return Ok(());
        }
        let message = format!("cannot set \"{variable}\" within a security-definer procedure");
        Err(SqlState::INSUFFICIENT_PRIVILEGE.error(message))
    }
}

impl ClientState {
    pub fn new(
        identity: Identity,
        parameters: &[(String, String)],
        interrupt: Arc<Interrupt>,
    ) -> Result<ClientState> {
        let mut variables = Variables::new(&identity.user, identity.is_superuser);
        for (name, value) in parameters {
            match name.as_str() {
                "options" => options(value)?
                    .iter()
                    .try_for_each(|(name, value)| variables.set(name, value))?,
                "replication" => return Err(SqlError::unsupported("the replication protocol")),
                _ => variables.set(name, value)?,
            }
        }
        let identity = Arc::new(identity);
        let activity =
            Arc::new(Activity::new(identity.clone(), interrupt.clone(), variables.clone()));
        Ok(ClientState {
            memory: Memory::new(&activity),
            activity,
            lock_policy: (!identity.is_administrator()).then(|| lock_policy(identity.role.clone())),
            identity,
            variables,
            pending_settings: PendingSettings::default(),
            has_temporary_schema: false,
            prepared_in: None,
            moments: Arc::default(),
            notices: Vec::new(),
            calls: Calls::default(),
            at_commit: AtCommit::default(),
            open_rows: OpenRows::default(),
            interrupt,
        })
    }

    pub fn environment(&self) -> Environment {
        Environment {
            user: self.identity.user.clone(),
            role: self.identity.role.oid,
            login: self.identity.login.oid,
            search_path: self.variables.search_path.clone(),
            temporary_schema: self
                .has_temporary_schema
                .then(|| self.identity.temporary_schema.clone()),
            time_zone: self.variables.time_zone,
            is_day_first: self.variables.is_day_first,
            forbids_optional_rules: self.variables.is_on("forbid_optional_rules"),
            view_use: understudy_compiler::scope::ViewUse::of_setting(
                self.variables.changed("use_incremental_views"),
            ),
            refuses_policies: self.variables.changed("row_security") == Some("off"),
            prepared_in: self.prepared_in,
        }
    }

    pub fn notice(&mut self, message: String) {
        self.add_notice(
            "NOTICE",
            &["warning", "error"],
            SqlState::SUCCESSFUL_COMPLETION.error(message),
        );
    }

    pub fn report_truncation(&mut self, long_names: &[String]) {
        for name in long_names {
            let short = understudy_values::clip_name(name, understudy_values::MAX_NAME_BYTES);
            let message = format!("identifier \"{name}\" will be truncated to \"{short}\"");
            self.add_notice("NOTICE", &["warning", "error"], SqlState::new("42622").error(message));
        }
    }

    pub fn warn(&mut self, report: SqlError) {
        self.add_notice("WARNING", &["error"], report);
    }

    /// Returns the error, or with `may_skip` (`IF EXISTS` or `IF NOT EXISTS`) turns it into a
    /// notice.
    pub fn fail_or_skip(&mut self, error: SqlError, may_skip: bool) -> Result<()> {
        if !may_skip {
            return Err(error);
        }
        self.notice(format!("{}, skipping", error.message));
        Ok(())
    }

    pub fn rows(&self, columns: Arc<[ResultColumn]>, batches: Batches, tag: Tag) -> Rows {
        Rows {
            columns,
            batches,
            tag,
            interrupt: self.interrupt.clone(),
            to_watch: None,
            watch: None,
            delivery: None,
            draws: None,
        }
    }

    /// An answer that is given as the texts of each column.
    pub fn text_rows(
        &self,
        columns: Arc<[ResultColumn]>,
        texts: Vec<Vec<String>>,
        tag: &str,
    ) -> Result<Rows> {
        let arrays = texts
            .into_iter()
            .map(|texts| Arc::new(StringViewArray::from_iter_values(texts)) as ArrayRef);
        let batch =
            RecordBatch::try_from_iter(columns.iter().map(|column| &column.name).zip(arrays))?;
        Ok(self.rows(columns, one_batch(batch), Tag::Fixed(tag.to_owned())))
    }

    pub fn add_notice(&mut self, severity: &'static str, silenced_by: &[&str], report: SqlError) {
        if !self
            .variables
            .get("client_min_messages")
            .is_ok_and(|(_, least)| silenced_by.contains(&least))
        {
            self.notices.push(Notice { severity, report });
        }
    }
}

/// The settings in a login's `options`: words of the form `-c name=value` or `--name=value`, in
/// which a backslash protects a space.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    let protected = text.replace("\\\\", "\u{1}").replace("\\ ", "\u{2}");
    let setting = |word: &str| {
        let word = word.replace('\u{1}', "\\").replace('\u{2}', " ");
        let (name, value) =
            (word.trim_start_matches("--").trim_start_matches("-c").split_once('='))
                .ok_or_else(|| SqlError::unsupported(format!("the start-up option \"{word}\"")))?;
        Ok((name.replace('-', "_"), value.to_owned()))
    };
    protected.split_ascii_whitespace().filter(|word| *word != "-c").map(setting).collect()
}
