# Bytes that an encoding lacks were loaded as control characters

**Found by** independent reviews of loads and of clients, by models.

**How it showed.** A file in code page 850 that was loaded as `WIN1252` stored U+0081 for `ü`. Two
characters of `KOI8U` were wrong. A byte that was refused failed the whole load, and no line was
named.

**Cause.** The library has the tables of web browsers, which fill the gaps of the code pages. A
chunk was converted before it was cut into rows.

**Fix.** Each encoding has one table, made from the library's with those differences taken out. In a
load, what cannot be converted becomes a byte that UTF-8 lacks, and so makes one bad row.

**Test.** `every_byte_of_every_encoding` compares all 128 high bytes of 26 encodings with
PostgreSQL. See also `a_byte_or_a_value_that_cannot_be_stored_spoils_only_its_row`.

**Cost.** A stored control character of that range can no longer be written in a `WIN` encoding.
