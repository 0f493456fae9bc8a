# Checking every answer while the tables change

**Problem.** A fast wrong answer is worth nothing, and the wrong answers that a distributed database
gives are mostly live ones: stale, or showing part of a transaction. At `box`, 2,500 transactions
commit each second over 100 million rows, so one dashboard overlaps dozens of commits and a report
over a thousand. The check must work from outside, on PostgreSQL too, and take no cores from the
server that it measures.

**Options.**

| way | why not, or why |
| --- | --- |
| Check only closed days, or only once the feed stops | says nothing about freshness or atomicity |
| Replay each query in a second database | does not know which snapshot to use, and costs as much as the run |
| Require totals to lie between "acknowledged" and "sent" | half a transaction lies between them, and so does a lost commit when others overlap |
| Add a column that sums to zero in each transaction, or return a watermark | changes the tables and queries being measured; a zero sum also survives a lost transaction |
| Record everything, and afterwards find a snapshot that explains each answer | **chosen** |

**How.** Every row is a function of the seed, and history is summed once by day along each dimension
that a query groups by. During the run the bench only notes when each query was asked and answered,
with its rows, and when each `COMMIT` was sent and acknowledged. Every live answer is made of sums,
so afterwards we subtract history and all that was acknowledged before the query. The remainder must
be explained by the overlapping commits.

Stated like that, it is the subset-sum problem over a thousand items. Two facts make it small:

- A snapshot is an instant. Commits acknowledged before it are in and commits sent after it are out,
  so only those in flight at that instant can be either in or out, however long the query ran. We
  try each instant in turn.
- A feed transaction belongs to one store, so it changes one row of any answer. Rows are searched
  separately, and need only agree on the instant.

If the search for one row passes 200,000 steps, as it can when a stall leaves dozens of commits in
flight, that row is checked against its bounds only. The report counts such answers.

A commit whose reply is lost is sent again. Its first statement can succeed only once, so the retry
learns the outcome, and the final comparison of the tables is exact.

**Cost**, on one core, for a generated minute at `box` (18,000 answers, 150,620 commits, each in
flight for 5 ms on average): 12.3 s to sum history before the run, 4.5 s to check the answers after
it, and 0.9 s to work out the final tables. Of the answers, 4,068 raced a commit and none needed the
bounds. The first two steps use every core that they are given. The bench's list of commits is kept
in memory, at 24 bytes a sale line: by arithmetic, a little over 2 GB for an hour at `box`.

**Evidence.** `check/tests.rs` plants these errors for the checker to find: a stale answer, a stale
answer masked by later commits, rolled-back and uncommitted rows, part of a transaction, a
transaction applied twice, rows from two instants, part of the batch, and a difference of one cent.
`tests.rs` runs against PostgreSQL through a proxy: with two commits in five cut off the run passes,
and with commits turned into rollbacks, or `BEGIN` removed, it fails.

**Not checked.** Each answer is judged alone, so two overlapping queries could see two overlapping
commits in opposite orders. The feed's writes do not depend on its reads, so write skew cannot show
here. Both need a history checker. An error that happens to equal a possible subset also passes,
which is plausible only where the answer is one small number, such as a stock level.
