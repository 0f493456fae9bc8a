# A form feed after a statement took all of the machine's memory

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** `SELECT 1;` and a form feed, from any user, made a gateway of 1 GiB grow to 40
GiB. It answered no login meanwhile.

**Cause.** The quick lexer trimmed a form feed from the end of a statement, but did not pass over
one between statements. So it found an empty statement for ever. Its loop had no checkpoint, and
neither a cancel nor the limit on memory reached it.

**Fix.** Both places use one definition of white space. The loop asserts that each step takes some
text, and has a checkpoint for each statement. Other control characters are left to the parser.
Reading the other passes over a client's text gave two relatives. The rewrite of a frame's `EXCLUDE`
had no checkpoint and was quadratic in the depth of nested windows, and now stops at the limit on
depth. A `search_path` was split whole before its length was tested.

**Test.** `any_character_may_stand_anywhere` puts each of 256 characters at each place of a script,
for the lexer and the parser. `every_short_text_is_split_as_the_parser_splits_it` now has the form
feed in its alphabet, which it lacked.

**Cost.** One checkpoint for each statement. Not measured.
