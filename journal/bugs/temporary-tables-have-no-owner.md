# A temporary table belonged to whichever role was set

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** A superuser made a temporary table, and ran `SET ROLE ann`. She could read,
change and drop it. A temporary view ran with its reader's privileges.

**Cause.** Temporary relations had no rights, and every check passed over them. That was sound while
a session had one role.

**Fix.** They have rights like any others, and can be granted. The default owner is the session's
login, so most sessions store nothing. The entries have a prefix of their own, so that no other
session's `DROP ROLE` or `DROP OWNED` depends on them.

**Test.** [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt). No test had set a role
beside a temporary table.

**Cost.** Unlike in PostgreSQL, a role can be dropped while it owns a temporary table, and `REASSIGN
OWNED` leaves that alone.
