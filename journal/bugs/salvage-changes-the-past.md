# A salvage changed the answers of `AS OF`, overwrote a newer disk, and misreported

**Found by** an independent review of the known losses, by a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One past time gave a sum of 1,000 before a salvage, and 502 after it. | The history of a salvaged copy lacks the lost commits too. | The council [notes the times and the tables](../rewind.md#which-time), and `AS OF` refuses them. | `as_of_gives_the_same_rows_after_a_salvage_or_none` |
| A newer disk came back, with the only copy of the lost commits, and was overwritten. | It looked like any deposed primary. | It asks the council, and [sets its state aside](../rewind.md#a-newer-disk). | `a_newer_disk_that_returns_is_set_aside` |
| Small tables that were whole "may lack rows". | A table with no rows in a slice counted as absent. The excuse for unchanged tables was sought after the salvage had raised every table's date. | The council notes which tables had been written. | `a_salvage_names_no_table_that_has_lost_nothing` |
| The command exited 0 with half of a table left out. | It had only two statuses. | It exits 3. | every salvage in `salvaging.rs` |

A review of those fixes found more of the same kinds.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An `UPDATE` that waited for a lock across a salvage read 301 `AS OF` a time that had given 600. | The time is checked as the statement is planned. Slices refuse the old snapshot, but a lock moves it. | A read whose snapshot has moved, and whose map has changed, asks again. | `as_of_gives_no_other_rows_to_a_statement_that_waits_for_a_lock_across_a_salvage` |
| A fill committed after a rewind, with the half of a transaction that the rewind had undone. | It was backdated to before the rewind, which had locked its target and not read it. | The rewind reads every table. | `no_fill_is_backdated_to_before_a_rewind` |
| A table that had been replaced by a copy of itself was rewound to nothing, with status 0. | The copy was new, and the original dropped. | [It is refused](../rewind.md#copies-of-what-was-dropped). | `a_rewind_does_not_empty_a_copy_that_has_replaced_its_original` |
| A third worker came back with the only copy of the lost commits, and dropped it. | Only a slice's own copies asked the council. | It asks before it drops or replaces a record. `convert` reads logs too. | `a_third_worker_that_returns_keeps_what_only_it_has`, `a_third_worker_that_returns_after_a_salvage_sets_its_record_aside` |

**Why the tests missed them.** None read the past after a salvage, and all their tables had rows in
every slice. The overwriting was documented.

**Cost.** Under 1 KB of the council's state for each slice, and one question to the council in a
catch-up that takes a snapshot, and as a third worker drops a record.
