# The hint for a lost role brought that role back

**Found by** an independent review of privileges, by a model.

**How it showed.** A user's default role was revoked or dropped, so each statement failed. The hint
said `RESET SESSION AUTHORIZATION`, and the manual `RESET ROLE`. Neither helped.

**Cause.** An earlier fix had made both restore the default role, as PostgreSQL does.

**Fix.** Both now say `SET ROLE NONE`. The old hint stays for a session that has taken on another
user.

**Test.** `the_hint_for_a_lost_default_role_works`, in `revocations.rs`, runs what the hint says. No
case had done so.

**Cost.** None.

**Still open.** PostgreSQL only warns at such a login, and goes on as the user.
