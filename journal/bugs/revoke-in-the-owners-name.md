# A member of the owner could not revoke what it had granted

**Found by.** The random comparison of roles with PostgreSQL,
[`random_roles.rs`](../../crates/understudy/tests/system/random_roles.rs), on its first runs.

**How it showed.** A role with a grant option of its own, which was also a member of the table's
owner, granted and revoked in the owner's name. So its `REVOKE` of what it had granted before it
joined succeeded, and took nothing away. A grant option could also be given back to its grantor.

**Cause.** The owner was preferred to all other grantors. PostgreSQL tries the role itself first.

**Fix.** So does this now, and a grant option that would close a circle gets `0LP01`. Only a
superuser may take `BYPASSRLS` away, which a review had noted.

**Test.** [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt). No test had a role with
two ways to grant.

**Cost.** None.

**What remains.** In PostgreSQL a group's grant option upholds what its members have granted. The
comparison showed that two roles can then uphold each other after a `REVOKE .. CASCADE`, so that was
not copied. Of 75 further runs of 400 steps, two differed, both for that reason, where the group was
the owner.
