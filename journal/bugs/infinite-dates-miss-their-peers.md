# Rows with an infinite date were missing from each other's RANGE frames

**How it showed.** With `RANGE BETWEEN '7 days' PRECEDING AND '1 day' PRECEDING`, a row whose date
was `infinity` got an empty frame. PostgreSQL gives it its peers, since infinity less a day is
infinity.

**Cause.** An infinity is measured as a distant finite time, which an offset moves.

**Fix.** An infinite key gets `0A000` if the frame lies wholly before or after its row. Frames that
include the row were right, and are still answered.

**Test.** `tests/sql/extreme_bounds.slt`.

**Cost.** That corner is refused, and not computed.
