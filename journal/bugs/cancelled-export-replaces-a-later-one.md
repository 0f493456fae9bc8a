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

**The request that had been sent whole** could still take effect after the cancel. The exporter now
asks for the object's tag just before its last request, and sends that with `If-Match`, or
`If-None-Match` if there is no object. A late request then fails once a later export has replaced
the object. An exporter that is still waiting, and is refused, sends the request again without the
condition. So overlapping exports, and stores that refuse conditions, work as before. A list of six
statuses missed a store that refuses with 405, as a later review by a model pointed out, so any from
400 to 499 now counts, and 501. It costs one more request for each export to one object. The tests
are `the_last_request_of_a_cancelled_export_replaces_no_later_one` and
`a_store_that_takes_no_preconditions_takes_an_export`.

**What is left.** Only the store can stop a request that it has. It does not if it ignores
conditions, if the request was the one sent again without, or if the nodes may not read the tag. A
tag is usually a hash of the contents, so a later export of just the earlier bytes is not protected
either.
