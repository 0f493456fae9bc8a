# How does a new release open what an old one stored?

## The problem

One number covered files and messages, and was tested for equality. So each release refused the
last one's directories, and an upgrade meant a second fleet, a restore of 600 TB and no writes
meanwhile. The number was also kept by hand, and format 8 changed three times without a new one.
Installing a new program over a running system was a trap: `restart` took a worker down for good,
and `status` called every node down.

The encoding is `postcard`, which is positional. Much of it is nested where the outer layer cannot
see: catalog entries in the council's commands, a slice's entries in the log, and entries and
snapshots in a third worker's record, from which they are sent to other workers long afterwards.

## The options

These were compared on paper. Only the last was built.

| option | why not, or why |
| --- | --- |
| A clean stop that checkpoints, so that old logs need no reader | `c70c74a5` has none, and a missed-change record is a log. |
| Rewrite every file at the first start | The council would have to decode the catalog's entries, which belong to a layer above it. Their sizes are charged to quotas, and a sequence's counter is matched with its entry byte for byte, so rewriting those would have made sequences start again. It needs room on a full disk, a recovery of its own, and it still leaves the segments. |
| A frozen copy of each format's types | A field added to `TableShape` needs copies of every type that holds one, in three crates. |
| A tagged encoding | Every commit pays for the tags, and format 8 would need the frozen copies anyway. |
| **Bytes keep their format, and the decoder is told it** | Nothing is rewritten. A new field costs one attribute and a function of three lines. |

## The design

- A sealed file begins with its format, as it always did. A log file has it in its name, since the
  summary that has it too may be trimmed away. A segment's is in its `FileId`. Nested bytes are an
  `Encoded`, which is a format and bytes. In format 8 these were bare, and they take the format of
  whatever they are read from.
- Serde gives a decoder no context. Wrapping the deserializer would put a layer under every field of
  every message, so the format is in a thread-local for the length of one call instead.
- The only write is the directory's mark: the new one is made durable, and then the old one is
  removed. So the time does not depend on the rows, and a crash has nothing to leave half done.
- A node does not raise its mark while any member of the council, or a neighbour, still runs the
  old release. That matters because the old supervisor launches whatever is installed.
- A supervisor or a restarting node asks the installed program for its formats. If they differ, it
  runs `/proc/self/exe`, so a crash after an early install costs no more than any other crash.
- The build is named by the linker's hash. A commit's name needs a repository. A build script that
  hashed the sources would have made every edit of the program compile its tests again.

It costs one byte for each entry of a log, each catalog entry and each segment's summary. The time
was not measured. The readers of old formats stay for good, since an idle table's bytes are never
rewritten. There is no way back after an upgrade, and no rolling one.

## Catching a change without a conversion

Saved values catch a change only in the variants that somebody thought to save. Instead a test
follows each decoder through every field and variant, as it reads each released format, and compares
that with a saved *outline*. This covers the types of `openraft` too. `serde-reflection` does much
the same, but by its documentation it keys types by their bare names, of which we have several
`Entry`, `Body` and `Record`, and it needs a sample of each type that checks itself. It was not
tried.

The first probe filled the earlier elements of a tuple with zeros, which are no valid bitmap and no
valid `TableShape`. It now searches a few patterns.

An outline cannot see into a string of bytes, or a change of meaning. For those there are saved keys
with their slices, saved bitmaps, and a whole system that `c70c74a5` wrote. The outlines and keys of
format 8 were saved by the first program that could make them, and the system by `c70c74a5` itself.
The simulator holds one program, so it has no part in this.

## Review

An independent review compared the 135 types in the outlines of format 8 with the source of
`c70c74a5`. They differ only where a conversion or an equal encoding covers it. It then had
`c70c74a5` run four fleets of four loopback machines, two with credentials, under transfers, bulk
batches and DDL. A member of the council died early, then a worker, and then all the rest. Each
fleet opened whole, with its history, indexes and grants. So it did again after a kill in the new
release, with an old image of a worker put back, after `restart`, and with an empty machine.

- Two later changes had kept a type and changed what is done with it, [so that `check` failed for a
  moment](bugs/copies-differ-after-upgrade.md). No outline can show that.
- The catalog's outline could no longer be made, since a dated conversion holds a time zone and was
  the first of a pair. It is in a struct now, with the same bytes.
- `status --json` failed while another release was running. It reports that instead.
- The change to `a_killed_worker_is_failed_over_at_once_and_catches_up` was right in kind. Every
  assertion is still made at the same moment and with the same seeds, and the test had relied on a
  record just fitting in 48 KiB. But under the new budget of 1 MiB it would not have noticed a
  record that was abandoned early. The record now needs between 52 and 56 KiB, so it is given 64.
