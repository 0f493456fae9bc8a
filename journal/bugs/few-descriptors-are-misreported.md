# A lack of file descriptors was reported as a crash

**Found by** an independent review of the handling of descriptors, by a model, as two leads.

| how it showed | cause | fix |
| --- | --- | --- |
| A worker that could open 16 to 23 files panicked as it started. | Its threads could not all be made. | A node refuses to start with a limit below 64, and says so. |
| A restore on workers that had no descriptors left said that they kept dying. | They did not answer, and silent workers count against a file, since they cannot say whether it killed them. | If no crash is known, the error says that they have stopped answering, and names both causes. |

With one such worker in each cluster, the restore succeeded before too.

**Tests.** The last two in `tests/system/sick_nodes.rs`.

**Cost.** None was measured.
