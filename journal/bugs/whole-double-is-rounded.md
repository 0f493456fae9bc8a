# A load rounded a double to 15 digits

**Found by** an independent review of loads, by a model.

**How it showed.** A Parquet `DOUBLE` of 1234567890123456 became 1234567890123460 in a `numeric`,
and 12345678901234.56 became 12345678901234.60 in a `numeric(20, 2)`. pandas saves integers as
doubles if one of them is null. A list of `FLOAT`s still kept only six digits in a `numeric[]`.

**Cause.** The value was converted as by an assignment, which keeps 15 digits in PostgreSQL. The
[fix for `FLOAT`](parquet-float-loses-cents.md) covered neither doubles nor lists.

**Fix.** Any float that is meant for a `numeric`, also in a list, is written as the shortest decimal
that reads back the same, and is then read as a CSV field would be.

**Test.** `a_double_and_a_list_of_floats_keep_all_their_digits_as_numerics`. No earlier test had a
double of over 15 digits.

**Cost.** A plain `numeric` shows the sum of 0.1 and 0.2 as 0.30000000000000004, which is what the
file holds. Each value is printed and parsed once. Not measured.

**Rejected.** Doing so only for whole numbers would still lose the cents of a large amount.
