//! The differences that are no bugs, and how common each may be.
//!
//! A bug can look like any of them. But it then makes that kind far more common, which fails a run.

/// What the generator often writes although Understudy is documented to refuse it.
const KNOWN_GAPS: [&str; 3] = [
    "a subquery that refers to both sides of an outer join's condition",
    "a reference to an outer query beneath grouping sets or recursion",
    "cannot be larger than end bound",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Excuse {
    UnsupportedByPostgres,
    /// One of [`KNOWN_GAPS`].
    Unsupported,
    OtherwiseUnsupported,
    /// Either of two equal values may stand for a group, or come first.
    Spelling,
    /// Neither system promises which rows an expression is computed for.
    ErrorOnlyHere,
    ErrorOnlyInPostgres,
    AnotherError,
}

impl Excuse {
    pub const ALL: [Excuse; 7] = [
        Excuse::UnsupportedByPostgres,
        Excuse::Unsupported,
        Excuse::OtherwiseUnsupported,
        Excuse::Spelling,
        Excuse::ErrorOnlyHere,
        Excuse::ErrorOnlyInPostgres,
        Excuse::AnotherError,
    ];

    /// For a `0A000` with this message.
    pub fn of_refusal(message: &str) -> Excuse {
        let is_known = KNOWN_GAPS.iter().any(|gap| message.contains(gap));
        if is_known { Excuse::Unsupported } else { Excuse::OtherwiseUnsupported }
    }

    pub fn name(self) -> &'static str {
        match self {
            Excuse::UnsupportedByPostgres => "not supported by PostgreSQL",
            Excuse::Unsupported => "not supported by Understudy",
            Excuse::OtherwiseUnsupported => "not supported by Understudy, for a rarer reason",
            Excuse::Spelling => "equal values, but for trailing zeros or padding",
            Excuse::ErrorOnlyHere => "an error in a value that PostgreSQL did not compute",
            Excuse::ErrorOnlyInPostgres => "an error in a value that Understudy did not compute",
            Excuse::AnotherError => "errors in different values",
        }
    }

    /// How many of 10,000 statements are known to need it. See `journal/fuzzing-in-miniature.md`.
    fn usual_count(self) -> f64 {
        match self {
            Excuse::UnsupportedByPostgres => 170.0,
            Excuse::Unsupported => 60.0,
            Excuse::Spelling => 30.0,
            Excuse::ErrorOnlyInPostgres => 6.0,
            Excuse::OtherwiseUnsupported | Excuse::ErrorOnlyHere | Excuse::AnotherError => 1.0,
        }
    }

    /// The most that chance explains among so many statements. Repeats of one statement share their
    /// excuse, so the margin is wider than it would be for independent ones.
    pub fn limit(self, statements: u64) -> u64 {
        let expected = self.usual_count() * statements as f64 / 10_000.0;
        (expected + 6.0 * expected.sqrt() + 2.0) as u64
    }
}
