# After two failures, a streamed result needed its gateway's disk

**Found by** an independent review of the system under stress, by a model.

**How it showed.** A cursor over a plain scan got `58030` when two workers had restarted, at a
gateway that could write no temporary file.

**Cause.** After two failures the gateway holds each task's rows whole. A refusal by its disk turned
off only the deposits, and not that.

**Fix.** The refusal turns off both, and also the spooled exchanges of a query that only reads,
whose lanes the gateway would copy. A deposit that the disk refuses now stays in memory while that
has room.

**What is left.** Rows that cannot be computed again must be kept on some node that the statement
cannot outlive, which is only its gateway. If that has room for them neither on disk nor in memory,
the statement starts again at each failure. Two workers would not do, as `deposit.rs` explains.

**Test.** `a_streamed_result_needs_no_disk_at_its_gateway_to_outlive_two_failures` and
`a_deposit_that_the_disk_refuses_is_kept_in_memory`. No test had both kinds of fault.

**Cost.** None while the disk is sound.
