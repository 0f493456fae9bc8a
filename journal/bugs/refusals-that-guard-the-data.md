# Two refusals that guard the data

**Found by** reviews of the operator's tools, by models. Both are open, and each has a case in
`tests/open_bugs`. No fix was built, for these reasons.

| how it shows | cause | what a fix needs |
| --- | --- | --- |
| A system that `vouch` has founded with at most half of its workers opens no gateway. | An empty gateway [waits for most workers](council-founded-again-is-heeded.md), since only they can show that the council is not a second one. | The council would have to trust `vouch` alone. But that is also run when its disks are lost, and a mistake would then serve an empty catalog. Starting or replacing more workers ends the wait. |
| Two peers are lost during a rebuild, and the rows of the former directory are refused. | Each of the worker's directories has the last copy of some slices, and a worker runs in one. | A supervisor that serves a former directory's slices to a catch-up. Both directories are kept. |
