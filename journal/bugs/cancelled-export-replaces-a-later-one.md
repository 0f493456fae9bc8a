# A cancelled export later replaced one that had succeeded

**Found by** an independent review of loads and exports, by a model.

**How it showed.** An export to one object met a busy store and was cancelled. When the store
recovered, it completed its upload over the file of a later export. A lost answer to a completed
upload failed an export that had replaced its file.

**Cause.** Nothing looked at the statement between an upload's last parts and its completion, or
after the pause before a repeat.

**Fix.** Every wait for the store tests whether its work is abandoned, before each step of the
request. The uploader is now ours, so it can abort an upload that is stopped while it finishes. If
the store no longer knows an upload that is to be completed, the object is read back and compared.
An export to a folder is marked as abandoned before its client is told, and puts its mark back while
it removes its files.

**Test.** `a_cancelled_export_gives_up_its_upload_and_replaces_no_later_one` and
`an_export_outlasts_the_lost_answer_that_ends_its_upload`. The real server of the other tests cannot
be made to misbehave.

**Cost.** A checksum of what is uploaded, and a timer for each request. Not measured.

**Rejected.** Writing under a hidden name and moving it only moves the same race to the copy, and
limits a file to 5 GB.

**What is left.** A request that had been sent whole before the cancel can still take effect in the
store.
