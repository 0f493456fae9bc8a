# Hundreds of large inserts at once were refused, and some lost their sessions

**How it showed.** Of 600 inserts of 2 MB at once, on a gateway of 256 MiB, 43 succeeded. Most got
`53200` or `54000`, six sessions were ended, and one commit's outcome was unknown.

**Causes, and their fixes.**

- All the messages were read at once, so each statement got a part of what it needed. A message of
  64 KiB or more now waits for its turn in the socket, in a queue that is fair between users. A
  session that holds locks does not wait.
- A session that was over its share while it waited was ended, even if it waited for its own commit.
  A client that was still sending saw only a lost connection. A session that is not idle now has 10
  s to finish.
- An idle session kept the whole text of its last statement, to show 4 KiB of it.
- A session was counted while its last message was still in memory, and the count stayed until its
  next statement. A large count is now taken again after 50 ms.
- While a `Parse` ran, the gateway read 256 KiB of the `Bind` behind it. It now does that only for a
  statement that lasts.

**Test.** `hundreds_of_large_inserts_at_once_take_turns`. Earlier tests accepted any refusal.

**Cost.** A large message may wait for up to 60 s, which `statement_timeout` does not count.
Transactions that already hold locks can still crowd each other out. A client that sends ahead and
then hangs up is noticed 250 ms later.

**A later fix.** The wait for a turn now ends at `statement_timeout`, with `57014`, and the message
is thrown away. The statement's own time still starts afterwards. The test is
`a_large_message_waits_for_its_turn_no_longer_than_its_statement_may_take`.
