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

**A store need not heed a condition,** and the nodes may not be allowed to read the tag. The root of
the harm was the answer: `57014` says that nothing happened, while the store still had the request.
So that request is now treated as a commit, and so are the moves that publish a folder or a local
file. Under one lock (`LastStep` in the statement's `Interrupt`), either the step begins or an
interruption forbids it. Once it has begun, a cancel or a timeout waits for up to 10 s, and then
gives `40003`. So does a terminated session, and a failure after any attempt that the store did not
clearly refuse. The cancel stays pending, and stops the next statement of the same request. The
tests are `a_cancel_waits_for_the_answer_to_an_exports_last_request` and
`an_export_says_that_it_failed_only_if_the_store_refused_every_attempt`. The earlier test expected
`57014`, and now expects `40003`.

**Rejected.** Waiting for as long as the store is silent would make an export impossible to cancel
for minutes. Holding the cancel from the start of `finish` would include the last part's upload,
which can safely be given up.

**An attempt that went unanswered** could also land after its repeat had succeeded, and replace the
next export. That matters only for a whole `PUT`, since an upload in parts ends once. If the attempt
had a condition, the request is now sent once more with one that is false. A refusal shows that the
store heeds it, and the export succeeds. Otherwise it gets `40003`. A `503` without a store's code
counts as unanswered, since some proxies send it for a connection that broke. To upload everything
in parts would need no such error, but costs every small export two more requests. The test is
`an_export_succeeds_only_if_no_unanswered_attempt_can_replace_a_later_one`.

**What is left.** Only the store can stop a request that it has. After a `40003` it may apply it at
any time, unless it heeds the condition. A condition that it heeds becomes true again if the object
is put back as it was, or is deleted where there was none.
