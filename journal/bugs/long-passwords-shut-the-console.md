# A stranger's long passwords shut the administrator out of the console

**How it showed.** Beside 200 connections that each sent a password of 7,800 characters, `/metrics`
gave no answer in 10 s.

**Cause.** Normalizing a password takes time quadratic in its length, and only two are checked at
once. The limit of 1,024 bytes held only where a password is set.

**Fix.** The console refuses a longer password before it waits for its turn.

**Test.** `a_password_that_is_too_long_takes_no_turn_at_hashing` in the gateway's `access.rs`.

**Cost.** None.
