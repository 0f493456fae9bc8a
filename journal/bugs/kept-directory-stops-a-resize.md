# A former directory that was kept stopped a resize

**Found by** an independent review of resizing, by a model. The first was only a lead.

| how it showed | cause | fix |
| --- | --- | --- |
| A worker could not move back to the machine that kept its directory. `resize` gave up after 90 s. | A supervisor copied no files into a directory that it might be about to delete. But one that is kept for a lost file never goes, and one that waits for a second copy may be waiting for this very move. | Copying waits only until the directory has been examined. |
| A machine could not leave while a file of its former worker was damaged in both copies. | Every reason to keep a directory also kept its machine. | If the only reason is a file that is intact nowhere, the system can take nothing more from it. The machine leaves with a warning, and the directory stays on its disk, as files that were set aside do. |

**Tests.** The two in `former_directories.rs` in which a worker moves back, and
`a_machine_leaves_with_a_warning_if_it_keeps_a_directory_only_for_a_lost_file`. The earlier tests
ended once the directory was kept.

**Cost.** Files that have been copied into a directory which then may go are copied again.
