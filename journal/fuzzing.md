# Fuzzing

**The problem.** Every decoder must survive any bytes, and most of the time that a client's bytes spend in the system is behind the
decoder: in the parser, the binder and the functions. `cargo fuzz` would need a nightly compiler and an instrumented DataFusion.

**The choice.** [`scripts/fuzz`](../scripts/fuzz) has Cargo instrument only our own crates, on the stable compiler, and links libFuzzer.
A [whole system](../crates/fuzz/src/rig.rs) runs inside the fuzzer's process, so a client's bytes are followed to the end. The seeds are
the SQL tests, and the messages and files that this system really produces. A file's checksum is taken to match, or nothing would get
past it. The tests replay every finding, and run 1,000 blind mutations of each target.

## What was found

| by | finding | fix |
| --- | --- | --- |
| nested statements | 22 levels of `CAST(`, `ARRAY[` or `((SELECT` around a mistake hung a whole gateway: the parser backtracks 2ⁿ times | [a limit on its effort](../crates/dialect/src/parse/effort.rs) |
| messages, log, journal | a map's claimed length sized an allocation, of up to exabytes | such maps are read as lists |
| log, journal | a saved row of the wrong width or type panicked | rows are checked as they are read |
| segment | a position in the key index overflowed | it wraps, as it did in a release build |
| by hand | `array_to_string`, or a batch of long results of `repeat`, asked for more memory than there is | `54000` beyond 256 MiB a value or 1 GiB a batch |
| reading | `pgwire` panics on a short message, and we measured messages only after login | all are measured, and nothing catches a panic |

The worst finding was not the fuzzer's. Mutation hardly ever repeats one construct twenty times, so nesting is a table of its own in
[the test](../crates/fuzz/tests/briefly.rs). A sweep of 20,000 calls of the functions with extreme arguments found nothing.

## The runs

Three runs of just over ten minutes each, with one corpus, on a busy machine. The last found nothing, nor did a fourth, of the
first four targets, after `json` and `uuid` had been added.

| target | what it is given | inputs in the last run | in all |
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

- Nodes trust each other once they have shown a certificate, and their disks once a checksum matches. What they send is fuzzed as far as
  its decoding. A well-formed lie, such as a slice that does not exist, may halt the node that hears it.
- The libraries' own decoders are not fuzzed: Parquet's column chunks, Arrow's batches and DataFusion's plans. No client's bytes reach them.
  Nor are the operator's requests, the topology or a backup's manifest.
- A user who has logged in can still exhaust a node's memory, because DataFusion does not count what an expression holds.
  `string_agg(repeat('x', 1000000), '')` over 100,000 rows ends the process, which is then restarted.

## The cost of TLS

`bench day` at 100 queries and 5,000 changes a second, with and without credentials in turn, on a shared machine: the nodes used 84.5 and
86.9 s of processor time in 29 s without, and 88.0 and 88.7 s with, for the same seeds. That is 2 to 4% more, for nodes and clients together. A third
pair is left out, because its plain run stalled and did not hold the load. `bench day --tls` repeats this, and
[the benchmarks](../docs/benchmarks.md) have it at full size on a quiet machine.
