# With `sources_as_of_start`, an update was lost through a refreshed view

**Who found it.** An independent review of transactions, by a model.

**How it showed.** A job refreshed a view of `stock`, which had 100. A till added 50. The job set
`stock` to the view's value plus 1, and left 101.

**Cause.** With the setting on, neither the reads of a view's query nor a read of the view was
noted. The setting and refreshes had been tested only apart.

**Fix.** [Every read is noted](../binding-reads.md), whatever the setting. What a transaction has
learned through a view, of a table that it writes or locks, is validated.

**Test.** `no_update_is_lost_through_a_view_whenever_the_setting_is_on`, which also changes the
setting half way, and reads through two views.

**Cost.** None but that refusal.
