//! An index of all relations, by which a statement finds the few that it needs.
//!
//! A gateway keeps one, and brings it up to date with the entries that differ in each statement's
//! catalog. Its maps are persistent, so a statement's copy costs nothing. It is a function of the
//! [`Heading`]s alone, whatever the order in which they came and went.
//!
//! Indexes, constraints, defaults, policies and layouts are *parts* of a relation, and have no oid
//! in the stored catalog. Each gets one from a hash of what identifies it. That is the same from
//! one statement to the next, and on every gateway. Where two hashes collide, the older relation
//! keeps its number, and the other takes the next that is free.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::Oid;

pub(crate) const PG_PROC: Oid = 1255;
pub(crate) const PG_CLASS: Oid = 1259;
pub(crate) const PG_AM: Oid = 2601;
pub(crate) const PG_ATTRDEF: Oid = 2604;
pub(crate) const PG_CONSTRAINT: Oid = 2606;
pub(crate) const PG_NAMESPACE: Oid = 2615;
pub(crate) const PG_REWRITE: Oid = 2618;
pub(crate) const PG_EXTENSION: Oid = 3079;

/// These keep PostgreSQL's own oids, because some clients write them as numbers.
const WELL_KNOWN_TABLES: [(Oid, &str); 10] = [
    (1247, "pg_type"),
    (1249, "pg_attribute"),
    (PG_PROC, "pg_proc"),
    (PG_CLASS, "pg_class"),
    (PG_AM, "pg_am"),
    (PG_ATTRDEF, "pg_attrdef"),
    (PG_CONSTRAINT, "pg_constraint"),
    (PG_NAMESPACE, "pg_namespace"),
    (PG_REWRITE, "pg_rewrite"),
    (PG_EXTENSION, "pg_extension"),
];

/// Hashed oids lie between this number and its double. That is above the oids of stored objects,
/// and within the range of a Java `int`, in which some clients keep them.
const FIRST_HASHED: Oid = 1 << 30;

/// The name of a system table's schema, and its own.
pub(crate) type TableName = (&'static str, &'static str);

/// What the directory knows of a relation or a function.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Heading {
    pub oid: Oid,
    pub schema: Arc<str>,
    pub name: Arc<str>,
    pub sort: Sort,
    pub parts: Vec<(Part, Arc<str>)>,
    /// The tables that its foreign keys refer to, or the one that owns it.
    pub links: Vec<Oid>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sort {
    #[default]
    Table,
    View,
    MaterializedView,
    Sequence,
    Function,
    SystemTable,
}

/// Each is known by a name: a default by its column's, and a layout by its clauses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// One that has an index shares its name and its oid with that.
    Constraint {
        has_index: bool,
    },
    Index,
    Default,
    Policy,
    Layout,
}

/// What has a name in a schema, in the order in which each hides the next from a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Named {
    Relation,
    Index,
    Other,
}

/// A part's wish for an oid: that oid, its relation, and its hash. A system table has no relation.
type Claim = (Oid, Oid, u64);

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    headings: OrdMap<Oid, Arc<Heading>>,
    /// Each name, with its schema and the relation that it belongs to.
    names: OrdSet<(Arc<str>, Arc<str>, Named, Oid)>,
    members: OrdSet<(Arc<str>, Oid)>,
    /// Each table, with a relation that [links](Heading::links) to it.
    links: OrdSet<(Oid, Oid)>,
    claims: OrdSet<Claim>,
    /// The oids that have several claims.
    contested: OrdSet<Oid>,
    /// The claims that have lost, by the oids that they get instead.
    displaced: Arc<BTreeMap<Oid, Claim>>,
}

pub(crate) fn hashed_oid(identity: &str) -> Oid {
    FIRST_HASHED + xxh3_64(identity.as_bytes()) % FIRST_HASHED
}

pub(crate) fn following(oid: Oid) -> Oid {
    FIRST_HASHED + (oid + 1) % FIRST_HASHED
}

