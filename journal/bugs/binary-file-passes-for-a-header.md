# A UTF-16, gzip or zip file was loaded as no rows, and a byte-order mark was stored

**How it showed.** `\copy .. HEADER` of 5,000 rows in UTF-16 gave `COPY 0`. Without a header, a
client's byte-order mark became part of the first value.

**Cause.** psql drops each line from its first zero byte, so only a scrap arrived, and the header
was not checked for UTF-8. The mark was dropped by the reader of files, which a client's data does
not pass.

**Fix.** The splitter, which both pass, examines the first bytes. It drops a mark, decodes a
server's file in UTF-16, and names the kind of any other file that it knows not to be text. A header
must be valid text, and one that has too few fields must at least have a line end. An export quotes
or escapes a value that begins with a mark.

**Test.** `what_is_not_text_is_not_taken_for_a_header` and
`marks_line_ends_and_empty_lines_make_no_difference`. The earlier tests had only clean files, and
sent none of those through psql with a header.

**Cost.** A few comparisons for each file.
