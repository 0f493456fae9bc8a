# A time with a zone's abbreviation was an hour off when that changed its meaning

**How it showed.** `'2011-03-27 02:30 MSK'` was read as 23:30 UTC, and PostgreSQL reads it as 22:30.

**Cause.** The abbreviation was treated as a zone of its own, in which a skipped time takes the
offset before.

**Fix.** As in PostgreSQL, the time is first placed in the abbreviation's zone, and the abbreviation
then has the meaning of that moment.

**Test.** `dates_as_text.slt`, which had no time near such a change.

**Cost.** None.
