# The folder of an export whose gateway died loaded without an error, and lacked rows

**How it showed.** The gateway died while it moved the files into place. `COPY .. FROM` the folder
then loaded 299,000 of 400,000 rows.

**Cause.** The files are published by one rename each, and only the living gateway undid that.

**Fix.** A hidden mark lies in the folder from before the first move until after the last. A load by
folder or pattern that finds a file of a marked export gives `55000`. It lists the folder again
after it has looked for the mark, since the export may have ended in between. Cleaning up after a
failed export now waits for the moves that are under way.

**Test.** `half_of_an_export_is_not_loaded` kills the gateway at its second move.
`an_export_that_ends_during_a_listing_is_listed_whole` covers the race.

**Cost.** An export makes two more syncs, and a load of one lists its folder twice. Other programs
do not know the mark, so they should wait for the `COPY` to succeed.

**What failed.** Renaming one finished folder would be atomic, but an object store cannot do it, and
it would replace the owner and mode of the user's folder. It was not built.
