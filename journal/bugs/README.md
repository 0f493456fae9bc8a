# Bugs that have been fixed

Each page says how a bug showed, what caused it, how it was fixed, which test shows it, and what the
fix cost. All were fixed after `e762e96`. [What the fixes cost together](costs.md) was measured.
Bugs that are still open, and what is left of those that are only partly fixed, are under [known
issues](../../docs/known-issues.md).

## Lost data

| what happened |
| --- |
| [A purge after a refresh deleted a row that the view lacked](purge-after-a-refresh-loses-a-row.md) |
| [A salvage lost the rows of a table that had only been rewritten](salvage-empties-a-rewritten-table.md) |
| [A machine that missed a restart kept its old settings, and history was lost](returned-machine-keeps-an-old-setting.md) |
| [The chain after a salvage answered for earlier times without the lost rows](new-chain-covers-times-before-a-salvage.md) |
| [After a resize the old program served an empty database](old-program-serves-a-resized-machine.md) |
| [The scrub did not see damage beneath the page cache](scrub-reads-the-page-cache.md) |
| [A file that could not be opened just then was taken for damaged](unread-file-taken-for-damaged.md) |
| [Dropped tables took the room of other history, and freed no disk](dropped-tables-take-the-room.md) |
| [Temporary views pushed everything else out of the catalog's history](temporary-views-flush-the-history.md) |
| [An incremental backup gave rows each other's lifetimes](backup-swaps-lifetimes.md) |
| [A backup read its files back from the page cache](backup-reads-back-from-memory.md) |
| [A backup under a fast clock answered for later times](backup-under-a-fast-clock.md) |
| [A binary `COPY` dropped all that followed a trailer](binary-copy-drops-what-follows-a-trailer.md) |
| [A cancelled export later replaced one that had succeeded](cancelled-export-replaces-a-later-one.md) |
| [A restore that went on after a salvage succeeded without its rows](restore-goes-on-across-a-salvage.md) |
| [A backup after a salvage restored what the salvage had given up](chain-goes-on-across-a-salvage.md) |
| [A council that was founded again served an empty catalog](council-founded-again-is-heeded.md) |
| [An empty manifest in a store was not seen](empty-manifest-is-not-seen.md) |
| [A store's failure with a status of `200` was taken for a success](failure-with-status-200-is-believed.md) |
| [Healing deleted the only intact copy of a file](healing-deletes-the-only-intact-file.md) |
| [History expired before the next incremental backup](history-expires-before-the-backup.md) |
| [An abandoned backup's cleanup removed its successor](late-cleanup-removes-a-backup.md) |
| [A load passed over files that it should take, and took others](load-takes-the-wrong-files.md) |
| [A move deleted the only record of acknowledged commits](move-deletes-a-third-workers-record.md) |
| [A move deleted the files that a worker had set aside](move-deletes-files-set-aside.md) |
| [`replace` and `drain` took away a third worker that a slice needed](needed-third-worker-is-taken-away.md) |
| [New machines founded a second, empty system](new-machines-found-a-second-system.md) |
| [A link that was left behind cost another worker its files](old-link-empties-another-workers-disk.md) |
| [A prune removed the last chain that could be restored](prune-keeps-a-damaged-chain.md) |
| [One command began two chains](one-command-begins-two-chains.md) |
| [A member that had been replaced could vote again](replaced-member-votes-again.md) |
| [A restored time had a later catalog, and lacked what was dropped since](restored-time-has-later-definitions.md) |
| [`salvage` did not say which tables would lose rows](salvage-names-no-table.md) |
| [With `sources_as_of_start`, an update was lost through a refreshed view](update-is-lost-through-a-view.md) |
| [A backup of wide rows succeeded, and could not be restored](backup-of-wide-rows-cannot-be-restored.md) |
| [A backup succeeded although an earlier attempt had removed its files](backup-succeeds-without-its-files.md) |
| [A backup vouched for a file that the store had damaged](backup-vouches-for-damage.md) |
| [A system could not restore the large backup of an identical one](large-backup-cannot-be-restored.md) |
| [A CASE in an IN list was taken for its last branch](case-in-a-list-gives-its-last-branch.md) |
| [A commit was acknowledged from one disk, and was lost with it](commit-on-one-disk.md) |
| [One member from a copy of the system overwrote the other members' logs](copy-of-the-system-replaces-the-council.md) |
| [A log that had lost a compaction destroyed the slice's rows on both disks](copy-without-files-replaces-good-one.md) |
| [A council that had lost commits was believed, and a new table showed another table's rows](council-that-has-gone-back.md) |
| [A reordered topology served a new, empty database](reordered-topology-serves-nothing.md) |
| [Nodes that were moved without their machines' files got other clusters](moved-nodes-get-other-clusters.md) |
| [After an upgrade in mid-batch, `check` said that equal copies differed](copies-differ-after-upgrade.md) |
| [One rack held both copies of its rows](one-rack-holds-both-copies.md) |
| [A damaged file was copied to the returning worker, and the good third copy was deleted](damaged-file-replaces-third-copy.md) |
| [`drain` said that a starting worker had handed over slices of which it had the only copy](drain-gives-up-only-copy.md) |
| [A worker on another system's directory served its rows, and its peers' copies followed it](foreign-directory-is-served-by-a-worker.md) |
| [One member on another system's directory replaced the whole council's state](foreign-directory-replaces-the-council.md) |
| [A join in a bulk write dropped the rows whose distribution column was null](join-in-a-write-drops-null-keys.md) |
| [A large subquery with nulls lost keys, so DELETE removed the wrong rows](large-subquery-with-nulls-loses-keys.md) |
| [Two IN lists that met during planning lost their nulls](lists-that-meet-lose-their-nulls.md) |
| [A merge after many added columns killed both copies of a slice, and again at every start](merge-after-added-columns-kills-both-copies.md) |
| [One full disk discarded the history of every worker](one-full-disk-discards-history.md) |
| [One heavy writer ended the history of every table](writer-pushes-out-all-history.md) |
| [A column's schema was ignored, so DELETE removed the wrong rows](qualifier-ignores-its-schema.md) |
| [A write that outlived a worker lost or repeated rows with a null distribution value](redone-insert-loses-rows.md) |
| [A salvage that was to lose no commit lost one](lossless-salvage-loses-a-commit.md) |
| [`salvage` gave up the rows of a worker that was running](salvage-overwrites-a-running-worker.md) |
| [A commit that was acknowledged from two disks was lost with one](outcome-on-one-disk.md) |
| [A salvage kept half of a commit, or let a transaction commit without its writes](salvage-keeps-half-a-commit.md) |
| [`salvage` preferred an empty disk to a copy that lacked one file](salvage-prefers-empty-disk.md) |
| [The scrub started over at each restart, and never read logs, checkpoints or third copies](scrub-misses-logs-and-starts-over.md) |
| [A lossy machine kept both the survivor and its third copy, and commits were lost with it](third-copy-on-the-survivors-machine.md) |
| [A returning copy went past the third copy, and could then never take over](returning-copy-passes-the-third-copy.md) |
| [A survivor that was completed from a snapshot forgot what its peer lacked](survivor-forgets-what-its-peer-lacks.md) |
| [A third worker that restarted on a damaged log kept a record with a hole](third-copy-with-a-hole.md) |
| [A third worker acknowledged an entry without its file](third-copy-without-its-file.md) |
| [Damage anywhere in a third worker's log cost it all its records, and their files](damage-beside-a-third-copy.md) |
| [A damaged file that nothing needed any more kept an evicted copy from taking over](needless-file-stops-a-takeover.md) |
| [An evicted copy replayed past its last good state, and could then never take over](takeover-goes-past-a-lost-file.md) |
| [A takeover asked for a deleted file for ever, and its trial counted as no progress](takeover-waits-for-a-deleted-file.md) |
| [A third worker dropped a quiet slice's record, and nobody knew](third-worker-drops-a-quiet-record.md) |
| [Three more ways in which a bad file could take the place of good ones](unchecked-file-replaces-good-ones.md) |
| [A leader's wrong clock discarded history, or made `AS OF` wrong for good](wrong-clock-spoils-history.md) |
| [Bytes that could not be decoded were taken for something else](unknown-bytes-taken-for-something-else.md) |
| [A day of reloads threw history away](reloads-throw-history-away.md) |
| [A salvage changed the answers of `AS OF`, overwrote a newer disk, and misreported](salvage-changes-the-past.md) |
| [`restore`, `--verify` and `resize` only warned of bad or endangered data](commands-go-on-over-bad-data.md) |

## Isolation, constraints, sequences and history

| what happened |
| --- |
| [A session that released a lost advisory lock committed all the same](lost-lock-is-released-unnoticed.md) |
| [Some statements could still draw a number twice](draws-escape-their-check.md) |
| [After a driver's `prepare`, the next transaction missed commits](preparation-fixes-the-snapshot.md) |
| [A query or a cursor gave a number twice after `RESTART` or `setval`](query-draws-past-a-restart.md) |
| [An importer saw older rows than its exporter had locked](importer-misses-locked-rows.md) |
| [A lock failed for another table, and was granted after a savepoint](lock-checks-the-wrong-tables.md) |
| [A view that was made anew still made a cycle with a writer](rebuilt-view-makes-a-cycle.md) |
| [`now()` stood still after the clocks were set back](time-stands-still-after-a-step-back.md) |
| [`rows_as_of` was before a fill that the view had](view-is-dated-before-a-fill.md) |
| [A dump beside a restart of a sequence saved it behind its rows](dump-reads-a-swept-sequence.md) |
| [An exported snapshot moved, gained rows, or lacked earlier commits](exported-snapshot-changes.md) |
| [After a dump, a `serial` that had become an identity repeated its numbers](identity-takes-the-wrong-sequence.md) |
| [A lock that had waited for a `TRUNCATE` kept nobody out](lock-on-replaced-storage.md) |
| [A time from `now()` named another moment if its gateway's clock was wrong](noted-time-is-of-a-wrong-clock.md) |
| [With `sources_as_of_start`, a foreign key's parent showed later rows](parent-stops-being-a-source.md) |
| [`AS OF` showed a sale without the fill that is ordered before it](past-shows-a-sale-without-its-fill.md) |
| [`AS OF now()` lacked a commit after two small steps back](present-lacks-a-commit-after-two-steps.md) |
| [With `sources_as_of_start`, a source that was rebuilt meanwhile was read as empty](rebuilt-source-is-read-as-empty.md) |
| [A refresh and a writer each read what the other overwrote](refresh-and-writer-make-a-cycle.md) |
| [A refresh stopped the validation of its transaction's other reads](refresh-drops-other-reads.md) |
| [A running query drew numbers twice after `setval` had returned](running-query-draws-a-number-twice.md) |
| [A second foreign key's action took the rows that the first had moved](second-action-meets-moved-rows.md) |
| [`rows_as_of` was later than commits that the view lacked](time-of-a-views-rows-is-late.md) |
| [Filling a truncated table from a refreshed view was not validated](truncated-report-is-not-validated.md) |
| [An insert that had waited for its table stored a number that `setval` had passed](waiting-insert-keeps-a-used-number.md) |
| [One time gave other rows when it was asked about again](as-of-moves-as-it-ages.md) |
| [`AS OF` showed a fill that committed while the query waited](as-of-races-with-backdating.md) |
| [`AS OF now()` lacked a commit after the clock had gone back](present-lacks-a-commit-after-a-step-back.md) |
| [`AS OF` cast old values, and ignored `USING`](as-of-ignores-using.md) |
| [`AS OF` gave null for some added columns](as-of-loses-added-default.md) |
| [`AS OF` missed commits from after its transaction's snapshot](as-of-misses-recent-commits.md) |
| [`AS OF` showed a fill at a time before it was sent](as-of-shows-backdated-commit-early.md) |
| [`AS OF` showed a job before it had committed](past-shows-a-later-commit.md) |
| [With `sources_as_of_start`, a refresh could take a view back in time](refresh-goes-back-in-time.md) |
| [What a bulk insert learned of its keys was not a read](bulk-insert-keys-not-read.md) |
| [A gateway's cache kept showing rows that a salvage had given up](cache-keeps-salvaged-rows.md) |
| [A row was inserted for a parent that `WITH` deleted, and the cascade took it](cascade-takes-a-new-row.md) |
| [A change of type checked deferred foreign keys on other columns at once](change-of-type-checks-deferred-keys.md) |
| [A cancel request that reached another gateway was dropped](cancel-at-another-gateway.md) |
| [DDL's searches of the catalog were not validated](ddl-searches-not-validated.md) |
| [A deferred foreign key with `SET DEFAULT` was checked at once](deferred-set-default-checked-early.md) |
| [A foreign key's pending check lost its constraint or its rows, and an orphan committed](foreign-key-check-loses-its-rows.md) |
| [`ON CONFLICT` did not see what its own statement had done to a key](upsert-misses-its-own-changes.md) |
| [After a change in `WITH`, a row that a join matched twice was counted twice](with-counts-a-row-twice.md) |
| [`CREATE TABLE AS` could not go on to other DDL after another session's listing](copy-fails-after-a-listing-and-more-ddl.md) |
| [A cascade could hide a duplicate that another part of `WITH` had inserted](cascade-hides-a-duplicate.md) |
| [A foreign key between char(n) and other text compared wrongly](foreign-key-mixes-padding.md) |
| [One lease could exhaust a sequence](lease-exhausts-a-sequence.md) |
| [A listing whose order or nulls had changed was taken to hold](changed-listing-looks-the-same.md) |
| [A query of the catalog conflicted with all DDL](listing-conflicts-with-unrelated-ddl.md) |
| [DDL in the extended protocol was not run again after a conflict at its commit](extended-ddl-is-not-run-again.md) |
| [A query of the catalog failed all but four of the fills that were under way](listing-spares-only-four-fills.md) |
| [Beside queries of the catalog, the commits of many fills stalled](fills-stall-beside-listings.md) |
| [A commit undid another's `TRUNCATE`, and lost the rows since](commit-undoes-a-truncate.md) |
| [A backup's sequence could be behind its rows](backup-reads-counters-too-early.md) |
| [A short sequence that cycles asked the council for every number](cycling-sequence-leases-one-number.md) |
| [A slow council left gaps in a sequence](slow-council-leaves-gaps.md) |
| [A listing of the catalog was not validated](listing-not-validated.md) |
| [A new table could be found missing by somebody who saw a later state of its source](new-table-found-missing.md) |
| [`LOCK TABLE` and `DECLARE` were refused in a query string, and `LOCK TABLE` when read-only](lock-refused-in-a-query-string.md) |
| [A batch whose snapshot was pinned committed later, with stale reads](pinned-batch-commits-stale-reads.md) |
| [A suspended portal outlived a rollback, and showed half of the undone statement](portal-outlives-rollback.md) |
| [A subquery or a call that a view repeated did not keep its meaning](view-repeats-a-subquery.md) |
| [A function made with `RETURN` read another column after a rename](function-misses-a-rename.md) |
| [What a function made with `RETURN` read could be dropped](function-loses-what-it-reads.md) |
| [Loading a dump left some views out](dump-loses-views.md) |
| [A dump lost a materialized view's unique index](dump-loses-index-of-view.md) |
| [A query that had been bound showed its transaction's later changes](bound-query-sees-later-changes.md) |
| [A restored sequence gave values that the restored rows already had](restored-sequence-repeats.md) |
| [A restored table showed the history of a dropped one](restored-table-inherits-history.md) |
| [A restored role had the oid of another, made by a transaction that was open](restore-shares-oids.md) |
| [Rows could exchange their unique values in one UPDATE](rows-exchange-unique-values.md) |
| [A sequence gave a number twice after `setval` or `RESTART`](sequence-repeats-after-setval.md) |
| [A temporary table outlived a session that was ended during its commit](temporary-table-outlives-its-session.md) |
| [Other sessions' temporary tables were listed out of order](temporary-tables-listed-out-of-order.md) |
| [A commit that waited for a lock could not be stopped, and a terminated one happened later](terminated-commit-happens-later.md) |
| [A view that was read after the transaction's writes was not validated](write-before-a-refresh-is-not-validated.md) |
| [A refresh's late proposal could miss a writer that the council had forgotten](late-refresh-passes-the-horizon.md) |

## Wrong values in writes, definitions and files

| what happened |
| --- |
| [A restored default drew from a temporary sequence](restored-default-names-a-temporary-sequence.md) |
| [`convert` wrote values that nothing could read](convert-writes-private-bytes.md) |
| [An upgrade in place did not say what had changed its meaning](upgrade-in-place-has-no-review.md) |
| [A dump lost the views that group by a primary key](dump-loses-a-view-that-groups-by-a-key.md) |
| [Stray quotes joined the elements of an array](array-text-joins-elements.md) |
| [Other tools could not read a plain `numeric` in a full backup](backup-hides-plain-numerics.md) |
| [Five kinds of CSV file were misread in silence](csv-is-misread-in-silence.md) |
| [A view from a dump read a namesake of its function's table](dumped-view-reads-a-namesake.md) |
| [Bytes that an encoding lacks were loaded as control characters](encodings-are-the-webs.md) |
| [An export that began like a byte-order mark did not load back](export-begins-like-another-file.md) |
| [A function made with `RETURN` went by its caller's path, and lost its names in a dump](function-with-return-is-half-bound.md) |
| [A Parquet `FLOAT` lost its cents in a `numeric` column](parquet-float-loses-cents.md) |
| [What a Parquet file said of its values was ignored](parquet-notes-are-ignored.md) |
| [A restore did not warn of some changed meanings](restore-misses-changed-meanings.md) |
| [A restored table took an index's name, or none](restored-table-takes-an-index-name.md) |
| [A change of type changed the meaning of checks and indexes](retyping-changes-literals.md) |
| [A failed `Parse` left the last unnamed statement to be run again](unnamed-statement-outlives-a-failed-parse.md) |
| [In one `ALTER TABLE`, a later `USING` saw what an earlier one had changed](alter-table-parts-see-each-other.md) |
| [Some casts of arrays left their elements as they were](array-cast-leaves-its-elements.md) |
| [A binary array's element type and lower bound were ignored](binary-array-of-another-type.md) |
| [`ALTER COLUMN .. TYPE` panicked beside a check that names a relation](change-of-type-panics.md) |
| [`ALTER TABLE` left a default that called a dropped sequence, and two constraints of one name](alter-table-leaves-a-broken-definition.md) |
| [Text `COPY` stored two malformed escapes](copy-misreads-backslashes.md) |
| [A long `COPY` numbered a `serial` column out of the order of its lines](copy-numbers-lines-out-of-order.md) |
| [CREATE TABLE AS forgot the precision of a time](create-table-as-forgets-precision.md) |
| [A quoted default was read again as its column's new type](default-read-again-as-new-type.md) |
| [`DROP COLUMN` silently changed what a view meant](drop-column-changes-a-view.md) |
| [`ON_ERROR ignore` skipped good rows for faults that were not theirs](good-rows-are-skipped.md) |
| [Two exports into one folder both succeeded, and a load of it got every row twice](overlapping-exports-double-rows.md) |
| [An object hid the folder of the same name](object-hides-a-folder.md) |
| [The folder of a Delta Lake, Iceberg or Hudi table loaded its deleted rows](lake-table-loads-deleted-rows.md) |
| [A UTF-16, gzip or zip file was loaded as no rows, and a byte-order mark was stored](binary-file-passes-for-a-header.md) |
| [Two inch marks in a CSV file swallowed the rows between them](stray-quotes-swallow-rows.md) |
| [A file's columns were swapped in silence](columns-of-a-file-are-swapped.md) |
| [A time with a zone's abbreviation was an hour off when that changed its meaning](abbreviation-in-the-hour-of-its-change.md) |
| [The folder of an export whose gateway died loaded without an error, and lacked rows](half-an-export-is-loaded.md) |
| [Widening an identity column left its sequence narrow](identity-stays-narrow.md) |
| [Spark's timestamps were loaded as local times](int96-loaded-as-local-time.md) |
| [The keyed path gave three things another meaning than the general planner did](keyed-path-misreads-names-and-parameters.md) |
| [`MERGE` and upserts failed on a value that belonged to another arm](merge-converts-other-arms-values.md) |
| [Columns of type `name` and `"char"` kept values of any length](name-and-char-not-cut.md) |
| [Loading a Parquet `INTERVAL` dropped its years and months](parquet-interval-loses-months.md) |
| [Parquet's bytes of a fixed length were loaded into a text as `\x474250`](fixed-bytes-loaded-as-hex.md) |
| [A Parquet `UUID` was loaded into a text column as `\x550e..`](parquet-uuid-loaded-as-bytes.md) |
| [A file that was replaced during its load was mixed with its successor](replaced-file-is-mixed.md) |
| [`restore --table` changed a default that used the table's own sequence](restored-table-loses-its-default.md) |
| [`RETURNING` gave inserted rows in another order than they were sent](returning-out-of-order.md) |
| [A text `'now'` was cast by the wall clock, and a kept plan repeated its value](text-now-is-cast-by-the-wall-clock.md) |
| [In `MERGE`, `WHEN NOT MATCHED` could see the target](unmatched-arm-sees-target.md) |
| [An UPDATE that found no row accepted a constant that was too long](update-of-no-row-accepts-a-bad-constant.md) |
| [An upsert computed a `WITH` query twice](upsert-computes-with-twice.md) |
| [A prepared list's other literals took the session's later time zone](prepared-list-changes-zone.md) |
| [The text shown for a view did not always define it again](view-text-does-not-restore.md) |
| [A check of a whole row ignored added columns, and failed every write after a rename](whole-row-in-a-check-goes-stale.md) |
| [A load took a folder that was put aside](load-takes-a-folder-that-was-put-aside.md) |
| [A load rounds a whole double](whole-double-is-rounded.md) (open) |
| [An index forgot its order, and a sequence took another owner's table](index-and-sequence-definitions.md) |

## Wrong answers and false errors in queries

| what happened |
| --- |
| [`SELECT .. INTO` computed later rows, and a variable hid a table](into-computes-later-rows.md) |
| [A record's name was taken for a table's](record-is-taken-for-a-table.md) |
| [`AS OF` a time between two leaders can lack earlier commits](ended-tenure-dates-an-entry.md) (open) |
| [The average of many short intervals was refused](average-of-intervals-overflows.md) |
| [A repeated grouping failed although no row needed it](a-repeated-grouping-fails-for-no-row.md) |
| [A result missed the key of `GROUP BY` that it used](a-result-misses-its-key.md) |
| [A list lost the order of its rows when its grouping spilled](a-spilled-list-loses-its-order.md) |
| [A view drew no numbers if its reader did not use them](a-view-spares-calls-of-nextval.md) (partly open) |
| [Grouping sets mistook our casts, and a function's spelling, for PostgreSQL's](grouping-sets-mistake-casts-and-calls.md) |
| [`FILTER` did not keep rows from a volatile argument](filter-misses-a-volatile-argument.md) |
| [A `RANGE` frame from days to months had a negative length](range-of-months-and-days.md) (partly open) |
| [Some invalid statements were answered](invalid-forms-are-answered.md) |
| [An application's own variable was forgotten with its value](own-variable-is-forgotten.md) (open) |
| [A limit within parentheses came before the sort outside them](clauses-after-parentheses.md) |
| [A `RANGE` frame that ends before it starts was refused](reversed-range-is-refused.md) |
| [Four functions differed from PostgreSQL on extreme values](corners-of-powers-paths-and-far-dates.md) |
| [Rows were sent twice after damage to a temporary file](rows-are-sent-twice-after-damage.md) |
| [Five valid forms were refused](some-rare-forms-are-refused.md) |
| [`min` and `max` of a repeated search were those of other rows](a-bound-is-taken-for-a-value.md) |
| [`char 'abc'` was cut to one character](a-char-literal-is-cut.md) |
| [An outer condition spared a derived table's calls of `nextval`](a-condition-spares-calls-of-nextval.md) |
| [A correlated `LIMIT` was applied to `0` and again to `-0`](a-correlated-limit-counts-two-zeros.md) |
| [`sum(DISTINCT n)` of only NaN or infinities was null](a-distinct-sum-of-infinities-is-null.md) |
| [An interval of millions of years could be stored but not compared](a-long-interval-cannot-be-compared.md) |
| [A `CASE` did not guard the first condition of a `CASE` within it](a-nested-case-is-tested-for-every-row.md) |
| [A `numeric` near 1, raised to NaN, gave 1](a-power-that-is-not-finite-is-rounded.md) |
| [`random()` in an aggregate was called once for each group of a view](a-volatile-call-is-made-once-for-a-group.md) |
| [A result could not use a key that was a volatile subquery](a-volatile-subquery-does-not-match-its-key.md) |
| [A comment that touched an operator was read as SQL](comment-is-read-as-an-operator.md) |
| [A cursor skipped rows after a cancelled `FETCH`](cursor-skips-rows-after-a-cancel.md) |
| [Valid escapes of bytes and surrogates were a syntax error](escapes-of-bytes-are-refused.md) |
| [Grouping sets took two spellings of a value for one key](grouping-sets-merge-two-spellings.md) |
| [A view's stored groups would have outlived the fix of a function](groups-outlive-a-fixed-function.md) |
| [A cached report over a view's computed key missed updates](rows-are-retracted-from-another-group.md) |
| [A sorted `WITH` query lost its order beside a change](staged-query-loses-its-order.md) |
| [A flipped bit in a temporary file was served](temporary-files-have-no-checksums.md) |
| [A prepared query gave its values under other columns' names](values-under-the-wrong-names.md) |
| [Three rare results differed from PostgreSQL's](three-rare-results.md) |
| [An aggregate whose ORDER BY repeated a key ignored its last key](aggregate-order-repeats-a-key.md) |
| [ARRAY(SELECT .. unnest) took time in the square of its rows](arrays-of-many-groups-are-slow.md) |
| [Three statements got answers that the binder had guessed at](binder-guesses-at-types-and-groups.md) |
| [With GROUP BY, bit_xor ignored DISTINCT](bit-xor-ignores-distinct.md) |
| [CASE did not protect its later conditions when it was compared with a constant](case-compared-with-a-constant-is-eager.md) |
| [CASE did not protect a subquery, or a function that reads a table](case-does-not-protect-a-subquery.md) |
| [A `"char"` was cast to and from any type by way of its text](char-is-cast-as-a-string.md) |
| [A `"char"` beyond ASCII sorted as a backslash](char-sorts-as-its-text.md) |
| [A `char(n)` or a `varchar` did not become a `name` beside one](name-gives-way-to-char.md) |
| [A condition on two sorted columns was believed sorted](condition-believed-sorted.md) |
| [`dst`, two weekdays and huge averages differed from PostgreSQL](corners-of-dates-and-averages.md) |
| [A correlated LIMIT took arbitrary elements of an array](correlated-limit-takes-any-element.md) |
| [A correlated subquery lost the order of its derived table](correlated-subquery-loses-its-order.md) |
| [A count that was selected before its group key was believed unique](count-believed-unique.md) |
| [currval gave the last number drawn above a join and in VALUES, and was refused in RETURNING](currval-above-a-join.md) |
| [currval gave the number that the last row of its batch drew](currval-gives-the-last-of-its-batch.md) |
| [Each reader of a change in WITH computed its RETURNING again](returning-is-computed-for-each-reader.md) |
| [DISTINCT ON the result of a window function failed](distinct-on-a-window-fails.md) |
| [A guarded product overflowed, and a union called setval out of order](effects-are-known-by-name.md) |
| [A volatile function and a locking cursor missed their transaction's changes](own-changes-are-missed.md) |
| [A list gave the same random values each time](list-keeps-its-random-values.md) |
| [A subquery gave one random value to all the elements of a set](subquery-beside-a-set.md) |
| [Equal volatile calls were merged](equal-volatile-calls-are-merged.md) |
| [FILTER did not keep rows from the argument of its aggregate](filter-does-not-guard-its-aggregate.md) |
| [The value of a function in FROM was taken for a row](function-value-taken-for-a-row.md) |
| [A function with a built-in's name was accepted and never called](function-with-a-built-in-name-never-called.md) |
| [A sum by an integer key computed a volatile argument twice](grouping-by-integers-draws-twice.md) |
| [A LIMIT of 2^32 or more was cut to 32 bits on the workers](huge-limit-is-cut-to-32-bits.md) |
| [A sum of billions of rows wrapped around](huge-sums-wrap-around.md) |
| [ILIKE folded case differently when its pattern was a constant](ilike-folds-constants-differently.md) |
| [Rows with an infinite date were missing from each other's RANGE frames](infinite-dates-miss-their-peers.md) |
| [A join of two sorted inputs was believed sorted by both](join-believed-sorted-by-both-sides.md) |
| [A join was removed beneath DISTINCT of a volatile value](join-removed-under-volatile-distinct.md) |
| [Joins lost rows after a set-returning function over grouped rows](keys-believed-unique-after-unnest.md) |
| [A sorted LATERAL subquery lost its order in the join](lateral-subquery-loses-its-order.md) |
| [A statement with grouping sets changed its answer from the third run on](lifted-constant-misses-grouping-set.md) |
| [A function named like a type became a cast from the third run on](lifted-function-becomes-cast.md) |
| [The sum of a limit and an offset overflowed](limit-and-offset-overflow.md) |
| [An `IN` list of `char`, and a union of three numeric types, took other types](lists-and-unions-resolve-otherwise.md) |
| [`FOR UPDATE OF` accepted any name](lock-of-accepts-any-name.md) |
| [A join without an equality lost rows when memory was short](loop-join-loses-rows-when-memory-is-short.md) |
| [A negative integer kept its sign as an `oid`](negative-oid-keeps-its-sign.md) |
| [Negative zero lost its sign in a group, and differed from zero in an array](negative-zero-in-groups-and-arrays.md) |
| [Twelve nested coalesces ran out of memory](nested-forms-double.md) |
| [`OFFSET 0` and `MATERIALIZED` did not hold back a reader's test](offset-0-is-no-fence.md) |
| [lastval ignored setval, and gave a number of a sequence that was gone](lastval-ignores-setval-and-drop.md) |
| [ALTER TABLE computed its USING expressions in the table's order](using-in-the-tables-order.md) |
| [Rows skipped by OFFSET drew no numbers from a sequence](offset-draws-no-numbers.md) |
| [Under OR or in a select list, a test of another column did not protect a cast](or-does-not-guard.md) |
| [A constant on the padded side of an outer join was counted once for each batch](padded-constant-believed-constant.md) |
| [A panic beneath a broadcast was taken for the end of its rows](panic-beneath-a-broadcast-ends-its-rows.md) |
| [The place of pg_temp in search_path was ignored](pg-temp-always-searched-first.md) |
| [The planner took 0 and -0 for different constants](planner-tells-the-two-zeros-apart.md) |
| [A RANGE frame that ends before its row missed the null keys of later batches](range-frame-misses-later-peers.md) |
| [A RANGE frame whose bound overflowed took in the rows with null keys](range-frame-overflows-into-nulls.md) |
| [A recursive UNION lost the rows that followed two with the same hash](recursive-union-loses-rows.md) |
| [A query that read no table sent its rows again when it was retried for memory](retried-query-repeats-rows.md) |
| [Grouping sets were believed to keep their input's order, so the sort above them was skipped](rollup-keeps-its-inputs-order.md) |
| [A window above a runtime filter failed on the workers](runtime-filter-hides-order.md) |
| [A semi-join and an early aggregate took `-0` for `0`](shortcuts-merge-the-two-zeros.md) |
| [`SHOW transaction_read_only` said `off` in a session that could not write](show-ignores-read-only-default.md) |
| [Groups of sorted rows lost their order in a spill, and were not sorted again](spilled-groups-believed-sorted.md) |
| [`statement_timestamp()` varied within a statement](statement-timestamp-varies.md) |
| [A correlated subquery failed for rows that match no outer row](subquery-computed-for-unmatched-rows.md) |
| [A subquery in FROM or ON was refused for a column that nothing had grouped](subquery-is-taken-for-grouped.md) |
| [A subquery's test of the outer row did not protect its key](subquery-key-fails-on-rejected-rows.md) |
| [A key that repeated a subquery was not taken for the same value](subquery-differs-from-itself.md) |
| [A correlated subquery mixed the rows for which it was computed](subquery-mixes-its-outer-rows.md) |
| [A subquery's test did not protect the query around it](subquery-test-does-not-guard.md) |
| [A test of a join key was also made of the other side's keys](test-copied-across-a-join.md) |
| [A test of another column did not protect a cast or a division](test-of-another-column-does-not-guard.md) |
| [An aggregate whose result nobody read drew no numbers](unread-aggregate-draws-no-numbers.md) |
| [Many subqueries were refused in a recursive query](volatile-function-refused-in-recursion.md) |
| [A volatile list within a correlated subquery was computed once for all outer rows](volatile-list-is-computed-once.md) |
| [A volatile SQL function that called another, or read a table, ran once for all rows](volatile-function-runs-once.md) |
| [WHERE did not protect a LATERAL subquery](where-does-not-protect-a-lateral.md) |
| [A whole row in a view kept its table's old columns](whole-row-in-a-view-keeps-old-columns.md) |
| [Planning a DISTINCT ON of 400 keys could not be stopped](wide-partitioning-cannot-be-stopped.md) |
| [A sum over a window frame could wrap around](window-sum-wraps-around.md) |
| [An aggregate failed if its `FILTER` passed no row of a block](filter-empties-a-block.md) |

## Security, and nodes that could be killed or frozen

| what happened |
| --- |
| [`VACUUM FULL` left keys in rollups, defaults in checkpoints and rows in seeds](erasure-leaves-three-traces.md) |
| [A user who had only a view could lock its whole table](view-lets-locks-escalate.md) |
| [One user's idle cursors filled a node, and others got `53200`](idle-scans-fill-a-node.md) |
| [Compaction gathered wide rows into ever larger segments](compaction-gathers-wide-rows.md) |
| [Wrong passwords could fill the disk that has the data](wrong-passwords-fill-the-disk.md) |
| [Guesses at many users were not slowed, and a flood crowded out the administrator](guesses-at-many-users-are-not-slowed.md) |
| [In a pipeline, a statement ran with the last tenant's settings](bind-ignores-set-config.md) |
| [An upsert and a `MERGE` applied the wrong policies](changes-apply-the-wrong-policies.md) |
| [A later error in its pipeline undid `DISCARD ALL`](discard-all-is-undone.md) |
| [`FOR UPDATE` took every table that a query read for one that it locks](for-update-locks-all-that-is-read.md) |
| [A form feed after a statement took all of the machine's memory](form-feed-takes-all-memory.md) |
| [A former owner kept what it had been granted](former-owner-keeps-its-grants.md) |
| [A policy was dropped with a table that its function had once read](policy-dropped-with-an-old-table.md) |
| [`REVOKE ALL` left `USAGE` on a sequence](revoke-all-leaves-a-sequence.md) |
| [A member of the owner could not revoke what it had granted](revoke-in-the-owners-name.md) |
| [Calls of `set_config` applied in the order of their names](set-config-applies-by-name.md) |
| [The history showed one user the constants of another's statement](shared-role-shows-constants.md) |
| [An old snapshot kept privileges that had been revoked](snapshot-keeps-revoked-privileges.md) |
| [An open transaction missed the swap of a policy's view, and failed for other views](policy-misses-a-swapped-view.md) |
| [A revocation did not count if its transaction also dropped the object](revocation-is-lost-with-a-drop.md) |
| [A temporary table belonged to whichever role was set](temporary-tables-have-no-owner.md) |
| [Whoever could update a table could set its sequence back](update-lets-a-user-set-a-sequence.md) |
| [A policy's whole row kept its old columns, and was lost by a dump](whole-row-in-a-policy-is-frozen.md) |
| [Locks, refreshes and resets took the wrong one of a session's three users](wrong-one-of-three-users.md) |
| [A restored view showed a column that it had hidden, and broken definitions were restored in silence](restored-view-shows-a-hidden-column.md) |
| [A new grant opened rows that had been masked or deleted before it](grant-opens-the-past.md) |
| [One bad Parquet file killed every worker](bad-parquet-file-kills-every-worker.md) |
| [A forged backup killed workers, and could name files outside itself](forged-backup-kills-workers.md) |
| [Hundreds of slow statements froze a gateway](slow-statements-take-every-thread.md) |
| [On a full gateway, one slow plan paused its user's dashboards and inserts](one-slow-plan-pauses-its-user.md) |
| [Binding a view ran functions with the privileges of whoever caused it to be bound](binding-a-view-runs-its-functions.md) |
| [A cast that failed in a cascade quoted a row to a user who may not read it](cascade-quotes-a-hidden-value.md) |
| [A link out of `file_locations` told whether its target existed](dangling-link-tells-what-is-missing.md) |
| [Any user's cursors could fill a disk](held-cursors-fill-the-disk.md) |
| [Anybody on the machine could read the logs](logs-readable-by-anybody.md) |
| [A function named `"current_date"` took the place of the keyword](function-named-like-a-keyword.md) |
| [The history of queries showed values that a view hides](history-shows-hidden-values.md) |
| [Large rows took both copies far past their memory](large-rows-fill-workers.md) |
| [Readers of large rows took a worker to four times its memory](readers-of-large-rows-fill-workers.md) |
| [A restore did not notice a file that changed, and other suspects](limits-that-were-suspected.md) |
| [A load had no budget, and went on after its statement had ended](loads-have-no-budget.md) |
| [One transaction's locks could kill both copies](locks-are-charged-to-nobody.md) |
| [Locks of wide rows killed both copies](locks-of-wide-rows-pile-up.md) |
| [Searches for long values took workers far past their memory](long-searches-fill-workers.md) |
| [A few long keys filled both copies' memory for good](long-keys-fill-memory.md) |
| [Some long lists froze the gateway, or made it outgrow its memory](long-lists-freeze-the-gateway.md) |
| [A stranger's long passwords shut the administrator out of the console](long-passwords-shut-the-console.md) |
| [One view made every reading of the catalog take half a minute](one-view-stalls-the-catalog.md) |
| [One user's long views slowed every query of the catalog](long-views-slow-every-listing.md) |
| [Ordered aggregates of text took kilobytes for each group](ordered-aggregates-of-text-overshoot.md) |
| [A pattern with many stars could not be matched, or stopped](pattern-of-files-takes-for-ever.md) |
| [The check of privileges followed views without a bound](privilege-check-follows-views-for-ever.md) |
| [A range lock fetched at once all the rows that others had locked](range-lock-fetches-all-locked-rows.md) |
| [A reader could redirect names in a view and in its functions](reader-redirects-names-in-a-view.md) |
| [Thousands of reads by key at once killed workers](reads-by-key-pile-up.md) |
| [Very large rows took workers past their memory in a restore, and in a backup](large-rows-outgrow-a-restore.md) |
| [A restore of wide rows outgrew its worker, and a load did not wait for memory](restore-outgrows-its-budget.md) |
| [A runtime filter made false rows, which leaked through a security barrier](runtime-filter-makes-false-rows.md) |
| [A scan gathered 4,096 rows whatever their size](scan-gathers-wide-rows-without-limit.md) |
| [Short statements froze a planning thread or filled the gateway](short-statements-that-double.md) |
| [A stranger could kill a node with silent sockets at its port](silent-sockets-at-a-nodes-port.md) |
| [Small tables stayed in memory for ever](small-tables-stay-in-memory.md) |
| [The summaries of wide tables took workers past their memory](summaries-fill-memory.md) |
| [The council's state grew without bound](council-grows-under-a-held-snapshot.md) |
| [One user's refused changes to the catalog stopped the council](refused-changes-flood-the-council.md) |
| [Undo journals were outside every budget of memory](undo-journals-outside-memory.md) |
| [`unnest` of 22 or more arrays killed the gateway](unnest-of-many-arrays-kills-the-gateway.md) |
| [A view that hid rows by `EXCEPT ALL` or `unnest` got no security barrier](view-without-a-filter-gets-no-barrier.md) |
| [Aggregates and keys copied one long value until both copies died](aggregates-copy-a-long-value.md) |
| [An export, a long path or a grown manifest killed a gateway](exports-have-no-budget.md) |
| [A huge `array_agg` took a gateway past its memory](huge-array-passes-the-memory.md) |
| [Cancelled DDL and many window aggregates kept a gateway's thread for good](search-for-a-name-never-ends.md) |
| [An `UPDATE` with many parameters froze its gateway](parameters-freeze-the-gateway.md) |
| [A pool with an old password locked out the new one](old-password-locks-out-the-new.md) |
| [A stranger could shut out logins, fill a log, or hold memory in handshakes](strangers-repeat-themselves.md) |
| [A window over millions of rows took its node past its memory](window-answers-are-not-counted.md) |
| [Any user of the machine was the superuser](any-local-user-is-the-superuser.md) |

## Hangs, stalls and needless refusals

| what happened |
| --- |
| [A worker that was too busy to read lost its connections](busy-reader-loses-its-connections.md) |
| [A slow object store failed a load, and a refusal named no cause](stores-that-are-slow-or-refuse.md) |
| [Ordinary files, searches of arrays and a declared cursor were refused](ordinary-files-and-arrays-are-refused.md) |
| [PostgreSQL could not restore a dump of a table with a layout](dump-has-layouts-for-postgresql.md) |
| [A machine was quarantined after it had stopped losing packets](recovered-machine-is-quarantined.md) |
| [A resize left two members of the council empty at once](resize-empties-two-members.md) |
| [A lack of file descriptors halted nodes, hung a shuffle and failed loads](lack-of-descriptors-halts-and-hangs.md) |
| [A supervisor could panic as it stopped](supervisor-panics-as-it-stops.md) |
| [A subquery waited for all the rows of an endless recursion](a-join-waits-for-an-endless-recursion.md) |
| [A subquery on a fixed key needed every slice](a-subquery-on-a-fixed-key-needs-every-slice.md) |
| [`restart` passed over a setting that was edited on a spare](restart-ignores-a-spares-file.md) (open) |
| [A former directory that was kept stopped a resize](kept-directory-stops-a-resize.md) |
| [After an upgrade, an old file undid a replacement](upgrade-undoes-a-replacement.md) |
| [A lack of file descriptors was reported as a crash](few-descriptors-are-misreported.md) |
| [Three refusals that guard the data](refusals-that-guard-the-data.md) (open) |
| [Drains that were refused failed a bulk write at once](local-batch-awaits-no-third-worker.md) |
| [A machine that started first went back to an old replacement's addresses](old-notice-undoes-a-later-edit.md) |
| [Some distinct counts and percentiles never got their extra pass](aggregates-miss-their-extra-pass.md) |
| [A collector of logs could not read them](collector-cannot-read-the-logs.md) |
| [A gateway that was cut off said that healthy nodes were down](cut-off-gateway-blames-the-others.md) |
| [A gateway that has been cut off can refuse the rows of live workers](reconnected-gateway-refuses-live-workers.md) (open) |
| [A node upgraded its directory before it knew that it should](directory-is-upgraded-too-early.md) |
| [A grouping by small arrays of texts got `53200`](each-array-takes-a-buffer.md) |
| [The old mark on an empty directory decided a machine's clusters](empty-directory-decides-the-layout.md) |
| [The first call to a node that had moved went to its old address](first-call-after-a-move-fails.md) |
| [One full disk failed writes unless its peer had much room](full-disk-needs-a-roomy-peer.md) |
| [The history of queries waited 5 s for a silent gateway](history-waits-for-a-silent-gateway.md) |
| [A join on `= ANY` of long arrays got `53200`](index-of-elements-outgrows-its-block.md) |
| [A join of rows of some kilobytes got `53200`](join-gathers-wide-rows.md) |
| [A worker without file descriptors failed writes as corrupt](lack-of-descriptors-is-taken-for-damage.md) |
| [A group of a few megabytes got `53200` among many, or beside a distinct count](large-group-cannot-be-merged.md) |
| [A list of numbers kept the texts that had come with them](a-list-keeps-its-neighbours.md) |
| [One partition of a window got `53200`](one-partition-does-not-spill.md) |
| [Reading rows of 8 MB got `53200`, or took a worker past its memory](pages-of-long-values-double.md) |
| [A cursor's session got `54000` after some millions of rows](long-cursor-outgrows-its-session.md) |
| [A scan that made long values got `53200` with one worker down](long-values-do-not-fit-with-a-worker-down.md) |
| [A low estimate gave `53200` for work that could have spilled](low-estimate-ends-in-a-refusal.md) |
| [An old sample made a purge outgrow the undo budget](old-sample-fails-a-purge.md) |
| [One worker that could not spill was counted as two](one-bad-disk-is-counted-twice.md) |
| [One slow disk made small writes wait 3.6 s](one-slow-disk-sets-the-pace.md) |
| [A new reference failed for a change to any column of its parent](reference-conflicts-with-any-column.md) |
| [The check of a constraint conflicted with changes that could not fail it](check-conflicts-with-unrelated-rows.md) |
| [Beside an idle transaction, reloads filled the disk](reloads-outgrow-the-undo-budget.md) |
| [A resize that could not copy a file never stopped](resize-takes-repeated-copying-for-progress.md) |
| [Two members of three serve nothing once one of them has restarted](restart-beside-a-dead-member.md) (open) |
| [A scratch table that was given up kept everything else from being restored](scratch-table-blocks-a-restore.md) |
| [A slow network, or slow disks under the council, stopped every write](slow-council-commits-nothing.md) |
| [Two members near each other hid that a majority was far away](near-minority-hides-a-slow-council.md) |
| [Round trips of 1.5 s broke every connection](long-round-trips-break-connections.md) |
| [On a slow network, a deadlock between two gateways was never broken](slow-network-hides-a-deadlock.md) |
| [A failover was late just after a slow network had healed](allowance-outlasts-a-slow-network.md) |
| [A stalled disk at a gateway hung the queries that needed no disk](stalled-gateway-disk-takes-every-thread.md) |
| [After two failures, a streamed result needed its gateway's disk](two-failures-need-the-gateways-disk.md) |
| [A bulk insert that was undone was validated on every slice](undone-insert-needs-every-slice.md) |
| [`mode` without `GROUP BY` reserved ever more memory](ungrouped-mode-reserves-without-end.md) |
| [A client that vanished during a reply kept its locks](vanished-client-keeps-its-locks.md) |
| [A client that stopped reading outlasted every timeout](client-that-stops-reading-keeps-its-locks.md) |
| [Any command kept an abandoned restore alive](abandoned-restore-goes-on.md) |
| [A gateway that was added got the port of a healed worker](added-gateway-takes-a-healed-port.md) |
| [A batch lost a deadlock to a transaction of one row](batch-loses-a-deadlock.md) |
| [A burst of joins filled the workers with cached broadcasts, for good](cached-broadcasts-fill-the-workers.md) |
| [A cancel that found nothing running failed the next request](cancel-is-kept-for-a-later-request.md) |
| [A damaged chain hid a sound one](damaged-chain-hides-a-sound-one.md) |
| [One deadlock aborted everybody who waited for a row](deadlock-aborts-a-whole-queue.md) |
| [A first start that was cut short left a wrong layout](first-start-saves-a-wrong-layout.md) |
| [A move did not free a disk that was quite full](full-disk-is-not-freed-by-a-move.md) |
| [A gateway never found a council that had moved while it was paused](gateway-loses-a-council-that-moved.md) |
| [Backups and restores failed with their gateway](job-ends-with-its-gateway.md) |
| [A join undid replacements, and a replaced machine joined again](join-undoes-replacements.md) |
| [A machine that was upgraded during a resize saved a wrong layout](late-upgrade-saves-a-wrong-layout.md) |
| [`resize` and `replace` sent the operator to each other](leaving-machine-cannot-be-replaced.md) |
| [A `COPY` from a file failed a job that only inserted other rows](load-fails-a-job-that-inserts.md) |
| [A lost file stopped every incremental backup, even after its table was emptied](lost-file-stops-every-backup.md) |
| [A migration tested every other check again](migration-tests-every-check.md) |
| [After a resize, a machine with a new disk could not start first](mistaken-directory-stops-a-worker.md) |
| [The search path kept a schema that its user could not use](path-keeps-a-forbidden-schema.md) |
| [A change of one row under a policy had too large a plan](policies-outgrow-a-plan.md) |
| [A policy on one table failed a migration of another](policy-fails-other-migrations.md) |
| [A chain could not be restored into fewer workers](removals-outgrow-the-undo-budget.md) |
| [The temporary tables of a removed gateway were never dropped](removed-gateway-keeps-temporary-tables.md) |
| [A restore said that no gateway was serving, although one was only slow](restore-finds-no-gateway.md) |
| [Restoring one table left a gap in its series](restored-table-leaves-a-gap.md) |
| [`status` printed a false warning after healing](status-warns-of-an-operator.md) |
| [A file of which nothing could be read kept a worker from catching up](unreadable-file-stops-catch-up.md) |
| [An unreadable message ended a session, or left it silent](unreadable-message-ends-a-session.md) |
| [Nothing said that an upgraded system's clusters may share a rack](upgraded-clusters-share-racks-unsaid.md) |
| [Above 128 workers, a silent machine stalled queries until it was evicted](aggregator-on-a-silent-machine.md) |
| [An array of 10,000 elements got `53200` beside its own subscripts](array-is-copied-for-all-its-elements.md) |
| [A shuffle wrote to disk the rows that nobody would read](lanes-that-are-never-opened.md) |
| [A backup was lost to a few seconds of a store's faults, or of its gateway's pause](backup-gives-up-too-soon.md) |
| [A summary could not be rebuilt while its source was fed and somebody read it](summary-cannot-be-rebuilt.md) |
| [A long queue for one row never drained](long-queue-never-drains.md) |
| [A lookup joined to a cached table queued behind wide queries](cached-table-charged-for-every-worker.md) |
| [A slow `LIKE` in a glance could not be stopped, and held up other statements](slow-glance-cannot-be-stopped.md) |
| [Work on numerics of many digits went on after its statement had ended](long-numerics-cannot-be-stopped.md) |
| [A long queue of queries beside a feed made each of them dearer](old-snapshots-collapse-queries.md) |
| [A read by key waited over a minute while a crowd planned one statement](crowd-plans-one-statement.md) |
| [One bad sector in a log or a checkpoint kept a worker from starting](bad-sector-stops-a-worker.md) |
| [One bad sector on the only current copy kept the other copy from catching up](bad-sector-stops-catch-up.md) |
| [A `UNIQUE` array of `numeric`, `interval` or `jsonb` could not be written](arrays-of-decimals-cannot-be-compared.md) |
| [A few thousand distinct arrays of `numeric` or floats got `53200`](groups-are-charged-for-their-batch.md) |
| [With two down, a query was refused although it named only rows on healthy workers](cached-table-needs-every-slice.md) |
| [`check` failed on a healthy slice just after a partition had healed](check-gives-up-after-one-call.md) |
| [A check named `t_pkey` kept its table from having a primary key](check-takes-the-name-of-the-key.md) |
| [A gateway's health check waited for a silent worker](gateway-health-waits-for-a-worker.md) |
| [With two workers down, a bulk insert under a foreign key was refused wherever its rows were](checked-insert-needs-every-slice.md) |
| [A condition that hundreds of wide rows passed got `53200`](condition-gathers-wide-rows.md) |
| [The search for a deadlock kept asking a silent gateway, and a small write took over 3 s](deadlock-search-waits-for-silent-gateway.md) |
| [A small write waited over 3 s for a way round a partial partition](detour-is-found-late.md) |
| [A read that was waiting for a salvage got `72000`](salvage-fails-waiting-reads.md) |
| [One disk that refused segments failed every batch](disk-that-refuses-segments.md) |
| [An overloaded system refused requests with no worker down](heartbeats-wait-for-the-heap.md) |
| [A worker whose disk hung was not noticed, or was waited for even after its eviction](hung-disk-is-waited-for.md) |
| [A council member whose disk hung was shown as serving](hung-member-is-called-serving.md) |
| [A query waited for the memory of idle cursors, and gave up on running queries](idle-cursors-are-waited-for.md) |
| [Hundreds of large inserts at once were refused, and some lost their sessions](large-messages-crowd-each-other-out.md) |
| [A machine that lost only large packets kept its slices](large-packets-are-lost.md) |
| [A node whose answers were all late was taken for down](late-answers-count-as-silence.md) |
| [A worker never caught up on a slice whose state was over 1 GiB](large-state-never-catches-up.md) |
| [A parameter of `UPDATE` took its type from `SET` before `WHERE`](parameter-is-typed-by-set-first.md) |
| [`= ANY` of a long array, and a long `IN` list, got `54001`](long-list-is-taken-for-deep.md) |
| [A copy never caught up if a piece of the snapshot took ten seconds](slow-piece-restarts-a-snapshot.md) |
| [A large write kept its turn while it waited for a lock, and hid a deadlock](large-write-keeps-its-turn.md) |
| [A last copy behind a partition held up a small write for more than 3 s](last-copy-behind-a-partition-stalls-a-lock-queue.md) |
| [A leader that could call out but not be called stopped the whole system](leader-that-cannot-be-called.md) |
| [A load of files failed if its own gateway was paused](load-fails-when-its-gateway-pauses.md) |
| [Queries, loads and restores gave up after a count of failures](long-statements-count-failures.md) |
| [A copy was promoted, and then evicted for heartbeats that were still stalled](promoted-before-a-heartbeat.md) |
| [A worker that heard no other evicted its healthy peer, and stalled writes for 4 s](cut-off-worker-evicts-its-pair.md) |
| [A statement whose rows differ between runs started again at every failure](statement-starts-again-at-each-failure.md) |
| [A query was ended for crashes that another query had caused](query-is-blamed-for-anothers-crashes.md) |
| [A write waited twice before it was refused, if the catalog had just changed](refusal-waits-twice.md) |
| [A write got `53100` for a disk that was no longer full](lost-worker-is-blamed-for-its-disk.md) |
| [A gateway that had been paused for two minutes refused the requests that it had under way](own-pause-counts-as-a-hang.md) |
| [One busy table kept another from being flushed, and so held up its writers](busy-table-starves-flushes.md) |
| [A leader on a lossy machine evicted a healthy copy for a worker of that machine](lossy-leader-believes-its-neighbour.md) |
| [A file that existed nowhere kept the other copy from catching up, even after `TRUNCATE`](lost-file-stops-catch-up.md) |
| [A reader whose gateway paused for 30 s got `72000`](paused-gateway-loses-its-snapshots.md) |
| [A paused node held up for ever the connections that passed through it](paused-proxy-holds-its-connections.md) |
| [Without privileges, the pool of short queries could stay in the idle class for life](quick-pool-in-idle-class.md) |
| [One refused connection was taken for a gateway's death](refusal-taken-for-a-death.md) |
| [Reports that fit alone got `53200` when several ran together](reports-that-fit-alone-are-refused.md) |
| [A restarted gateway's first transactions were aborted for its predecessor's silence](restarted-gateway-pays-for-its-predecessor.md) |
| [Requests were refused in the middle of a takeover, when the third worker had just restarted](restarted-third-worker-ends-a-takeover.md) |
| [Requests were refused during a takeover that was only slow](slow-takeover-is-refused.md) |
| [A join of rows with an array ran out of memory](small-batches-keep-large-buffers.md) |
| [A grouping by wide keys got `53200`, alone on the system](grouping-by-wide-keys-does-not-spill.md) |
| [A sort with `LIMIT` got `53200`, where the same sort without one spilled](sort-with-a-limit-does-not-spill.md) |
| [A window over small partitions got `53200`, above all with a worker down](sort-leaves-no-memory-for-a-window.md) |
| [A query failed because it could not spill on one worker](spill-to-one-bad-disk.md) |
| [`start` said that a slow node had stopped](slow-node-is-taken-for-stopped.md) |
| [`up` did not say why no node could start](up-hides-why-no-node-starts.md) |
| [Dashboards starved every report and batch, and a starved batch stopped the feed](starved-batch.md) |
| [A starved report held a lock that commits needed, and a healthy worker was evicted](starved-thread-evicts-worker.md) |
| [Under `nice`, short queries and commits lost their short time slices](nice-loses-the-time-slices.md) |
| [The levels for short and long queries got crowded workers evicted](levels-evict-crowded-workers.md) |
| [A lock holder's sampling could sink to the lowest threads](sampling-sinks-under-locks.md) |
| [The `t` of `t.a[1]` was taken for a column](subscripted-column-loses-its-qualifier.md) |
| [A column named `user` needed its quotes after a qualifier](reserved-word-after-a-qualifier.md) |
| [Aggregates of a few megabytes of text were refused for memory](texts-in-small-groups-are-refused.md) |
| [Without a majority of the council, a writer waited for ever behind a commit in doubt](wait-for-a-lock-without-a-council.md) |
| [A read of wide rows by key ended in an internal error](wide-reads-by-key-go-unanswered.md) |
| [A worker that could be called but could call nobody was never evicted](worker-that-can-call-nobody.md) |
| [A fill got `40001` because another gateway was hard to reach](fill-gives-up-on-a-live-gateway.md) |
| [A write got `53100` from one disk that ran out in the middle of its file](disk-runs-out-within-a-file.md) |
| [A gateway's silence was held against a transaction that it had begun meanwhile](silence-is-held-against-a-later-transaction.md) |
| [A write got `53100` although a possible third worker was up and had room](full-candidate-hides-an-unheard-one.md) |
| [A write that took a lock first got `58000`, and not `53100`](lock-does-not-ask-for-room.md) |
| [A survivor that woke refused a write for disks that had room again](woken-survivor-believes-old-reports.md) |
| [A write got `53100` after a pause, from a disk that had room again](pause-hides-that-a-disk-was-full.md) |
| [A write got `XX001` while its damaged file was being repaired](slow-repair-fails-a-write.md) |
| [A slice was taken for down while it served through a peer](serving-copy-is-taken-for-down.md) |
| [A write was refused while the copy that would give it a second disk was catching up](write-is-refused-during-a-catch-up.md) |
| [A primary key's other columns were refused under grouping sets, and `WITH TIES` after parentheses](dependent-columns-and-ties.md) |
| [A key of `ROLLUP` that began with a parenthesis was refused](leading-parenthesis-is-misread.md) |
| [A join was refused if two of its keys differed only in their casts](join-keys-differ-only-in-casts.md) |
| [Extra parentheses, and columns named `interval`, were refused](ordinary-spellings-are-refused.md) |
| [`LIKE ANY` of a subquery, and two other spellings, were refused](three-spellings-are-refused.md) |
| [A key with two slashes stops the loads of its folder](odd-key-stops-a-load.md) (open) |
| [A `WITH` query that was named twice did not protect a cast](with-query-does-not-protect-a-cast.md) (open) |
| [Two things that are not supported were reported as mistakes](refusals-blame-the-statement.md) |
| [`ALTER FUNCTION` and `COMMENT ON FUNCTION` needed the parameters](function-needs-its-parameters.md) |
| [An array parameter for a text column got `XX000`](array-parameter-for-a-text.md) |
| [asyncpg's `Cursor.forward` got `34000`](portal-cannot-be-moved.md) |
| [Under TLS, libpq took every cancel for a failure](cancel-under-tls-seems-to-fail.md) |
| [Some of psql's listings failed where they should have been empty](psql-listings-fail.md) |
| [A second `replace` said that the new machine had the old addresses](replace-blames-the-new-machine.md) |
| [A gateway whose connections all stall says that the council is down](stalled-gateway-blames-the-council.md) |
| [A slow network is taken for the lack of a third worker](slow-network-hides-a-third-worker.md) |
| [A fill gets `40001` while another gateway loses half its packets](lossy-gateway-fails-a-fill.md) (open) |
| [One full disk refuses a write beside a second fault](full-disk-refuses-beside-a-second-fault.md) (open) |
| [After a large `DELETE`, a worker's return cost a long reader its snapshot](restored-worker-charges-deleted-segments.md) |
| [A cut-off leader's machine does not learn that it has been healed](healed-leader-keeps-its-supervisor.md) |
| [A fill whose snapshot was given up got `40001`, and not `72000`](given-up-snapshot-looks-like-a-conflict.md) |
| [Installing another release took nodes down](installed-program-takes-nodes-down.md) |
| [Healing mishandled machines that came back](machines-that-come-back.md) |
| [A view's readers got `42501` when it changed hands with its table](reassigned-view-is-denied.md) |
| [The hint for a lost role brought that role back](hint-brings-back-a-lost-role.md) |
| [A restart took longer with every minute of small writes](idle-tables-slow-a-restart.md) |
| [A cancelled report taught admission that its shape was short](cancelled-report-is-taken-for-short.md) |
| [A worker that was cut off told a client that the council was down](worker-passes-on-its-own-outage.md) |
| [A fill gets `40001` when a paused member wakes](late-request-fails-a-fill.md) |
| [A long fill shortens the history of its target](long-fill-shortens-history.md) |
| [A regular expression that varied by row was compiled for every row](patterns-compiled-for-each-row.md) |
| [`nextval` hung for ever beside a read of its sequence](nextval-waits-for-its-own-thread.md) |
| [A wrong estimate brought 4 billion rows to the gateway](../wrong-estimates.md) |
| [A sum overflowed on rows that its join dropped](dropped-rows-overflow-a-sum.md) |

## Tests that could not fail

| what happened |
| --- |
| [The benchmarks reported no failed request after refusals](benchmark-hides-refusals.md) |
| [The query tests ran out of file descriptors now and then](query-tests-run-out-of-descriptors.md) |
