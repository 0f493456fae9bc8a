# Five days instead of one

**The problem.** The standard day lasts a minute, holds all its data decoded in memory, and has 16
workers and short lists of stores. The grocer's real day does none of these, so a change could win
on the benchmark and lose in use. The late, deep and wide days each take one of those comforts away,
and the crowded day takes away the pause between queries.
[The benchmarks](../docs/benchmarks.md#the-work) define them. The older profiles generate the same
rows and requests as before, so earlier figures stay comparable.

## How they are generated

- **Late.** History is a series of *rounds*, each one pass over the stores, with one for each day.
  Today gets thousands more, so that its 720 million lines are mixed as a feed would have left them.
  They are loaded with the feed's share of mistakes: a quantity of the wrong sign, or extra lines of
  nothing. One `UPDATE` and one `DELETE` then mend those, and every answer is still known. This
  takes minutes and not eight hours, but does not leave the segments of millions of small commits.
- **Deep.** A billion lines are loaded on workers of 256 MiB. The machine could cache every file, so
  every 3 s the bench drops all but the logs with `POSIX_FADV_DONTNEED`, which needs no privileges.
- **Wide.** 20,000 stores with 200,000 products each would be 4 billion rows of stock. To keep the
  20 million of `box`, products are ranked by popularity and cut into 1,000 bands, and a store
  carries one product of each. The first 500 bands hold one product each, so every store has the
  best sellers.

## The runs

Each series had an idle virtual machine of its own, with 32 cores (AMD EPYC) and 128 GB. Old is
`c70c74a5`. The programs ran alternately, all driven by the new bench with `--program`. Waits are in
ms, one figure for each run.

### First series: new is `7b8eec1c`

`bench day --profile box --duration 20s --patience 20s`, with seeds 61, 62 and 63. *Flat* is the new
program with [short and long queries](resources.md#threads) both at niceness 7, as in the old. Every
run held the load, with no wrong answer and no failed request.

| | old | new, flat | new |
| --- | --- | --- | --- |
| dashboard p50 | 8.1, 5.0, 6.5 | 5.9, 5.6, 6.2 | 5.8, 4.3, 5.2 |
| dashboard p99 | 282, 81, 89 | 91, 108, 122 | 49, 40, 45 |
| report p99 | 1,202, 201, 276 | 263, 206, 329 | 334, 157, 213 |
| ad hoc p99 | 2,856, 1,036, 1,034 | 1,356, 1,050, 1,149 | 1,631, 863, 950 |
| basket p99 | 1,527, 75, 209 | 178, 200, 176 | 296, 111, 153 |
| upload p99 | 189, 78, 101 | 112, 127, 111 | 133, 100, 114 |

The old program's first run is an outlier: its cores waited 20 s in all for the host's, against 3 s
in the second. The niceness accounts for all of the dashboards' gain. Without it the new program was
slower than the old in the other two pairs, by a third.

**The wide day collapses on both.** This is `bench day --profile wide --seed 63 --duration 10s
--patience 10s`, run once. No answer was wrong, and the tables matched at the end.

| | old | new |
| --- | --- | --- |
| queries a second, of 300; changes, of 50,000 | 128; 36,199 | 145; 33,361 |
| requests that timed out; never sent | 2,251; 983 | 1,970; 3,030 |
| dashboard p50; p99 | 2,545; 11,190 | 1,698; 10,976 |
| basket p99; upload p99 | 18,174; 964 | 19,379; 2,786 |

`8c754d80` stopped the product dashboard from being planned as a shuffle among all workers. It was
not timed by itself, and it is not enough to hold this day.
