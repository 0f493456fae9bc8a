//! Who there is, and whose privileges each may use.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use understudy_rows::ColumnId;
use understudy_syntax::Privileges;
use understudy_transaction::Catalog;
use understudy_values::{Result, SqlState};

use super::present::Present;
use super::rights::{Grant, Object, Rights};
use crate::definitions::{Entries, Oid, decode};

/// The superuser that every system has. Its password is among the credentials, so that no
/// statement, restore or outage of the council can lock the operator out.
pub const ADMINISTRATOR: &str = "understudy";

/// Normalizing a password can take time quadratic in its length, and cannot be interrupted.
pub const MAX_PASSWORD_BYTES: usize = 1024;

/// The name finds a role's entry. The oid keeps a later role of that name from inheriting anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleId {
    pub oid: Oid,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Role {
    pub id: RoleId,
    pub can_login: bool,
    pub is_superuser: bool,
    pub member_of: Vec<RoleId>,
    #[serde(deserialize_with = "crate::old_formats::new_in_format_9")]
    pub powers: Powers,
}

/// What a role that is not a superuser has been trusted with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Powers {
    pub creates_roles: bool,
    pub bypasses_policies: bool,
    /// The groups that it belongs to `WITH ADMIN OPTION`. Only this passes to its own members.
    pub administers: Vec<Oid>,
}

/// The groups that every system has, by PostgreSQL's oids and names.
const PREDEFINED: [(Oid, &str); 6] = [
    (RoleId::FILE_READERS, "pg_read_server_files"),
    (RoleId::FILE_WRITERS, "pg_write_server_files"),
    (RoleId::READERS, "pg_read_all_data"),
    (RoleId::WRITERS, "pg_write_all_data"),
    (RoleId::MONITORS, "pg_monitor"),
    (RoleId::SIGNALLERS, "pg_signal_backend"),
];

/// What an actor may do with one object.
pub struct Held(Vec<Grant>);

/// A role with its memberships followed. It has only what it has both at the snapshot and
/// [at present](super::present).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Actor {
    pub is_superuser: bool,
    /// Whether it is one, or can become one by `SET ROLE`.
    pub reaches_superuser: bool,
    pub powers: Powers,
    /// Its own comes first. It is empty for a role that has been dropped.
    roles: Vec<Oid>,
    /// All that it has at each of those two times, unless they have the same rules.
    #[serde(skip)]
    at_each_time: Option<Box<[Actor; 2]>>,
}

impl RoleId {
    /// Stands for every role, as the receiver of a grant.
    pub const PUBLIC: Oid = Oid(0);
    /// Its members may load files.
    pub const FILE_READERS: Oid = Oid(4569);
    /// Its members may export to files.
    pub const FILE_WRITERS: Oid = Oid(4570);
    /// Its members may read every relation, though policies still apply.
    pub const READERS: Oid = Oid(6181);
    /// Its members may insert, update and delete everywhere, likewise.
    pub const WRITERS: Oid = Oid(6182);
    /// Its members see the text of everybody's running statements.
    pub const MONITORS: Oid = Oid(3373);
    /// Its members may stop any session but a superuser's.
    pub const SIGNALLERS: Oid = Oid(4200);

    pub fn administrator() -> RoleId {
        RoleId { oid: Oid(understudy_introspection::Role::OWNER), name: ADMINISTRATOR.to_owned() }
    }

    /// One of the groups that every system has.
    pub fn predefined(oid: Oid) -> RoleId {
        let (_, name) = PREDEFINED.iter().find(|it| it.0 == oid).expect("it is predefined");
        RoleId { oid, name: (*name).to_owned() }
    }

    pub fn password_key(&self) -> String {
        format!("password/{}", self.oid.0)
    }
}

impl Role {
    pub const PREFIX: &str = "role/";

    pub fn administrator() -> Role {
        Role { can_login: true, is_superuser: true, ..Role::new(RoleId::administrator()) }
    }

