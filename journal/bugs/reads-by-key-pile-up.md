# Thousands of reads by key at once killed workers

**How it showed.** 3,000 sessions each read four rows of 120 KB by key. Both copies outgrew their
memory, and the gateway reached three times its setting.

**Cause.** Each request was always allowed 128 KiB and one more row of any size, and nothing bounded
the answers in flight.

**Fix.** A snapshot read first asks its slices for at most 32 KiB between them. If one has more, the
read waits for one of its gateway's 16 turns, and asks that slice again. The gateway hands out the
turns, because a limit at the worker would leave the answers to pile up at the gateway.

**What failed.** With turns alone a worker still reached three times its setting. Reads were hedged
after 20 ms, the quicker copy's answer ended the turn, and the slower copy's answers piled up. So a
large read is hedged only after half a second, or if its primary is silent or has refused it.

**Test.** `many_reads_of_wide_rows_by_key_take_turns` in `memory/keyed_rows.rs`. Earlier tests
fetched wide rows from one session.

**Cost.** A larger read takes a second round trip, and `Get` and `Scan` have a new field. Reads that
lock were [bounded later](locks-of-wide-rows-pile-up.md).
