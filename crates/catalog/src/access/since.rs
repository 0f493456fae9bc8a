//! Since when a role has been able to read something, which is as far back as `AS OF` shows it.
//!
//! Otherwise a grant would open the rows that were masked or deleted to prepare for it. So each
//! grant of `SELECT` or `USAGE`, change of owner, membership and new role is [dated](Dated), and a
//! chain of these holds since its latest link. A link without a date has always held: it is an
//! object's first owner, or it was made in format 8 or by a restore, which brings no history.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_syntax::Privileges;
use understudy_transaction::Transaction;
use understudy_values::Result;

use super::{Object, Rights, Role, RoleId, RowSecurity, all_roles};
use crate::definitions::{Dated, Entries, FOLLOWING, Oid, UNCOMMITTED};

const ALWAYS: Timestamp = Timestamp(0);

/// What a date is the date of.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Link {
    /// For an object, its grant to this role. For a role, its membership of this one.
    Role(Oid),
    Owner,
    /// For a view: since when whoever last defined it, or gave it away, could act for its owner.
    Author,
    /// For a table, the end of its row-level security. For a role, its `BYPASSRLS`.
    NoPolicies,
}

impl Dated<Link> {
    fn date_of(&self, link: Link) -> Timestamp {
        self.items.iter().find(|(it, _)| *it == link).map_or(ALWAYS, |(_, date)| *date)
    }

    /// Sets some dates, and stores the list if that has changed it.
    fn change(mut self, transaction: &mut Transaction, dates: Vec<(Link, Timestamp)>) {
        if dates.iter().any(|&(link, date)| self.date_of(link) != date) {
            self.items.retain(|(old, _)| dates.iter().all(|(link, _)| link != old));
            self.items.extend(dates.into_iter().filter(|(_, date)| *date != ALWAYS));
            self.store(transaction);
        }
    }
}

/// For a follower that takes definitions or rights from a backup. They come without their dates, so
/// from now on every link counts as new.
pub fn date_every_link(transaction: &mut Transaction) -> Result<()> {
    let dates = Dated::<Link>::of(transaction.catalog(), FOLLOWING)?;
    dates.change(transaction, vec![(Link::Author, UNCOMMITTED)]);
    Ok(())
}

/// The roles that one role acts for, itself included, and since when it has done so.
pub struct Memberships {
    is_superuser: bool,
    roles: Vec<(Oid, Timestamp)>,
}

impl Memberships {
    pub fn of(catalog: &impl Entries, id: &RoleId) -> Result<Memberships> {
        let mut found = Memberships { is_superuser: false, roles: Vec::new() };
        let mut unvisited = vec![(id.clone(), ALWAYS)];
        // The earliest comes first, so each role is reached by its best chain.
        while let Some(earliest) = (0..unvisited.len()).min_by_key(|&at| unvisited[at].1) {
            let (next, since) = unvisited.swap_remove(earliest);
            let is_new = found.roles.iter().all(|(role, _)| *role != next.oid);
            let Some(role) = Role::find(catalog, &next.name)?.filter(|it| is_new && it.id == next)
            else {
                continue;
            };
            let dates = Dated::<Link>::of(catalog, &Role::key(&next.name))?;
            if next == *id {
                found.is_superuser = role.is_superuser;
                found.roles.push((RoleId::PUBLIC, dates.date_of(Link::Role(RoleId::PUBLIC))));
            }
            found.roles.push((next.oid, since));
            let through = |group: RoleId| {
                let joined = dates.date_of(Link::Role(group.oid));
                (group, since.max(joined))
            };
            unvisited.extend(role.member_of.into_iter().map(through));
        }
        Ok(found)
    }

    /// Since when it has acted for `role`, if it does. A superuser could act for anybody at once,
    /// so nothing is gained by limiting one.
    pub fn acts_for_since(&self, role: Oid) -> Option<Timestamp> {
        let found = self.roles.iter().find(|(it, _)| *it == role).map(|(_, since)| *since);
        if self.is_superuser { Some(ALWAYS) } else { found }
    }

    /// Since when it has had `SELECT` on a relation, or `USAGE` on a schema, if it has.
    pub fn reads_since(&self, catalog: &impl Entries, object: Object) -> Result<Option<Timestamp>> {
        if self.is_superuser {
            return Ok(Some(ALWAYS));
        }
        let (rights, dates) = (object.rights(catalog)?, object.dates(catalog)?);
        let chain = |(link, role)| Some(self.acts_for_since(role)?.max(dates.date_of(link)));
        let of_everything = self.acts_for_since(RoleId::READERS);
        let since = object.readers(&rights).filter_map(chain).chain(of_everything).min();
        let followed = Dated::<Link>::of(catalog, FOLLOWING)?.date_of(Link::Author);
        Ok(since.map(|since| since.max(followed)))
    }

    /// Since when no policy of a table has bound `role`, whose memberships these are, given that
    /// none does now. An owner could have lifted the policies at any time.
    pub fn unbound_since(
        &self,
        catalog: &impl Entries,
        role: &RoleId,
        table: Oid,
    ) -> Result<Option<Timestamp>> {
        let object = Object::Relation(table);
        let (dates, own_dates) =
            (object.dates(catalog)?, Dated::<Link>::of(catalog, &Role::key(&role.name))?);
        let bypasses =
            Role::find(catalog, &role.name)?.is_some_and(|it| it.powers.bypasses_policies);
        let owns = self.acts_for_since(object.rights(catalog)?.owner.oid);
        let ways = [
            self.is_superuser.then_some(ALWAYS),
            (!RowSecurity::of(catalog, table)?.is_enabled).then(|| dates.date_of(Link::NoPolicies)),
            bypasses.then(|| own_dates.date_of(Link::NoPolicies)),
            owns.map(|since| since.max(dates.date_of(Link::Owner))),
        ];
        Ok(ways.into_iter().flatten().min())
    }
}

