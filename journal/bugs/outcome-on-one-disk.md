# A commit that was acknowledged from two disks was lost with one

**How it showed.** In a system of two workers, one was killed just after a commit, which got no
`WARNING`. The other's disk was then lost. After `salvage` the commit was gone, although its rows
were on the disk that was left, and even if nothing had been written since. A larger system lost it
in the same way if both the survivor and the third worker were destroyed.

**Cause.** The survivor logged the outcome alone, the gateway reported the commit as settled, and
the council forgot it. The evicted copy had the prepared rows, which look the same for a transaction
that was aborted, and so it undid them.

**Fix.** A commit is not reported as settled until its outcome is on both copies of every slice that
had two when it was decided. Until then it stays on the council's list of unsettled commits, so
reads see it from the first moment after a salvage, and the copy learns its outcome as for any
orphan. The list is replicated, so the council's own failures change nothing.

- The gateway judges by its map. A slice therefore answers a settlement only in the epoch of the
  request. Otherwise it could commit the entry after an eviction that the gateway had not heard of.
- A commit that is proposed while the copy is away does not wait. That bounds the list: only the
  commits that were under way at the eviction stay on it, however long the absence.
- That excuse lapses if the copy comes back or takes over before the commit is settled, or if the
  gateway has missed an epoch of the slice, in which it may have.
- A gateway that adopts the commits of a dead one asks the council where their writes are. A commit
  does not wait for a slice with one copy if it wrote nothing there, or wrote in the slice's present
  epoch and so was decided while the copy was away. All the others wait.

**A first fix that fell short.** At first an adopter made both kinds wait. Each death of a gateway
then added to the list, so only the oldest 4,096 were kept, and a salvage could lose the rest. Just
lifting that limit would have let a gateway that keeps crashing lengthen every read without bound.

**A second gap.** The excuse used to last for good. While a gateway could not reach the workers, the
copy came back, got the rows of such a commit by catching up, and was evicted again. The survivor
then logged the outcome alone, and a salvage gave up a commit from before its copy stopped. Letting
the excuse lapse after any two epochs was simpler, but kept commits listed needlessly whenever the
third worker changed twice.

Real processes showed that gap too. Sixteen clients wrote to two workers, and their gateway was
paused while one worker came back and was killed again. The salvage lost 3 and 9 acknowledged
commits in two runs before the fix, and none in four runs after it.

**Two more gaps.** An independent review found these by reading, and each lost a commit in a
transcript.

1. The gateway judged by the map that it had when it heard of the decision. If it was paused, others
   could read the commit, and a copy could be evicted, before it heard. It then excused a commit
   that had been decided with two copies. It now judges by the map from before its proposal. The
   test is `a_salvage_keeps_a_commit_whose_gateway_heard_of_it_after_the_eviction`.
2. A survivor stopped just after a commit, and the evicted copy took over. The slice never had a
   standby, so the excuse held, and a salvage of the former survivor lost that commit. An excuse now
   lapses with any change of the acting worker. The test is
   `a_salvage_keeps_a_commit_from_just_before_a_survivor_was_taken_over_from`.

Random transcripts then killed, paused and cut off gateways, and stopped copies, third workers and
members of the council, around commits. Each ended with the loss of every disk but one copy's. Of
600, 26 lost a commit before these two fixes. Of 4,400 with them, none lost one or left one listed,
but one [kept half of one](salvage-keeps-half-a-commit.md). With that fixed too, 7,500 more passed.

**A commit that was shown and then undone.** A commit was done on one slice, whose copy was away,
and stayed listed for another. A salvage of that copy showed it, from the list. If the other slice
was done before the copy had asked for the outcome, the council forgot it and the copy undid it. The
last report named only the other slice's position, so the council saw no loss. It now names them
all, and if it is refused every participant is told again. The test is
`a_commit_that_a_salvaged_copy_has_shown_is_not_undone_later`. A gateway keeps one position for each
slice that is done, for as long as such a commit waits.

**A second review** showed that bug, and found no other in these transcripts:

- 150 had three commits in doubt each, one from before the eviction. That one was kept, and the
  others left the list.
- 150 cut the power twice during salvages, and 150 salvaged both copies in turn, with the gateway
  running, paused or restarted. None kept half of a commit, or changed its answer later.
- 12 kept a worker down under load, through a dozen failures of gateways, members of the council or
  other workers. One commit stayed listed in each, and every row could still be written.

**A third review** tried the report that names all positions, on a commit that was done on one slice
and waited for another. 200 transcripts salvaged the first slice, with paused or restarted gateways
and cuts of power. 150 gave it an old disk and up to twelve restarts of workers. None left the
commit listed or changed an answer. A salvage gave it up only where it could be settled beforehand,
which is right, since it was made after that copy had stopped.

**Tests.** The transcripts in `evicted_copies.rs`, and on real processes
`in_a_system_of_two_a_salvage_keeps_a_commit_from_just_before_its_copy_stopped`. The scenario
`two-workers` of the check of the promises again excuses no commit from before the copy stopped.

**Cost.** While a worker is away, reads carry the commits that were under way when it stopped, which
are about as many as they carry anyway. A settlement that meets a change of roles is sent twice.
An adoption while a worker is away takes one more question to the council, which is a new kind of
message. No file changes its format. If a slice changes its third worker between a commit's writes
and its adoption, that commit waits needlessly. So a gateway that dies at such a change still adds
the commits that it had under way, until the worker is back. The commits that are under way at a
takeover stay listed until then too.

**Limits.** A disk that is put back to an old image [still loses](cache-keeps-salvaged-rows.md) the
commits that were unsettled when the image was taken.

**Relatives.** An adopter can now keep a commit listed of which the evicted copy has only the first
statements. That made [another bug](salvage-keeps-half-a-commit.md) likelier, which is fixed too.
The test of a deposed primary that takes a forgotten commit for an abort had to change, since its
commit was no longer forgotten. Its gateway now hears of the decision only after the eviction, and
has the first of those two gaps planted in it. The worker's planted bug is caught as before.
The second review found that test as strict as it was. Its steps and expected values are the same,
the planted gap is the gateway's former code, and the worker's bug shows in all eight seeds.

**Not done.** The council could keep these outcomes apart from the list, which would spare the
reads. That changes its stored state, and a salvaged copy would have to log them before it served.
