# Why the calendar is our own, and not chrono's or jiff's

*This entry was written after the fact, from the code, the history and the libraries' source. Speed
was not compared.*

**The problem.** `date`, `timestamp` and `interval` must behave as in PostgreSQL: the same range,
the same infinities, the same arithmetic, and the same text in both directions. The values are held
in Arrow arrays, as plain integers.

| | last date | `infinity` | PostgreSQL's input forms and templates |
| --- | --- | --- | --- |
| PostgreSQL, and [ours](../crates/values/src/time/calendar.rs) | the year 5,874,897 | yes | yes |
| `chrono` 0.4.46 | the year 262,142 | no | no |
| `jiff` 1.2.0 | the year 9,999 | no | no |

**What is ours.** At `c684326` it was 1,454 lines.

| part | lines | could a library do it? |
| --- | --- | --- |
| reading and writing dates, times and intervals | 813 | No. [What a field means](dates-as-text.md) follows PostgreSQL's rules. |
| intervals | 174 | No. Comparing and scaling them follows PostgreSQL's rule that a month is 30 days. |
| zones | 239 | One does. The data and the transitions come from `tz-rs` and `tzdb_data`, and these lines add PostgreSQL's names and abbreviations. |
| dates and timestamps | 228 | In part. About 25 lines convert between a day's number and its year, month and day. The rest is arithmetic with PostgreSQL's range checks and infinities. |

`jiff` was built and compared for the zones alone. It differed from PostgreSQL on 117 of 898
statements, and `tz-rs` on 9.

**Would a library do as well?** `chrono` would do as well for those 25 lines, for any date that a
warehouse is likely to hold, and it is a dependency already. Using it would refuse dates that
PostgreSQL accepts and that we accept today, so the 25 lines stay. No library would replace the
rest.
