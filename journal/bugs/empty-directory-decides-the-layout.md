# The old mark on an empty directory decided a machine's clusters

**Found by** an independent review of the upgrade, by a model.

**How it showed.** An empty machine first ran the program of `c70c74a5`, and then the right one. Its
worker did not start. Once its member led, no node could restart.

**Cause.** The mark alone was taken as proof that the system had the layout of format 8. A test had
even relied on that.

**Fix.** Only a directory with data speaks for the layout. A machine without any also takes the
council's layout in place of one that it has saved.

**Test.** `a_machine_without_data_takes_the_councils_layout_whatever_it_has_run`.

**Cost.** `up` on such a machine asks the members once more, which takes 5 s if they are silent.