impl Object<'_> {
    fn dates(self, catalog: &impl Entries) -> Result<Dated<Link>> {
        Dated::of(catalog, &self.key())
    }

    /// The owner, and the roles that have been granted what it takes to read rows.
    fn readers(self, rights: &Rights) -> impl Iterator<Item = (Link, Oid)> {
        let needed =
            if let Object::Relation(_) = self { Privileges::SELECT } else { Privileges::USAGE };
        let granted =
            rights.grants.iter().filter(move |it| it.covers(None) && it.privileges.include(needed));
        // A role may have the same from several grantors.
        let granted = BTreeSet::from_iter(granted.map(|it| it.to.0)).into_iter().map(Oid);
        granted.map(|role| (Link::Role(role), role)).chain([(Link::Owner, rights.owner.oid)])
    }

    /// Call this while the object's rights are still the old ones.
    pub(super) fn date_rights(self, transaction: &mut Transaction, new: &Rights) -> Result<()> {
        let (old, dates) =
            (self.rights(transaction.catalog())?, self.dates(transaction.catalog())?);
        let [had, has] = [&old, new].map(|rights| Vec::from_iter(self.readers(rights)));
        // An owner that is granted what it has anyway has had it all along, and the other way too.
        let held_since = |role| {
            let links = had.iter().filter(|(_, holder)| *holder == role);
            links.map(|&(link, _)| dates.date_of(link)).min().unwrap_or(UNCOMMITTED)
        };
        let gained = has.iter().filter(|it| !had.contains(it));
        let lost = had.iter().filter(|(link, _)| has.iter().all(|(kept, _)| kept != link));
        let changes = (gained.map(|&(link, role)| (link, held_since(role))))
            .chain(lost.map(|&(link, _)| (link, ALWAYS)))
            .collect();
        dates.change(transaction, changes);
        Ok(())
    }

    /// For a relation that leaves `schema`, which may have kept some of its readers out.
    pub fn date_move(self, transaction: &mut Transaction, schema: &str) -> Result<()> {
        let catalog = transaction.catalog();
        let (roles, dates, mut changes) = (all_roles(catalog)?, self.dates(catalog)?, Vec::new());
        for (link, reader) in self.readers(&self.rights(catalog)?) {
            let memberships = match roles.iter().find(|it| it.id.oid == reader) {
                Some(role) => Memberships::of(catalog, &role.id)?,
                None => Memberships { is_superuser: false, roles: vec![(RoleId::PUBLIC, ALWAYS)] },
            };
            let let_in = memberships.reads_since(catalog, Object::Schema(schema))?;
            changes.push((link, dates.date_of(link).max(let_in.unwrap_or(UNCOMMITTED))));
        }
        dates.change(transaction, changes);
        Ok(())
    }

    /// For a table whose row-level security is being disabled.
    pub fn date_end_of_policies(self, transaction: &mut Transaction) -> Result<()> {
        let dates = self.dates(transaction.catalog())?;
        dates.change(transaction, vec![(Link::NoPolicies, UNCOMMITTED)]);
        Ok(())
    }

    /// See [`Link::Author`].
    pub fn authored_since(self, catalog: &impl Entries) -> Result<Timestamp> {
        Ok(self.dates(catalog)?.date_of(Link::Author))
    }

    /// For a view that `author` has just defined or given away, and so may have chosen times for.
    /// `earlier` is what still holds of an earlier author.
    pub fn date_author(
        self,
        transaction: &mut Transaction,
        author: &RoleId,
        earlier: Timestamp,
    ) -> Result<()> {
        let catalog = transaction.catalog();
        let owner = self.rights(catalog)?.owner.oid;
        let since = Memberships::of(catalog, author)?.acts_for_since(owner).unwrap_or(UNCOMMITTED);
        self.dates(catalog)?.change(transaction, vec![(Link::Author, since.max(earlier))]);
        Ok(())
    }
}

impl Role {
    /// Call this while the role's own entry is still the old one. A new role joins `PUBLIC`.
    pub fn date_memberships(&self, transaction: &mut Transaction) -> Result<()> {
        let groups = |role: &Role| {
            let all = role.member_of.iter().map(|group| group.oid).chain([RoleId::PUBLIC]);
            let bypass = role.powers.bypasses_policies.then_some(Link::NoPolicies);
            Vec::from_iter(all.map(Link::Role).chain(bypass))
        };
        let old = Role::find(transaction.catalog(), &self.id.name)?;
        let (had, has) = (old.as_ref().map(groups).unwrap_or_default(), groups(self));
        let joined = has.iter().filter(|it| !had.contains(it)).map(|&link| (link, UNCOMMITTED));
        let left = had.iter().filter(|it| !has.contains(it)).map(|&link| (link, ALWAYS));
        let dates = Dated::<Link>::of(transaction.catalog(), &Role::key(&self.id.name))?;
        dates.change(transaction, joined.chain(left).collect());
        Ok(())
    }
}
