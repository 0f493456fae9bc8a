# A slow object store failed a load, and a refusal named no cause

**Found by** trying what users of other warehouses have reported.

**How it showed.** A request that needed over 30 s could never succeed, however steadily its bytes
came, and a silent store was waited for five times as long as documented. One passing failure to
delete a key failed an export or a prune. A missing right to delete, a bucket in another region and
a store without conditional writes each got an error that did not say so.

**Cause.** The client library limits the whole time of a request, and retries that too. It also
takes a failure within a successful answer to a bulk deletion as final.

**Fix.** [A request is timed by its silence](../../crates/files/src/store/patience.rs). Such a
deletion is tried again, and the three refusals are named.

**Test.** `store_faults`, and the unit tests of the `files` crate.

**Cost.** A store that sends a byte now and then is waited for until `statement_timeout`.
