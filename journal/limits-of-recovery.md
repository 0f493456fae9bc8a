# What no recovery can give back

Five known ways to lose a commit, or to be refused one's rows, were examined again for a fix. Each
needs more than one failed disk. This page is reasoning. What came of it in code is that [the scrub
reads the device](bugs/scrub-reads-the-page-cache.md), and that [a rewritten table outlives a
salvage](bugs/salvage-empties-a-rewritten-table.md).

## A copy and the council go back together

Take two runs. In one, the system stops at some moment. In the other it commits more, and then a
copy and a majority of the council are put back to that moment, while every node that has seen more
stays away. The nodes that run have the same bytes in both, and hear the same messages. They must
serve in the first run, since the others are only a tolerated failure. So they serve in the second.

Only a witness that did not go back can tell, and [each node is
one](bugs/council-that-has-gone-back.md) as soon as it returns.
Nodes save their marks up to 250 ms after a commit. Syncing the gateway's
mark before each acknowledgement would close that window, at a further sync in every commit, and
would have a gateway's disk hold up commits. It would restore no commit, and only turn the loss into
a refusal, and only if the council's disks went back by less than 250 ms. That was not built.

## An old disk has a commit's rows, and not its outcome

Take a disk's image between a prepare and its settlement. In one run the transaction commits, and in
the other it aborts. The image is the same, and so is the council once it has forgotten the outcome.
To keep the rows is wrong in one run, and to drop them in the other.

So the council would have to remember. An image may be of any age, so no bounded memory will do. A
memory of some hours would save the commits of about 30 ms, ahead of the hours that are lost anyway.
To a client the two losses are alike: the image is as if it were 30 ms older. Acknowledging only
after the settlement would end even that, at a second round of syncs in every commit. Neither was
built. `salvage` announces the loss.

## A salvage leaves half of a transaction

A transaction wrote to slices A and B, and no disk has its writes to A any longer. They cannot be
completed, since the bytes do not exist. So to show no half is to undo its writes to B, and those of
every later transaction that read them. Reads are not recorded, so that means all later commits, on
every slice. Those were acknowledged, and their disks are whole.

A salvage must therefore break one promise, or never serve. By default it breaks the one that
destroys nothing, after the operator has agreed, and names the tables. An operator who prefers the
other [rewinds](rewind.md).

## Damage that nobody has read yet

A device reports no silent damage, so it is found no sooner than it is read. Some window remains at
any pace, and a second failure within it leaves no intact copy of two. At a constant 4 MiB/s it was
three days for each terabyte, and 25 hours for a worker of 375 GB. `check` closes it at the speed of
the disks, whenever an operator can spare that.

A pass is now paced by a deadline of six hours, which is 18 MB/s for that worker. Each file gets its
share of the time that is left, so slow reads are made up for. A higher constant was rejected, since
small workers would read all their files every few minutes and large ones would still be late. The
cost to queries on a worker of that size was not measured. Parity in each segment would let a lone
copy mend a bad sector. It takes a new format of files, and was not built.

## Two workers, and one is down

A commit can be acknowledged from two disks only if two are up. So a system of two workers must
either refuse every write while one is down, or commit to one disk. The first breaks the promise
that one worker down goes unnoticed, every time. The second loses a commit only if that disk fails
too before its peer has caught up. It does the second, and warns the client. A third worker ends the
choice.

## A last copy that lacks only an open transaction's writes

This one could be fixed, and loses nothing. A transaction [has its positions
recorded](recorded-positions.md) before it reads its own writes, so that no copy without them can
answer it. The council keeps one position for each slice, and cannot tell those from a commit's.

With two positions it could admit the copy. But every read would then have to name the writes that
it relies on, or the copy would show that transaction a table without them. That trades a refusal,
with both workers down and one on an old disk, for the risk of a wrong answer on the path of every
read. It was not built. The peer's return ends the refusal, and so does a salvage, which then loses
no commit.
