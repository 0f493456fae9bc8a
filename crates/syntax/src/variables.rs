//! A session's variables: `SET`, `SHOW` and the parameters of a login.
//!
//! A variable is listed only if its value is honoured. Many that drivers set have one behaviour
//! here, and accept just the spellings that ask for it.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use understudy_functions::Encoding;
use understudy_values::{PostgresSetting, Result, SqlError, SqlState, TimeZone, quote_identifier};

pub const SERVER_VERSION: &str = "15.0";
/// Its value may go on with the layout that new tables get, which is how a dump carries layouts.
pub const TABLE_METHOD: &str = "default_table_access_method";
pub const SESSION_USER: &str = "session_authorization";
/// The variables that name roles. Any value is stored, since each statement checks them. Setting
/// the first resets the second.
pub const ROLE_VARIABLES: [&str; 2] = [SESSION_USER, "role"];

/// Which values a variable takes.
#[derive(Clone, Copy)]
enum Rule {
    Any,
    Fixed,
    OneOf(&'static [&'static str]),
    /// Each of these spellings is satisfied by the default, which stays.
    SatisfiedBy(&'static [&'static str]),
    /// It tunes what PostgreSQL has and we do not, and cannot change an answer. `SET` says that it
    /// has no effect.
    Tuning {
        is_boolean: bool,
    },
    Boolean,
    Milliseconds,
    TimeZone,
    DateStyle,
    Encoding,
    TableMethod,
}

/// The name, the default, whether the client is told of changes, and the rule.
#[derive(Clone, Copy)]
struct Variable(&'static str, &'static str, bool, Rule);

const LEVELS: Rule =
    Rule::SatisfiedBy(&["serializable", "repeatable read", "read committed", "read uncommitted"]);
const ONLY_OFF: Rule = Rule::SatisfiedBy(&["off", "false", "0"]);
const ONLY_ON: Rule = Rule::SatisfiedBy(&["on", "true", "1"]);

const MESSAGE_LEVELS: &[&str] = &["debug", "log", "notice", "warning", "error"];

const PLAN_CACHE_MODES: &[&str] = &["auto", "force_generic_plan", "force_custom_plan"];

/// When a statement uses a plan that was made without its values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PlanCacheMode {
    /// From the second time that its shape is seen.
    Auto,
    ForceGeneric,
    ForceCustom,
}

