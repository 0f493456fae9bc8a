# The parts of a transaction

**Problem.** `Transaction` had 41 fields, and each of the coordinator's 18 files could change any of
them. To trust "the snapshot only moves forward" a reader had to search all 18.

**Choice.** Each group of fields is a type, in the file whose essay states its invariants. A field
that an invariant depends on is private to that file. A plain flag stays public. `Transaction` now
has 16 fields.

| part | file | what only it can do |
| --- | --- | --- |
| `Snapshot` | `snapshot.rs` | take, move, pin or share the snapshot |
| `Locks` | `locking.rs` | add a range, escalate, confirm that no lock is lost |
| `Writes` | `writing/` | number statements, open grants, put a flush in doubt |
| `Participants` | `participants.rs` | number requests, note what slices acknowledged, record positions |
| `Definitions` | `definitions.rs` | say who can notice a change to the catalog, and which tables are private |

The catalog's view was a type already, `Catalog`.

**Not chosen.** The steps could have been methods of the parts. But moving a snapshot validates the
reads, confirms the locks, checks the listings and advances the catalog, so it would have taken the
other parts as five arguments. Such steps remain methods of `Transaction`, in their part's file.

**What it removed.** Four copies of "send one request to each of these slices" became `tell_each`.
A proposal no longer takes the positions away, so its two retries need not put them back. The two
ways to take a first snapshot became one, as did the two ways to share a commit's timestamp.

**Cost.** The aim was no more lines, and it was missed: the coordinator went from 4,866 to 5,011,
for three files' headings and imports and for the accessors.