    pub fn new(id: RoleId) -> Role {
        let (member_of, powers) = Default::default();
        Role { id, can_login: false, is_superuser: false, member_of, powers }
    }

    pub fn key(name: &str) -> String {
        format!("{}{name}", Role::PREFIX)
    }

    pub fn find(catalog: &impl Entries, name: &str) -> Result<Option<Role>> {
        match name {
            ADMINISTRATOR => Ok(Some(Role::administrator())),
            _ if name.starts_with("pg_") => Ok(Role::predefined().find(|it| it.id.name == name)),
            _ => catalog.decoded(Role::key(name)),
        }
    }

    /// The groups that every system has. They have no entries, and cannot be changed.
    fn predefined() -> impl Iterator<Item = Role> {
        PREDEFINED.into_iter().map(|(oid, _)| Role::new(RoleId::predefined(oid)))
    }

    pub fn require(catalog: &impl Entries, name: &str) -> Result<Role> {
        Role::find(catalog, name)?.ok_or_else(|| {
            SqlState::UNDEFINED_OBJECT.error(format!("role \"{name}\" does not exist"))
        })
    }
}

/// The administrator first.
pub fn all_roles(catalog: &Catalog) -> Result<Vec<Role>> {
    let created = catalog.scan(Role::PREFIX).map(|(_, entry)| decode(&entry.value));
    std::iter::once(Ok(Role::administrator()))
        .chain(Role::predefined().map(Ok))
        .chain(created)
        .collect()
}

impl Actor {
    pub fn administrator() -> Actor {
        Actor {
            is_superuser: true,
            reaches_superuser: true,
            roles: vec![RoleId::administrator().oid],
            ..Actor::default()
        }
    }

    /// One that has only what is granted to all.
    pub fn public() -> Actor {
        Actor { roles: vec![RoleId::PUBLIC], ..Actor::default() }
    }

    pub fn of(catalog: &impl Entries, id: &RoleId) -> Result<Actor> {
        let then = Actor::at_one_time(catalog, id)?;
        let Some(present) = Present::of(catalog) else { return Ok(then) };
        let now = Actor::at_one_time(&present, id)?;
        let common = |ours: &[Oid], theirs: &[Oid]| {
            Vec::from_iter(ours.iter().copied().filter(|role| theirs.contains(role)))
        };
        Ok(Actor {
            is_superuser: then.is_superuser && now.is_superuser,
            reaches_superuser: then.reaches_superuser || now.reaches_superuser,
            powers: Powers {
                creates_roles: then.powers.creates_roles && now.powers.creates_roles,
                bypasses_policies: then.powers.bypasses_policies && now.powers.bypasses_policies,
                administers: common(&then.powers.administers, &now.powers.administers),
            },
            roles: common(&then.roles, &now.roles),
            at_each_time: Some(Box::new([then, now])),
        })
    }

    /// The actor at the snapshot, and at present.
    pub(super) fn then_and_now(&self) -> [&Actor; 2] {
        self.at_each_time.as_deref().map_or([self, self], <[Actor; 2]>::each_ref)
    }

    fn at_one_time(catalog: &impl Entries, id: &RoleId) -> Result<Actor> {
        let (mut actor, mut unvisited) = (Actor::default(), vec![id.clone()]);
        while let Some(next) = unvisited.pop() {
            if let Some(role) = Role::find(catalog, &next.name)?
                && role.id == next
                && !actor.roles.contains(&next.oid)
            {
                // As in PostgreSQL, a superuser's members are not superusers.
                actor.is_superuser |= role.is_superuser && next == *id;
                actor.reaches_superuser |= role.is_superuser;
                actor.powers.creates_roles |= role.powers.creates_roles && next == *id;
                actor.powers.bypasses_policies |= role.powers.bypasses_policies && next == *id;
                actor.powers.administers.extend(role.powers.administers);
                actor.roles.push(next.oid);
                unvisited.extend(role.member_of);
            }
        }
        Ok(actor)
    }