const VARIABLES: &[Variable] = &[
    Variable("application_name", "", true, Rule::Any),
    Variable("bytea_output", "hex", false, Rule::SatisfiedBy(&["hex"])),
    Variable("check_function_bodies", "on", false, Rule::Boolean),
    Variable("row_security", "on", false, Rule::Boolean),
    // There are no tablespaces or XML for these two to concern. Dumps set them.
    Variable("default_tablespace", "", false, Rule::SatisfiedBy(&[""])),
    Variable("xmloption", "content", false, Rule::SatisfiedBy(&["content"])),
    Variable("client_encoding", "UTF8", true, Rule::Encoding),
    Variable("client_min_messages", "notice", false, Rule::OneOf(MESSAGE_LEVELS)),
    Variable("DateStyle", "ISO, MDY", true, Rule::DateStyle),
    Variable(TABLE_METHOD, "segments", false, Rule::TableMethod),
    Variable("default_transaction_deferrable", "off", false, Rule::Boolean),
    Variable("default_transaction_isolation", "serializable", false, LEVELS),
    Variable("default_transaction_read_only", "off", true, Rule::Boolean),
    // Any positive number asks for the shortest text that reads back exactly.
    Variable("extra_float_digits", "1", false, Rule::OneOf(&["1", "2", "3"])),
    // Plans without the rules that only make a query faster, so that a wrong answer can be traced
    // to one of them. It gains no speed, and is off because queries slow down, by an amount that
    // was not measured. Turn it on to check a suspect answer. See journal/optimizer-rules.md.
    Variable("forbid_optional_rules", "off", false, Rule::Boolean),
    // Makes every query do all of its work, with no cached aggregate or small table, so that a
    // repeated query can be timed. It gains no speed, and is off because repeats then cost as much
    // as first runs. Turn it on in a benchmark. See journal/standard-queries.md.
    Variable("forbid_result_reuse", "off", false, Rule::Boolean),
    // Plans small tables as large ones would be planned. With it the fuzzer found 98 differences in
    // 150,000 statements, against 4 in 100,000. It is off because those plans are slower on small
    // tables. Turn it on to test an exchange with few rows. See journal/differential-fuzzer.md.
    Variable(
        "force_plan_shape",
        "none",
        false,
        Rule::OneOf(&["none", "compiled", "sifting", "exchanging", "relaying", "spooling"]),
    ),
    Variable("idle_in_transaction_session_timeout", "0", false, Rule::Milliseconds),
    Variable("in_hot_standby", "off", true, Rule::Fixed),
    Variable("integer_datetimes", "on", true, Rule::Fixed),
    Variable("IntervalStyle", "postgres", true, Rule::SatisfiedBy(&["postgres"])),
    Variable("is_superuser", "on", true, Rule::Fixed),
    Variable("jit", "off", false, ONLY_OFF),
    Variable("lc_collate", "C", false, Rule::Fixed),
    Variable("lc_ctype", "C", false, Rule::Fixed),
    Variable("lock_timeout", "0", false, Rule::Milliseconds),
    Variable("max_identifier_length", "63", false, Rule::Fixed),
    Variable("max_index_keys", "32", false, Rule::Fixed),
    Variable("password_encryption", "scram-sha-256", false, Rule::SatisfiedBy(&["scram-sha-256"])),
    Variable("plan_cache_mode", "auto", false, Rule::OneOf(PLAN_CACHE_MODES)),
    Variable("role", "none", false, Rule::Any),
    Variable("search_path", "\"$user\", public", false, Rule::Any),
    Variable("server_encoding", "UTF8", true, Rule::Fixed),
    Variable("server_version", SERVER_VERSION, true, Rule::Fixed),
    Variable("server_version_num", "150000", false, Rule::Fixed),
    Variable(SESSION_USER, "", true, Rule::Any),
    // Reads the tables that a transaction does not write as of its start, with no lock and no
    // validation, so that a job which rebuilds summaries neither fails nor delays the feed. It is
    // off because such a transaction is not serializable: it may write what its sources no longer
    // justify. Turn it on for the role of dbt or a like job. See journal/sources.md.
    Variable("sources_as_of_start", "off", false, Rule::Boolean),
    Variable("standard_conforming_strings", "on", true, ONLY_ON),
    Variable("statement_timeout", "0", false, Rule::Milliseconds),
    Variable(
        "synchronous_commit",
        "on",
        false,
        Rule::SatisfiedBy(&["on", "off", "local", "remote_write"]),
    ),
    Variable("synchronize_seqscans", "off", false, ONLY_OFF),
    Variable("TimeZone", "UTC", true, Rule::TimeZone),
    Variable("transaction_isolation", "serializable", false, LEVELS),
    Variable("transaction_read_only", "off", false, Rule::Boolean),
    // `always` skips the estimate of whether a view is quicker than its table. It is not the
    // default because a scan of few rows is quicker as it is. Use it in tests, or where correlated
    // keys make the groups seem too many. See journal/incremental-views.md.
    Variable("use_incremental_views", "on", false, Rule::OneOf(&["on", "off", "always"])),
];

/// Cheap to clone, so that a transaction or a savepoint can remember the values to go back to.
#[derive(Clone, Debug)]
pub struct Variables {
    /// By lower-case name; those that are absent have their defaults.
    changed: Arc<BTreeMap<String, String>>,
    pub search_path: Arc<[String]>,
    pub time_zone: TimeZone,
    pub is_day_first: bool,
    pub client_encoding: Encoding,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
}

impl Variables {
    pub fn new(user: &str, is_superuser: bool) -> Variables {
        let fixed =
            [(SESSION_USER, user), ("is_superuser", if is_superuser { "on" } else { "off" })];
        Variables {
            changed: Arc::new(
                fixed.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
            ),
            search_path: ["$user".to_owned(), "public".to_owned()].into(),
            time_zone: TimeZone::default(),
            is_day_first: false,
            client_encoding: Encoding::Utf8,
            statement_timeout: None,
            lock_timeout: None,
            idle_in_transaction_timeout: None,
        }
    }

