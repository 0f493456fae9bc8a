# A running query drew numbers twice after `setval` had returned

**Who found it.** The documents admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** While its gateway heard nothing from the council, a query went on with its old
lease, and later drew the same numbers from the new one.

**Cause.** Only writes checked their draws.

**Fix.** A query or a definition that has drawn several numbers ends by taking a timestamp, and gets
`40001` if `setval` has gone back behind one. A single number needs no check, since it is as good as
drawn when its request arrived.

**Test.** `a_statement_fails_if_its_sequence_is_set_back_while_it_draws`.

**Cost.** One round trip for such a statement. The check was later [made for each
batch](draws-escape-their-check.md).
