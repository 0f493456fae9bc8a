# A salvage changed the answers of `AS OF`, overwrote a newer disk, and misreported

**Found by** an independent review of the known losses, by a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One past time gave a sum of 1,000 before a salvage, and 502 after it. | The history of a salvaged copy lacks the lost commits too. | The council [notes the times and the tables](../rewind.md#which-time), and `AS OF` refuses them. | `as_of_gives_the_same_rows_after_a_salvage_or_none` |
| A newer disk came back, with the only copy of the lost commits, and was overwritten. | It looked like any deposed primary. | It asks the council, and [sets its state aside](../rewind.md#a-newer-disk). | `a_newer_disk_that_returns_is_set_aside` |
| Small tables that were whole "may lack rows". | A table with no rows in a slice counted as absent. The excuse for unchanged tables was sought after the salvage had raised every table's date. | The council notes which tables had been written. | `a_salvage_names_no_table_that_has_lost_nothing` |
| The command exited 0 with half of a table left out. | It had only two statuses. | It exits 3. | every salvage in `salvaging.rs` |

**Why the tests missed them.** None read the past after a salvage, and all their tables had rows in
every slice. The overwriting was documented.

**Cost.** Under 1 KB of the council's state for each slice, and one question to the council in a
catch-up that takes a snapshot.