    /// The variable's own spelling of its name, and its value.
    pub fn get<'v>(&'v self, name: &'v str) -> Result<(&'v str, &'v str)> {
        let changed = self.changed.get(&name.to_ascii_lowercase()).map(String::as_str);
        match (find(name), changed) {
            (Some(Variable(name, default, ..)), _) => Ok((name, changed.unwrap_or(default))),
            (None, Some(value)) => Ok((name, value)),
            (None, None) => Err(unrecognized(name)),
        }
    }

    /// By its lower-case name.
    pub fn changed(&self, name: &str) -> Option<&str> {
        self.changed.get(name).map(String::as_str)
    }

    /// The role of `SET ROLE`, if there is one.
    pub fn role(&self) -> Option<&str> {
        self.changed("role").filter(|&name| name != "none")
    }

    /// The clauses that a new table gets if it has none of its own.
    pub fn default_layout(&self) -> Option<&str> {
        self.changed(TABLE_METHOD)?.strip_prefix("segments ")
    }

    pub fn plan_cache_mode(&self) -> PlanCacheMode {
        match self.changed("plan_cache_mode") {
            Some("force_generic_plan") => PlanCacheMode::ForceGeneric,
            Some("force_custom_plan") => PlanCacheMode::ForceCustom,
            _ => PlanCacheMode::Auto,
        }
    }

    /// For a boolean variable, by its lower-case name.
    pub fn is_on(&self, name: &str) -> bool {
        self.changed.get(name).is_some_and(|value| value == "on")
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let value = |name: &str| self.changed.get(&name.to_ascii_lowercase()).map(String::as_str);
        ALL_VARIABLES
            .iter()
            .map(move |&Variable(name, default, ..)| (name, value(name).unwrap_or(default)))
    }

    /// The variables that clients are told of, where they differ from `told`.
    pub fn reported_since(&self, told: Option<&Variables>) -> Vec<(&'static str, String)> {
        if told.is_some_and(|told| Arc::ptr_eq(&told.changed, &self.changed)) {
            return Vec::new();
        }
        let is_news = |&(name, value): &(&'static str, &str)| {
            find(name).is_some_and(|variable| variable.2)
                && told.is_none_or(|told| told.get(name).is_ok_and(|(_, old)| old != value))
        };
        self.all().filter(is_news).map(|(name, value)| (name, value.to_owned())).collect()
    }

    /// Sets a variable from the list of values that `SET` gives.
    pub fn set_list(&mut self, name: &str, values: &[String]) -> Result<()> {
        self.set(name, &join_values(name, values)?)
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let name = name.to_ascii_lowercase();
        let lower = value.to_ascii_lowercase();
        let invalid = || {
            SqlState::INVALID_PARAMETER_VALUE
                .error(format!("invalid value for parameter \"{name}\": \"{value}\""))
        };
        // As in PostgreSQL, a name with a dot is the application's own.
        let rule =
            find(&name).map(|variable| variable.3).or(name.contains('.').then_some(Rule::Any));
        let rule = rule.or_else(|| {
            (PostgresSetting::named(&name)? == PostgresSetting::Server).then_some(Rule::Fixed)
        });
        let value = match rule.ok_or_else(|| unrecognized(&name))? {
            Rule::Any | Rule::Tuning { is_boolean: false } => value.to_owned(),
            Rule::Fixed => {
                return Err(
                    SqlState::new("55P02").error(format!("parameter \"{name}\" cannot be changed"))
                );
            }
            Rule::OneOf(values) if values.contains(&lower.as_str()) => lower,
            Rule::SatisfiedBy(values) if values.contains(&lower.as_str()) => return Ok(()),
            Rule::TableMethod if ["segments", "heap"].contains(&&*lower) => "segments".to_owned(),
            Rule::TableMethod if value.starts_with("segments ") => value.to_owned(),
            Rule::OneOf(_) | Rule::SatisfiedBy(_) | Rule::TableMethod => {
                return Err(SqlError::unsupported(format!("setting {name} to \"{value}\"")));
            }
            Rule::Boolean | Rule::Tuning { is_boolean: true } => {
                if boolean(value).ok_or_else(invalid)? { "on" } else { "off" }.to_owned()
            }
            Rule::Milliseconds => {
                let milliseconds = parse_milliseconds(value).ok_or_else(invalid)?;
                let timeout = match name.as_str() {
                    "lock_timeout" => &mut self.lock_timeout,
                    "statement_timeout" => &mut self.statement_timeout,
                    _ => &mut self.idle_in_transaction_timeout,
                };
                *timeout = (milliseconds > 0).then(|| Duration::from_millis(milliseconds));
                show_milliseconds(milliseconds)
            }
            // Dates are always written the ISO way, and only their reading can be chosen.
            Rule::DateStyle => {
                for word in lower.split([',', ' ']).filter(|word| !word.is_empty()) {
                    match word {
                        "iso" => {}
                        "mdy" | "us" | "noneuro" | "noneuropean" => self.is_day_first = false,
                        "dmy" | "euro" | "european" => self.is_day_first = true,
                        "ymd" | "sql" | "postgres" | "german" => {
                            return Err(SqlError::unsupported(format!("the date style {word}")));
                        }
                        _ => return Err(invalid()),
                    }
                }
                if self.is_day_first { "ISO, DMY" } else { "ISO, MDY" }.to_owned()
            }
            Rule::Encoding => {
                self.client_encoding = Encoding::named(value)?;
                self.client_encoding.name().to_owned()
            }
            Rule::TimeZone => {
                self.time_zone = TimeZone::parse(value)?;
                // A POSIX zone is shown as it was written, and any other by its own name.
                let name = self.time_zone.to_string();
                if name.starts_with('<') && value.parse::<f64>().is_err() {
                    value.to_ascii_uppercase()
                } else {
                    name
                }
            }
        };
        if name == "search_path" {
            self.search_path = search_path(&value)?.into();
        } else if name == SESSION_USER {
            self.set("role", "none")?;
        }
        Arc::make_mut(&mut self.changed).insert(name, value);
        Ok(())
    }

    /// Gives a variable the value that it has in `defaults`.
    pub fn reset(&mut self, name: &str, defaults: &Variables) -> Result<()> {
        self.set(name, defaults.get(name).map_or("", |(_, value)| value))?;
        if name.eq_ignore_ascii_case(SESSION_USER) { self.reset("role", defaults) } else { Ok(()) }
    }
}

