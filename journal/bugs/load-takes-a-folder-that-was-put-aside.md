# A load took a folder that was put aside

**Found by** an independent review of loads, by a model.

**How it showed.** `COPY .. FROM 'in/*'` loaded both `may.csv` and the folder `may.csv.old`, with no
notice. `1edc6bb1` loaded only the file, so this was a regression of [an earlier
fix](load-takes-the-wrong-files.md).

**Cause.** A pattern takes a folder that is named like a file, since Spark names its outputs so. Any
of the name's extensions counted.

**Fix.** Only the last counts, but for `.gz` and `.zst`. Such a pattern is now refused and names the
folder, as it does `done/`.

**Test.** `a_folder_that_was_put_aside_is_not_taken_for_data`, in `crates/files`.

**Cost.** A folder such as `may.csv.1` needs a pattern that ends in a slash.
