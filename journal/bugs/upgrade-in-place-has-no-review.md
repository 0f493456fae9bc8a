# An upgrade in place did not say what had changed its meaning

**Found by** an independent review of the upgrade, by a model.

**How it showed.** After an upgrade from `c70c74a5`, each member of a superuser's role could become
a superuser by `SET ROLE`, and some views gave other rows. Only [a
restore](restore-misses-changed-meanings.md) said so.

**Cause.** The review was part of the restore.

**Fix.** `up` on a machine of the council has a gateway run the same review, and prints its
warnings. A file in the machine's directory keeps that due until it has been done. Keys are tested
only in the tables that get another warning.

**Test.** `an_upgrade_in_place_names_what_has_changed_its_meaning_once`.

**Cost.** The first `up` returns only once every definition has been bound. The system serves
meanwhile.
