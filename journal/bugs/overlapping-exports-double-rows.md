# Two exports into one folder both succeeded, and a load of it got every row twice

**How it showed.** A slow `COPY .. TO '/out/'` was overtaken by another to the same folder. Both
reported success.

**Cause.** An export looked for old files once, before its query, and the other's files were still
hidden then.

**Fix.** Before its first move an export creates `_export-lock`, which only one can, and looks
again. The loser gets `58P02` and removes its own files. The lock is taken after the query, so a
gateway that dies during the query leaves the folder usable. One that dies among the moves leaves a
folder that had to be emptied anyway.

**Test.** `of_exports_that_overlap_in_one_folder_only_the_first_to_end_succeeds` and
`only_one_export_may_move_its_files_into_a_folder`. No test had run two exports at once.

**Cost.** Six more requests to a store for each export.
