# Round trips of 1.5 s broke every connection

**Found by** the model that fixed [slow networks](../slow-networks.md), as a limit of that fix.

**How it showed.** With round trips of 1.6 s between real members, writes got `58000` after two
minutes.

**Cause.** A socket was given up once data had gone unacknowledged for 1.5 s. Its successor then had
3 s for three or four round trips, which test that large packets pass. The simulator's sockets have
no such limits.

**Fix.** A socket whose round trips are all slow gets an allowance, for as long as they are. The
kernel measures them. Timing the `connect` was not built, since a lost packet or a busy process
would pass for a slow path, and delay the way round a later partition. The test of large packets
takes one round trip less, and is left out if the round trips explain the timeout.

**Test.** Real processes ran in network namespaces, with a relay that delayed their packets. With
round trips of 1.6 and 2.2 s, three of four runs failed before, and none after.
`a_connection_outlasts_round_trips_of_over_two_seconds` does the same to one connection.
`scripts/test` runs it if it is root. Its first version passed without the fix, because a path that
is slow from the start and loses nothing never sets off the limit.

**Cost.** One more system call for each connection, and one more descriptor while it is slow.

**Limits.** A connection whose path suddenly becomes that slow still breaks once. Round trips of 3 s
count as an outage.
