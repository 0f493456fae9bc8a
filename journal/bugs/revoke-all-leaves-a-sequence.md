# `REVOKE ALL` left `USAGE` on a sequence

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** `REVOKE ALL ON s FROM ann`, without the word `SEQUENCE`, succeeded, and she could
still call `nextval`. `GRANT ALL ON s` gave no `USAGE`, and left an entry that kept her from being
dropped.

**Cause.** The parser chose the privileges by the statement's words.

**Fix.** They are chosen for each relation, by its kind. A privilege that only a table has gets a
warning on a sequence. Any that a sequence was given earlier go at its next `GRANT` or `REVOKE`.

**Test.** [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt). The tests had always
written `ON SEQUENCE`.

**Cost.** None.
