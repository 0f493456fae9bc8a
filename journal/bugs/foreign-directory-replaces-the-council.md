# One member on another system's directory replaced the whole council's state

**How it showed.** A member was started on the directory of an older system of the same shape. Its
term was higher, so it won the election and overwrote the other members. Every table was gone.

**Cause.** Nothing on a disk said which system it belonged to. Recovery took the most advanced log
from anywhere, and the topology's name is the same in a system that is made again.

**Fix.** The first leader logs a random number, which is the system's identity once it is committed.
Each member then records it in its file, and sends it with every message to another member. A
message with another identity has no effect. In recovery a foreign member counts as an empty disk,
so the others can still start from cold. It stops, with its file untouched, when it finds a majority
of another system. A member that has no identity yet takes a log only if that holds the founding of
the system that most others name.

**Test.** `a_member_on_another_systems_directory_stops_and_changes_nothing`,
`a_member_does_not_start_on_another_systems_directory`, and the simulator's foreign directories.

**Cost.** The format is now 6. Each message between members is about 10 bytes longer.
