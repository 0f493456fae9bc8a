# Wrong passwords could fill the disk that has the data

**Found by** the project's own records, as listed by an independent review of them, by a model.

**How it showed.** Each guess wrote a line, and a guess at another user each time was not slowed. So
a stranger could write to the log as fast as it could shake hands.

**Cause.** These lines were exempt from the limit on bad connections, so that a flood of junk could
not hide a guess.

**Fix.** Each address has an allowance of lines, as each user has for failed statements, and the two
share their code. The next line says how many were left out.

**Test.** `a_guess_at_each_of_many_users_cannot_fill_the_log`.

**Cost.** In a flood, the names that an address has tried are not all logged.

**Later.** Such guesses are now [slowed too](guesses-at-many-users-are-not-slowed.md).
