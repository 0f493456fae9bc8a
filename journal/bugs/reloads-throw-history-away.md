# A day of reloads threw history away

**Found by** an independent test of a long day, by a model.

**How it showed.** After 120 small tables had each been truncated and reloaded 24 times, `AS OF` the
start got `72000` for all of them, with 2 MB of history and any `undo_budget`. So it did for one
table of 150 columns after 1,300 reloads. Incremental backups had gaps for those times.

**Cause.** A worker charged each former table, in each copy, 1/16,384 of the budget. The council
kept each one's whole definition, within a constant 4 MiB. The manual named neither limit.

**Fix.** History is [charged what it takes](../limits-of-history.md), and an unchanged definition is
kept once. Every limit follows a setting, and the error's hint names them.

**Tests.** `tests/system/reloads.rs`, and those of the council's `state/history.rs`. Earlier tests
made history of a few large tables, and so met only the limits in bytes.
