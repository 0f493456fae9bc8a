# Fuzzing

**The problem.** Every decoder must survive any bytes, and most of the time that a client's bytes
spend in the system is behind the decoder: in the parser, the binder and the functions. `cargo fuzz`
would need a nightly compiler and an instrumented DataFusion.

**The choice.** [`scripts/fuzz`](../scripts/fuzz) has Cargo instrument only our own crates, on the
stable compiler, and links libFuzzer. A [whole system](../crates/fuzz/src/rig.rs) runs inside the
fuzzer's process, so a client's bytes are followed to the end. The seeds are the SQL tests, and the
messages and files of [simulated runs](../crates/sim/src/specimens.rs). A file's checksum is taken
to match, or nothing would get past it. The tests replay every finding, and run 1,000 to 50,000
blind mutations of each target.

**A mistake.** The nodes' seeds were first taken from a live system, so the test's inputs differed
from run to run, and it failed one day on a bug that every earlier run had missed. Seeds kept as
files would go stale with each change of format. The simulator's follow the formats, are the same
every time, and include failovers and catch-up. The query engine does not run there, so its messages
are invented.

## What was found

| by | finding | fix |
| --- | --- | --- |
| nested statements | 22 levels of `CAST(`, `ARRAY[` or `((SELECT` around a mistake hung a whole gateway: the parser backtracks 2ⁿ times | [a limit on its effort](../crates/parser/src/effort.rs) |
| messages, log, journal | a map's claimed length sized an allocation, of up to exabytes | such maps are read as lists |
| log, journal | a saved row of the wrong width or type panicked | rows are checked as they are read |
| segment | a position in the key index overflowed | it wraps, as it did in a release build |
| journal, blindly | a saved table's key named a column that it lacked | shapes, tablets, segments and lists of keys are [checked as they are decoded](../crates/rows/src/checked.rs) |
| 730,000 of the SQL tests' statements and calls of functions, mutated word by word | a series of integers with an interval for its step, and a window that repeats the one beneath it, panicked the planner | `42883`; such a plan shares no expressions |
| by hand | `array_to_string`, a batch of long results of `repeat`, an array joined to itself, or exponents written out in `jsonb`, could ask for more memory than there is | `54000` or `53200` beyond 256 MiB a value or a batch |
| reading | `pgwire` panics on a short message, and we measured messages only after login | all are measured, and nothing catches a panic |

The worst finding was not the fuzzer's. Mutation hardly ever repeats one construct twenty times, so
nesting is a table of its own in [the test](../crates/fuzz/tests/briefly.rs). A sweep of 20,000
calls of the functions with extreme arguments found nothing.

## The runs

Three runs of just over ten minutes each, with one corpus, on a busy machine. The last found
nothing, nor did a fourth, of the first four targets, after `json` and `uuid` had been added.

After the commit protocol and much of SQL had changed, each target had ten more minutes. That found
nothing, but the machine was far busier, and they got through 11,000 (`sql`), 21,000 (`copy`),
61,000 (`protocol`) and 390,000 to 670,000 inputs (the rest).

| target | what it is given | inputs in the third run | in all |
| --- | --- | --- | --- |
| `protocol` | a whole connection, from its first byte | 69,000 | 291,000 |
| `sql` | one statement | 33,000 | 100,000 |
| `copy` | the data of a `COPY`, in each format | 24,000 | 145,000 |
| `values` | a parameter of any type, as text or binary | 1,178,000 | 3,994,000 |
| `messages` | frames, and the messages of each crate | 797,000 | 2,096,000 |
| `log` | a worker's log, and a council member's file | 834,000 | 2,097,000 |
| `journal` | a checkpoint: undo journal, recent rows and locks | 1,146,000 | 3,021,000 |
| `segment` | a segment's directory and key index | 1,346,000 | 4,242,000 |

## Where this ends

- Nodes trust each other once they have shown a certificate, and their disks once a checksum
  matches. What they send is fuzzed as far as its decoding. A well-formed lie, such as a slice that
  does not exist, may halt the node that hears it.
- The libraries' own decoders are not fuzzed: Arrow's batches and DataFusion's plans. No client's
  bytes reach them. Nor are the operator's requests, the topology or a backup's manifest. Parquet
  files get blind mutations in [a test of their own](../crates/files/src/columnar/reader.rs).
- A user who has logged in can still use more memory than the settings allow, because [not
  everything is counted](memory-of-queries.md).
- The findings that are kept as files lose their point when a format changes, since they then fail
  to decode at all. So a huge length is also tried at every place in the seeds, and unit tests of
  `storage` build the bad rows and the overflowing position.

## The cost of TLS

`bench day` at 100 queries and 5,000 changes a second, with and without credentials in turn, on a
shared machine: the nodes used 84.5 and 86.9 s of processor time in 29 s without, and 88.0 and 88.7
s with, for the same seeds. That is 2 to 4% more, for nodes and clients together. A third pair is
left out, because its plain run stalled and did not hold the load. `bench day --tls` repeats this,
and [the benchmarks](../docs/benchmarks.md) have it at full size on a quiet machine.