pub(crate) fn system_oid((schema, name): TableName) -> Oid {
    let known = WELL_KNOWN_TABLES.iter().find(|known| known.1 == name);
    known.map_or_else(|| hashed_oid(&format!("{schema}.{name}")), |known| known.0)
}

fn claim(relation: Oid, part: Part, name: &str) -> Claim {
    let word = match part {
        Part::Constraint { .. } => "constraint",
        Part::Index => "index",
        Part::Default => "default",
        Part::Policy => "policy",
        Part::Layout => "layout",
    };
    let hash = xxh3_64(format!("{relation} {word} {name}").as_bytes());
    (FIRST_HASHED + hash % FIRST_HASHED, relation, hash)
}

fn toggle<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, is_present: bool) {
    if is_present {
        set.insert(item)
    } else {
        set.remove(&item)
    };
}

impl Heading {
    pub(crate) fn has(&self, wanted: Part) -> bool {
        self.parts.iter().any(|(part, _)| *part == wanted)
    }
}

impl Directory {
    /// One that has only these system tables.
    pub(crate) fn of_system(tables: impl Iterator<Item = TableName>) -> Directory {
        let mut directory = Directory::default();
        for (schema, name) in tables {
            let (oid, sort) = (system_oid((schema, name)), Sort::SystemTable);
            let (schema, name) = (schema.into(), name.into());
            let heading = Heading { oid, schema, name, sort, ..Heading::default() };
            directory.index(&heading, true);
            directory.claims.insert((oid, 0, 0));
            let other = directory.headings.insert(oid, Arc::new(heading));
            assert!(other.is_none(), "no two system tables' names have the same hash");
        }
        directory
    }

    /// Replaces the headings of these oids. `None` removes one.
    pub fn update(&mut self, changes: impl IntoIterator<Item = (Oid, Option<Heading>)>) {
        let mut has_changed = false;
        for (oid, new) in changes {
            if self.headings.get(&oid).map(|old| &**old) == new.as_ref() {
                continue;
            }
            has_changed = true;
            if let Some(old) = self.headings.remove(&oid) {
                self.index(&old, false);
            }
            if let Some(new) = new {
                self.index(&new, true);
                self.headings.insert(oid, Arc::new(new));
            }
        }
        if has_changed {
            self.displace();
        }
    }

    fn index(&mut self, heading: &Heading, is_present: bool) {
        let Heading { oid, ref schema, ref name, sort, ref parts, ref links } = *heading;
        let named = if sort == Sort::Function { Named::Other } else { Named::Relation };
        toggle(&mut self.names, (name.clone(), schema.clone(), named, oid), is_present);
        toggle(&mut self.members, (schema.clone(), oid), is_present);
        links.iter().for_each(|&table| toggle(&mut self.links, (table, oid), is_present));
        for (part, name) in parts {
            let named = match part {
                Part::Index | Part::Constraint { has_index: true } => Some(Named::Index),
                Part::Constraint { .. } => Some(Named::Other),
                Part::Default | Part::Policy | Part::Layout => None,
            };
            if let Some(named) = named {
                toggle(&mut self.names, (name.clone(), schema.clone(), named, oid), is_present);
            }
            let claim = claim(oid, *part, name);
            toggle(&mut self.claims, claim, is_present);
            let is_contested = self.claims_to(claim.0).nth(1).is_some();
            toggle(&mut self.contested, claim.0, is_contested);
        }
    }

    fn claims_to(&self, oid: Oid) -> impl Iterator<Item = &Claim> {
        self.claims.range((oid, 0, 0)..(oid + 1, 0, 0))
    }

    fn displace(&mut self) {
        let mut displaced = BTreeMap::new();
        for &loser in self.contested.iter().flat_map(|&oid| self.claims_to(oid).skip(1)) {
            let mut oid = loser.0;
            while self.claims_to(oid).next().is_some() || displaced.contains_key(&oid) {
                oid = following(oid);
            }
            displaced.insert(oid, loser);
        }
        self.displaced = Arc::new(displaced);
    }

