# One bad sector on the only current copy kept the other copy from catching up

**How it showed.** In a simulated scenario, a returning worker needed a file that only its peer had,
and one sector of that file gave `EIO`. The worker never became current, so all the slice's other
tables stayed on one copy.

**Cause.** Catch-up took any error in reading for one that may pass, and tried again for ever.

**Fix.** If some of a file can be read, the rest counts as damage. Once no third worker has the file
intact, the returning copy takes it with zeros for the blocks that failed three times. Checksums
refuse those pieces, and repair goes on trying. A file of which nothing can be read is still waited
for, because that may be a whole disk which comes back.

**Test.** `a_bad_sector_in_the_only_copy_of_a_file_stops_no_catch_up`, and
`a_file_of_which_nothing_can_be_read_is_not_given_up` for the other side.

**Cost.** A request for part of a file has a new field.
