# Work on numerics of many digits went on after its statement had ended

**How it showed.** `SELECT max(1e130000 % i)` got its timeout, but the workers kept two cores busy
for all of the ten seconds that they were watched. Those of `c70c74a5` fell idle at once.

**Cause.** Since [numerics are computed in 128 bits](../short-numerics.md), a batch whose arguments
all have few bytes has no checkpoint at each row. But the bytes leave out the zeros at either end,
so nine of them can stand for 130,000 digits.

**Fix.** Each numeric that a function reads or gives is a checkpoint, unless it fits in 128 bits.
That also covers `round(i, 16000)`, whose arguments are integers.

**Test.** `work_on_numerics_of_few_bytes_and_many_digits_stops`.
