//! The privileges that `GRANT` can name, and those that a change needs.

use serde::{Deserialize, Serialize};

use super::changes::{Action, Change, Effect};

/// A set of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Privileges = Privileges(0);
    pub const ALL: Privileges = Privileges(u16::MAX);
    pub const SELECT: Privileges = Privileges(1);
    pub const INSERT: Privileges = Privileges(1 << 1);
    pub const UPDATE: Privileges = Privileges(1 << 2);
    pub const DELETE: Privileges = Privileges(1 << 3);
    pub const TRUNCATE: Privileges = Privileges(1 << 4);
    pub const USAGE: Privileges = Privileges(1 << 5);
    pub const CREATE: Privileges = Privileges(1 << 6);
    pub const CONNECT: Privileges = Privileges(1 << 7);
    pub const TEMPORARY: Privileges = Privileges(1 << 8);
    pub const REFERENCES: Privileges = Privileges(1 << 9);
    pub const EXECUTE: Privileges = Privileges(1 << 11);

    pub const CHANGING: Privileges = Self::INSERT.with(Self::UPDATE).with(Self::DELETE);

    pub const OF_COLUMNS: &[(&str, Privileges)] = &[
        ("SELECT", Self::SELECT),
        ("INSERT", Self::INSERT),
        ("UPDATE", Self::UPDATE),
        ("REFERENCES", Self::REFERENCES),
    ];
    /// What a policy can be for.
    pub const COMMANDS: &[(&str, Privileges)] = &[
        ("ALL", Self::ALL),
        ("SELECT", Self::SELECT),
        ("INSERT", Self::INSERT),
        ("UPDATE", Self::UPDATE),
        ("DELETE", Self::DELETE),
    ];
    pub const OF_TABLES: &[(&str, Privileges)] = &[
        ("SELECT", Self::SELECT),
        ("INSERT", Self::INSERT),
        ("UPDATE", Self::UPDATE),
        ("DELETE", Self::DELETE),
        ("TRUNCATE", Self::TRUNCATE),
        ("REFERENCES", Self::REFERENCES),
        ("TRIGGER", Privileges(1 << 10)),
    ];
    pub const OF_SEQUENCES: &[(&str, Privileges)] =
        &[("USAGE", Self::USAGE), ("SELECT", Self::SELECT), ("UPDATE", Self::UPDATE)];
    pub const OF_PROCEDURES: &[(&str, Privileges)] = &[("EXECUTE", Self::EXECUTE)];
    pub const OF_SCHEMAS: &[(&str, Privileges)] =
        &[("USAGE", Self::USAGE), ("CREATE", Self::CREATE)];
    pub const OF_DATABASE: &[(&str, Privileges)] = &[
        ("CONNECT", Self::CONNECT),
        ("CREATE", Self::CREATE),
        ("TEMPORARY", Self::TEMPORARY),
        ("TEMP", Self::TEMPORARY),
    ];

    /// Those of a kind of object that has [default privileges](super::Kind::letter_of_defaults).
    pub fn of_future(kind: char) -> &'static [(&'static str, Privileges)] {
        match kind {
            'n' => Privileges::OF_SCHEMAS,
            'S' => Privileges::OF_SEQUENCES,
            _ => Privileges::OF_TABLES,
        }
    }

    pub fn all_of(kind: &[(&str, Privileges)]) -> Privileges {
        kind.iter().map(|(_, privilege)| *privilege).fold(Privileges::NONE, Privileges::with)
    }

    pub fn among(self, others: Privileges) -> Privileges {
        Privileges(self.0 & others.0)
    }

    pub const fn with(self, more: Privileges) -> Privileges {
        Privileges(self.0 | more.0)
    }

    pub fn without(self, fewer: Privileges) -> Privileges {
        Privileges(self.0 & !fewer.0)
    }

    pub fn include(self, needed: Privileges) -> bool {
        needed.without(self) == Privileges::NONE
    }

    pub fn names(self, kind: &[(&'static str, Privileges)]) -> Vec<&'static str> {
        kind.iter()
            .filter(|(_, privilege)| self.include(*privilege))
            .map(|(name, _)| *name)
            .collect()
    }
}

impl Change {
    /// Anything but a plain `INSERT` looks at the table's rows, and so needs `SELECT` too.
    pub fn privileges(&self) -> Privileges {
        let of = |effect: &Effect| {
            Privileges::SELECT.with(match effect {
                Effect::Insert { .. } => Privileges::INSERT,
                Effect::Update(_) => Privileges::UPDATE,
                Effect::Delete => Privileges::DELETE,
                Effect::Nothing => Privileges::NONE,
            })
        };
        match &self.action {
            Action::Insert { conflict: Some(conflict), .. } => {
                Privileges::INSERT.with(of(&conflict.arm.effect))
            }
            Action::Insert { .. } if self.returning.is_empty() => Privileges::INSERT,
            Action::Insert { .. } => Privileges::INSERT.with(Privileges::SELECT),
            Action::Search { effect, .. } => of(effect),
            // It would change nothing, but it locks the rows that it matches, as `FOR UPDATE` does.
            Action::Merge { arms, .. }
                if arms.iter().all(|arm| matches!(arm.effect, Effect::Nothing)) =>
            {
                Privileges::SELECT.with(Privileges::UPDATE)
            }
            Action::Merge { arms, .. } => {
                arms.iter().map(|arm| of(&arm.effect)).fold(Privileges::SELECT, Privileges::with)
            }
        }
    }
}
