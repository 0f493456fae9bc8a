# A former owner kept what it had been granted

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** After `GRANT ALL ON ALL TABLES IN SCHEMA public TO owner` and `ALTER TABLE sale
OWNER TO bob`, `owner` still read and deleted the rows.

**Cause.** A change of owner kept every grant. One to the owner is not shown and cannot be revoked,
so nobody knew that it was there.

**Fix.** As in PostgreSQL, the grants to the old owner go to the new one. `OWNER TO` and `REASSIGN
OWNED` share that code, for relations, their sequences and schemas.

**Test.** [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt). No test had granted
anything to an owner.

**Cost.** None. A grant that an earlier change left behind looks like any other, and stays.
