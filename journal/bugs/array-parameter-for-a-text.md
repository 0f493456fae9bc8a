# An array parameter for a text column got `XX000`

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** `INSERT INTO note VALUES (1, $1)` with a list from psycopg failed, where a
literal stored `{1,2}`.

**Cause.** A shortcut converts a bare parameter as a stored value. It asked whether the column's
type is stored as it is, and not whether the parameter's is.

**Fix.** It asks both. Any other parameter is computed as an expression.

**Test.** `an_array_is_assigned_to_a_text`.

**Cost.** None.
