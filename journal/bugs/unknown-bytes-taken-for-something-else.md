# Bytes that could not be decoded were taken for something else

**How it showed.** From reading. A program that met a record of another format could lose commits in
silence, on both copies alike.

**Cause.** Five decoders had a fallback. An unknown record was the end of its batch, an unknown
entry named no files, an unknown checkpoint was damage and was replaced, an unknown answer was no
answer, and an unknown field of a table was its default. The council's log did likewise.

**Fix.** Only a wrong checksum is damage. Anything else is an error, and a node that meets one as it
starts stops and clears nothing away. Stored bytes must also be used up to the last.

**Tests.** `an_unknown_record_is_not_taken_for_the_end_of_its_batch`,
`a_checkpoint_that_is_intact_and_unreadable_stops_its_worker_and_is_kept`,
`an_answer_that_cannot_be_read_is_an_error_and_not_a_reason_to_ask_again` and
`a_later_format_and_bytes_that_are_left_over_are_refused`. The earlier tests damaged bytes, and so
never got past a checksum.
