# Stray quotes joined the elements of an array

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** `{12" pizza,14" pizza}` became one element without its quotes. And an element
with a vertical tab at its end was written bare, so PostgreSQL dropped the tab.

**Cause.** A quote could open anywhere in an element. White space was Rust's, which lacks the
vertical tab.

**Fix.** Quotes must enclose a whole element, or the text gets `22P02`. White space is PostgreSQL's.

**Test.** `tests/sql/array_texts.slt`.

**Cost.** None that is known.
