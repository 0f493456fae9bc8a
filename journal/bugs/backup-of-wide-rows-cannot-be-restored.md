# A backup of wide rows succeeded, and could not be restored

**How it showed.** With 5,500 rows of 200 KiB in one slice, `restore` took a worker to 3.4 GB and
then said that the slice had no current copy, with every worker up.

**Cause.** A restore decoded 8,192 rows at a time whatever their size, and a bulk writer never cut a
batch, so one request passed the 1 GiB that a frame holds. The network called that a garbled
message, which the router retried as an outage.

**Fix.** A bulk writer cuts every batch into pieces of 4 MiB, whatever its source. A restore sizes
its batches by the decoded size of each page, which the offset index of older backups has too. A
query's exchange cuts batches at 64 MiB. A request or reply that still fits no frame has an error of
its own, which the router does not retry: the statement gets `54000`.

**Test.** `wide_rows_are_scanned_saved_and_restored_a_few_at_a_time`,
`one_large_batch_is_sent_in_messages_that_fit_the_writers_memory` and
`a_message_that_fits_no_frame_has_an_error_of_its_own`.

**Cost.** A restore reads each file's footer twice. Frames have one more status. Speed was not
measured.
