# A comment that touched an operator was read as SQL

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** `j ->>-- 1 +`, with `2` on the next line, gave element 3. After other operators
such a comment gave an error.

**Cause.** `sqlparser` does not end an operator at `--` or `/*`.

**Fix.** Such a comment is replaced by spaces before the text is cut into tokens, so every token
keeps its place. The scan shares its parts with the quick lexer.

**Test.** `tests/sql/touching_comments.slt`.

**Cost.** One more pass over each text that is parsed. Not measured.

**Rejected.** The dialect can say that `-` and `/` continue no operator. But the tokenizer's own
rules still take them in `||/*` and `#--`.