/// Each name that is not qualified may be sought in all of them, on a thread that carries commits.
const MAX_SEARCHED_SCHEMAS: usize = 1000;

/// The schemas of a `search_path`, each once.
fn search_path(list: &str) -> Result<Vec<String>> {
    let mut schemas = Vec::from_iter(identifiers(list).take(MAX_SEARCHED_SCHEMAS + 1));
    let mut seen = foldhash::HashSet::default();
    if schemas.len() > MAX_SEARCHED_SCHEMAS {
        let message = format!("search_path can have at most {MAX_SEARCHED_SCHEMAS} schemas");
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
    }
    schemas.retain(|schema| seen.insert(schema.clone()));
    Ok(schemas)
}

/// The changes that a running statement has asked for with `set_config`. The session makes them
/// once it has ended.
#[derive(Clone, Default)]
pub struct PendingSettings(Arc<Mutex<Requests>>);

/// A variable's name, and whether a change of it is local to the transaction.
type Setting = (String, bool);

#[derive(Default)]
struct Requests {
    count: u64,
    /// The number and the value of the last call for each, since one may be made for every row.
    last: BTreeMap<Setting, (u64, String)>,
}

impl PendingSettings {
    /// Returns the value as `SHOW` will.
    pub fn add(&self, current: &Variables, name: &str, value: &str, local: bool) -> Result<String> {
        let (name, mut changed) = (name.to_ascii_lowercase(), current.clone());
        changed.set(&name, value)?;
        let shown = changed.get(&name)?.1.to_owned();
        let Requests { count, last } = &mut *self.0.lock();
        *count += 1;
        last.insert((name, local), (*count, value.to_owned()));
        Ok(shown)
    }