    pub fn is_member_of(&self, role: &RoleId) -> bool {
        self.roles.contains(&role.oid)
    }

    pub fn acts_for(&self, role: &RoleId) -> bool {
        self.is_superuser || self.is_member_of(role)
    }

    pub fn roles(&self) -> &[Oid] {
        &self.roles
    }

    /// Whether a grant or a policy for this role, which may be `PUBLIC`, applies to it.
    pub fn is_among(&self, role: Oid) -> bool {
        self.roles.iter().any(|&own| role == own || role == RoleId::PUBLIC)
    }

    /// Whether it acts for the object's owner.
    pub fn owns(&self, catalog: &impl Entries, object: Object) -> Result<bool> {
        let [then, now] = self.then_and_now();
        let present = Present::of(catalog).map(|it| object.rights(&it)).transpose()?;
        Ok(then.acts_for(&object.rights(catalog)?.owner)
            && present.is_none_or(|rights| now.acts_for(&rights.owner)))
    }

    /// A privilege may come by one role at the snapshot, and by another at present.
    pub fn holds(&self, catalog: &impl Entries, object: Object) -> Result<Held> {
        let [then, now] = self.then_and_now();
        let held = then.holds_at_one_time(catalog, object)?;
        match Present::of(catalog) {
            Some(present) => Ok(held.among(&now.holds_at_one_time(&present, object)?)),
            None => Ok(held),
        }
    }

    fn holds_at_one_time(&self, catalog: &impl Entries, object: Object) -> Result<Held> {
        let all = Grant {
            grantable: Privileges::ALL,
            ..Grant::of_owner(RoleId::PUBLIC, Privileges::ALL)
        };
        if self.is_superuser {
            return Ok(Held(vec![all]));
        }
        let Rights { owner, mut grants } = object.rights(catalog)?;
        let (read, write) = match object {
            Object::Relation(_) | Object::Temporary { .. } => {
                (Privileges::SELECT, Privileges::CHANGING)
            }
            Object::Schema(_) => (Privileges::USAGE, Privileges::USAGE),
            Object::Database | Object::Future { .. } => (Privileges::NONE, Privileges::NONE),
        };
        grants.push(Grant::of_owner(RoleId::READERS, read));
        grants.push(Grant::of_owner(RoleId::WRITERS, write));
        grants.push(Grant { to: owner.oid, ..all });
        grants.retain(|grant| self.is_among(grant.to));
        Ok(Held(grants))
    }
}

impl Held {
    fn among(&self, other: &Held) -> Held {
        let columns = HashSet::from_iter(self.0.iter().chain(&other.0).map(|grant| grant.column));
        let common = |column| {
            let [ours, theirs] = [self, other].map(|held| held.sum(|it| it.covers(column)));
            let grant = Grant::of_owner(RoleId::PUBLIC, ours.0.among(theirs.0));
            Grant { column, grantable: ours.1.among(theirs.1), ..grant }
        };
        Held(columns.into_iter().map(common).collect())
    }

    /// Whether it has these on the whole object.
    pub fn include(&self, needed: Privileges) -> bool {
        self.on(None).include(needed)
    }

    /// On a column, or with `None` on the whole object.
    pub fn on(&self, column: Option<ColumnId>) -> Privileges {
        self.sum(|grant| grant.covers(column)).0
    }

    pub fn on_some_column(&self) -> Privileges {
        self.sum(|_| true).0
    }

    /// The privileges, and the grant options, that some of its grants add up to.
    pub fn sum(&self, counts: impl Fn(&Grant) -> bool) -> (Privileges, Privileges) {
        let add = |sum: (Privileges, Privileges), it: &Grant| {
            (sum.0.with(it.privileges), sum.1.with(it.grantable))
        };
        self.0.iter().filter(|it| counts(it)).fold((Privileges::NONE, Privileges::NONE), add)
    }
}