    pub(crate) fn oid_of(&self, relation: Oid, part: Part, name: &str) -> Oid {
        let claim = claim(relation, part, name);
        let moved = || self.displaced.iter().find(|(_, loser)| **loser == claim).map(|it| *it.0);
        self.contested.contains(&claim.0).then(moved).flatten().unwrap_or(claim.0)
    }

    /// The heading of this oid, or of the relation of which it is a part.
    pub(crate) fn holder(&self, oid: Oid) -> Option<&Heading> {
        let claim = || self.displaced.get(&oid).or_else(|| self.claims_to(oid).next());
        let is_hashed = (FIRST_HASHED..2 * FIRST_HASHED).contains(&oid);
        let holder = || self.headings.get(&claim().filter(|_| is_hashed)?.1);
        self.headings.get(&oid).or_else(|| is_hashed.then(holder)?).map(|it| &**it)
    }

    pub(crate) fn headings(&self) -> impl Iterator<Item = &Heading> {
        self.headings.values().map(|it| &**it)
    }

    /// The relation, or else the index, of this name.
    pub(crate) fn find(&self, schema: &str, name: &str) -> Option<Oid> {
        let first = (Arc::from(name), Arc::from(schema), Named::Relation, 0);
        let found = self.names.range(first..).next();
        match *found.filter(|it| (&*it.0, &*it.1) == (name, schema))? {
            (.., Named::Relation, oid) => Some(oid),
            (.., Named::Index, oid) => {
                let is_it = |(part, known): &&(Part, Arc<str>)| {
                    **known == *name
                        && matches!(part, Part::Index | Part::Constraint { has_index: true })
                };
                Some(self.oid_of(oid, self.headings[&oid].parts.iter().find(is_it)?.0, name))
            }
            (.., Named::Other, _) => None,
        }
    }

    /// In order, the names that begin so, each with the relation that it belongs to.
    pub(crate) fn names_from<'d>(&'d self, start: &'d str) -> impl Iterator<Item = (&'d str, Oid)> {
        let from = self.names.range((Arc::from(start), Arc::from(""), Named::Relation, 0)..);
        from.map(|(name, .., oid)| (&**name, *oid)).take_while(move |it| it.0.starts_with(start))
    }

    pub(crate) fn members_of(&self, schema: &str) -> impl Iterator<Item = Oid> {
        let schema = Arc::<str>::from(schema);
        self.members.range((schema.clone(), 0)..=(schema, Oid::MAX)).map(|(_, oid)| *oid)
    }

    pub(crate) fn linked_to(&self, table: Oid) -> impl Iterator<Item = &Heading> {
        let links = self.links.range((table, 0)..=(table, Oid::MAX));
        links.map(|(_, oid)| &*self.headings[oid])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// So many parts have a few collisions.
    fn tables() -> Vec<Heading> {
        let table = |oid| Heading {
            oid,
            name: format!("t{oid}").into(),
            parts: Vec::from_iter((0..100).map(|nth| (Part::Default, format!("c{nth}").into()))),
            ..Heading::default()
        };
        (20_000..21_200).map(table).collect()
    }

    #[test]
    fn parts_whose_hashes_collide_get_oids_of_their_own_in_any_order() {
        let present = |heading: Heading| (heading.oid, Some(heading));
        let (mut forwards, mut backwards) = (Directory::default(), Directory::default());
        forwards.update(tables().into_iter().map(present));
        backwards.update(tables().into_iter().rev().map(present));
        assert!(!forwards.displaced.is_empty() && forwards == backwards);

        let mut seen = BTreeSet::new();
        for table in tables() {
            for (part, name) in &table.parts {
                let oid = forwards.oid_of(table.oid, *part, name);
                assert!(seen.insert(oid) && forwards.holder(oid).unwrap().oid == table.oid);
            }
        }
        forwards.update(tables().iter().map(|table| (table.oid, None)));
        assert!(forwards == Directory::default());
    }
}
