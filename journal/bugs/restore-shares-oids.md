# A restored role had the oid of another, made by a transaction that was open

**How it showed.** On a new system, a transaction created the user `bob`. A full restore brought the
user `ann`, and then the transaction committed. Both users had oid 16385, under which passwords and
rights are kept. A schema and a table could share an oid in the same way.

**Cause.** Restored objects keep their oids. The restore first moves the council's counter past
them, but that does nothing about numbers that have been given out already. The two transactions
conflicted only if they wrote the same entry, and a role's entry is named for the role.

**Fix.** A full restore changes the catalog's entry `restored`, and whoever takes a new oid relies
on that entry. So such a transaction gets `40001`, or the restore fails if it commits second.

**Test.** `a_transaction_that_outlasts_a_restore_shares_no_oid_with_it`.

**Cost.** One more entry in the catalog, which backups leave out, and one more key to validate for
each transaction that creates something.
