//! The system tables, with the columns that they have in PostgreSQL 15, though not always in its
//! order.

mod absent;
mod links;
mod relations;
mod roles;
mod routines;
mod server;
mod standard;
mod standard_routines;
mod types;
mod views;

use std::sync::{Arc, LazyLock};

pub use routines::{built_in_name, built_in_named};
pub use server::{DATABASE, UTF8, keywords};
pub use types::COLLATIONS;

use crate::inventory::Class;
use crate::{Column, Constraint, Heading, Oid, Rule, SystemTable};

type Tables = Vec<Arc<dyn SystemTable>>;

/// The system tables that need nothing but the inventory.
pub fn built_in_tables() -> &'static [Arc<dyn SystemTable>] {
    &ALL
}

static ALL: LazyLock<Tables> = LazyLock::new(|| {
    [
        absent::tables(),
        links::tables(),
        relations::tables(),
        roles::tables(),
        routines::tables(),
        server::tables(),
        standard::tables(),
        standard_routines::tables(),
        types::tables(),
        views::tables(),
    ]
    .concat()
});

/// Only such a relation has an index or a constraint.
fn has_parts(heading: &Heading) -> bool {
    !heading.parts.is_empty()
}

/// One column of a relation.
struct Attribute {
    class: Arc<Class>,
    number: usize,
}

impl Attribute {
    fn all(classes: Vec<Arc<Class>>) -> Vec<Attribute> {
        let of = |class: Arc<Class>| {
            (1..=class.columns.len()).map(move |number| Attribute { class: class.clone(), number })
        };
        classes.into_iter().flat_map(of).collect()
    }

    fn column(&self) -> &Column {
        &self.class.columns[self.number - 1]
    }
}

/// One constraint of a table.
#[derive(Clone)]
struct TableConstraint {
    class: Arc<Class>,
    position: usize,
}

impl TableConstraint {
    fn all(classes: Vec<Arc<Class>>) -> Vec<TableConstraint> {
        let of = |class: Arc<Class>| {
            (0..class.constraints.len())
                .map(move |position| TableConstraint { class: class.clone(), position })
        };
        classes.into_iter().flat_map(of).collect()
    }

    fn oid(&self) -> Oid {
        self.class.constraint_oids[self.position]
    }

    fn constraint(&self) -> &Constraint {
        &self.class.constraints[self.position]
    }

    fn condition(&self) -> Option<String> {
        if let Rule::Check(condition) = &self.constraint().rule {
            Some(condition.to_string())
        } else {
            None
        }
    }

    fn reference(&self) -> Option<&crate::Reference> {
        if let Rule::ForeignKey(reference) = &self.constraint().rule {
            Some(reference)
        } else {
            None
        }
    }

    fn is_deferred(&self) -> bool {
        self.reference().is_some_and(|reference| reference.is_deferred)
    }

    /// The kind of constraint, as `pg_constraint` and as `information_schema` spell it.
    fn kind(&self) -> (&'static str, &'static str) {
        match self.constraint().rule {
            Rule::PrimaryKey => ("p", "PRIMARY KEY"),
            Rule::Check(_) => ("c", "CHECK"),
            Rule::Unique { .. } => ("u", "UNIQUE"),
            Rule::ForeignKey(_) => ("f", "FOREIGN KEY"),
        }
    }
}