    /// The changes, in the order of their calls.
    pub fn take(&self) -> Vec<(Setting, String)> {
        let mut requests = Vec::from_iter(std::mem::take(&mut self.0.lock().last));
        requests.sort_by_key(|(_, (number, _))| *number);
        requests.into_iter().map(|(setting, (_, value))| (setting, value)).collect()
    }
}

/// The one text that a variable gets from the list of values in a `SET`.
pub fn join_values(name: &str, values: &[String]) -> Result<String> {
    match (name, values) {
        ("search_path", _) => {
            Ok(Vec::from_iter(values.iter().map(|name| quote_identifier(name))).join(", "))
        }
        ("datestyle", _) | (_, [_]) => Ok(values.join(", ")),
        _ => {
            Err(SqlState::INVALID_PARAMETER_VALUE
                .error(format!("SET {name} takes only one argument")))
        }
    }
}

/// Fails unless a session could start with this value. Gives the variable's own spelling of its
/// name.
pub fn validate_default(name: &str, value: &str) -> Result<String> {
    if name == "transaction_read_only" {
        return Err(SqlError::unsupported("a default for transaction_read_only")
            .with_hint("Set default_transaction_read_only instead."));
    }
    if name == SESSION_USER {
        return Err(SqlError::unsupported(format!("a default for {name}")));
    }
    let mut trial = Variables::new("", false);
    trial.set(name, value)?;
    Ok(trial.get(name)?.0.to_owned())
}

/// Our own variables, and then PostgreSQL's tuning.
static ALL_VARIABLES: LazyLock<Vec<Variable>> = LazyLock::new(|| {
    let tuning = PostgresSetting::all().filter_map(|(name, setting)| match setting {
        PostgresSetting::Tuning { default } if VARIABLES.iter().all(|own| own.0 != name) => {
            Some(Variable(
                name,
                default,
                false,
                Rule::Tuning { is_boolean: matches!(default, "on" | "off") },
            ))
        }
        _ => None,
    });
    VARIABLES.iter().copied().chain(tuning).collect()
});

fn find(name: &str) -> Option<Variable> {
    ALL_VARIABLES.iter().find(|variable| variable.0.eq_ignore_ascii_case(name)).copied()
}

pub fn has_no_effect(name: &str) -> bool {
    find(name).is_some_and(|variable| matches!(variable.3, Rule::Tuning { .. }))
}

fn unrecognized(name: &str) -> SqlError {
    if PostgresSetting::named(name).is_some() {
        return SqlError::unsupported(format!("the setting {name}"));
    }
    SqlState::UNDEFINED_OBJECT.error(format!("unrecognized configuration parameter \"{name}\""))
}

pub fn boolean(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "0" => Some(false),
        _ => None,
    }
}

const UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// Reads a time as `SET` does: a number with one of the units from `ms` to `d`, by default `ms`.
pub fn parse_milliseconds(text: &str) -> Option<u64> {
    let number = text.trim().trim_end_matches(char::is_alphabetic);
    let unit = match &text.trim()[number.len()..] {
        "" => 1,
        written => UNITS.iter().find(|(unit, _)| *unit == written)?.1,
    };
    let milliseconds = number.trim().parse::<f64>().ok()? * unit as f64;
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then(|| milliseconds.round() as u64)
}

fn show_milliseconds(milliseconds: u64) -> String {
    let exact =
        UNITS.iter().find(|(_, size)| milliseconds > 0 && milliseconds.is_multiple_of(*size));
    exact.map_or("0".to_owned(), |(unit, size)| format!("{}{unit}", milliseconds / size))
}

/// Splits a list of identifiers at the commas that are outside quotes.
fn identifiers(list: &str) -> impl Iterator<Item = String> {
    let mut quoted = false;
    let parts = list.split(move |character| {
        quoted ^= character == '"';
        character == ',' && !quoted
    });
    let unquote = |part: &str| match part.strip_prefix('"').and_then(|part| part.strip_suffix('"'))
    {
        Some(inner) => inner.replace("\"\"", "\""),
        None => part.to_ascii_lowercase(),
    };
    parts.map(move |part| unquote(part.trim()))
}
