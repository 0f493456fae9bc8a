# `AS OF` cast old values, and ignored `USING`

**How it showed.** After `ALTER .. TYPE numeric(8, 2) USING amount / 100.0`, an earlier time showed
250.00 for 2.50. Several changes in a row lost their rounding, and a change to `timestamptz` took
the reader's zone.

**Cause.** Old rows were cast straight to today's type. Nothing recorded the steps between.

**Fix.** Each change of type [is kept with its date](../time-in-timestamps.md), and old rows go
through those since their time. A column whose `USING` cannot be repeated gets `0A000`.

**Test.** `as_of_columns.rs`. The earlier tests expected the cast, as the manual did.
