# A `"char"` beyond ASCII sorted as a backslash

**How it showed.** `'é'::"char" > 'z'::"char"` was false. A blank `character(1)` became an empty
`"char"`. In the binary format, one beyond ASCII took four bytes and an empty one took none.

**Cause.** It is held as the text that PostgreSQL writes for it, such as `\303`, and was compared
and sent as that text. A `character(n)` lost its padding on the way to any other string.

**Fix.** Whatever orders these values, alone or in arrays, orders the characters whose codes are
their bytes. `min`, `max` and `string_agg` still order the texts, as in PostgreSQL, where they take
only a text. The cast keeps the padding, and the binary format has one byte.

**Test.** `tests/sql/name_and_char.slt`, and `a_char_is_one_byte_in_the_binary_format`.

**Cost.** `<` and `>` on such a column no longer skip segments. Nothing stored has changed.
