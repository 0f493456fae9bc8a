//! Who may read a relation `AS OF` a time: whoever has been able to read its rows ever since.

use foldhash::HashSet;
use understudy_catalog::access::{Actor, Memberships, Object, RoleId};
use understudy_catalog::{Oid, Relation, ViewOptions};
use understudy_placement::Timestamp;
use understudy_values::Result;

use super::Scope;
use super::checks::{denied_for, read_by};
use super::history::UNKNOWN;

impl Scope {
    /// For a time that the statement's own user has chosen.
    pub(super) fn may_read_past(&self, relation: &Relation, timestamp: Timestamp) -> Result<()> {
        self.may_choose_time(&self.identity.role, Timestamp::default(), relation, timestamp)
    }

    /// For a time in the definition of a view, which `owner` answers for.
    pub(super) fn view_may_read_past(
        &self,
        (view, owner): (Oid, &RoleId),
        relation: &Relation,
        timestamp: Timestamp,
    ) -> Result<()> {
        if ViewOptions::of(self, view)?.security_invoker == Some(true) {
            return self.may_read_past(relation, timestamp);
        }
        self.may_choose_time(
            owner,
            Object::Relation(view).authored_since(self)?,
            relation,
            timestamp,
        )
    }

    /// Reading a view takes `SELECT` on all that is under it. The view may hide rows by marks or
    /// lists that were not there yet, so its reader must not be able to choose the time. A view
    /// holds no rows, so it does not matter how new the view is, or a privilege on it.
    fn may_choose_time(
        &self,
        role: &RoleId,
        mut chosen_since: Timestamp,
        relation: &Relation,
        timestamp: Timestamp,
    ) -> Result<()> {
        let (actor, memberships) = (Actor::of(self, role)?, Memberships::of(self, role)?);
        if let Some(caller) = &self.identity.caller {
            // One who acts for the role could have written what now runs as the role.
            let since = Memberships::of(self, caller)?.acts_for_since(role.oid);
            chosen_since = chosen_since.max(since.unwrap_or_default());
        }
        let reads_since = |object: Object| memberships.reads_since(self, object);
        let (mut unvisited, mut seen) = (vec![relation.oid], HashSet::default());
        while let Some(oid) = unvisited.pop() {
            understudy_values::checkpoint()?;
            if !seen.insert(oid) {
                continue;
            }
            let Some(under) = self.find_oid(oid)? else { continue };
            unvisited.extend(read_by(&under)?);
            if under.is_temporary() {
                continue;
            }
            if actor.policies_on(self, oid)?.is_some() {
                return Err(
                    denied_for(&under).with_hint("AS OF is not for those whom a policy binds.")
                );
            }
            if oid != relation.oid && !actor.sees_all_of(self, oid)? {
                return Err(denied_for(&under)
                    .with_hint("AS OF for a view needs SELECT on everything that it reads."));
            }
            if under.table().is_none() || timestamp == UNKNOWN {
                continue;
            }
            // Without the schema, the way to the table is through the view.
            let reached = match reads_since(Object::Schema(&under.schema))? {
                None => reads_since(Object::Relation(relation.oid))?,
                since => since,
            };
            let since = reached.zip(reads_since(Object::Relation(oid))?).map(|(a, b)| a.max(b));
            let unbound = memberships.unbound_since(self, role, oid)?;
            if since.zip(unbound).is_none_or(|(a, b)| a.max(b).max(chosen_since) > timestamp) {
                return Err(denied_for(&under).with_hint(
                    "AS OF needs privileges that have been held ever since the time that is read.",
                ));
            }
        }
        Ok(())
    }
}
