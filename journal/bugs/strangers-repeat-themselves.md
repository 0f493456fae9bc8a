# A stranger could shut out logins, fill a log, or hold memory in handshakes

**How it showed.** Beside connections that asked for Kerberos encryption over and over, no login got
an answer in 10 s. Junk at the nodes' ports wrote 3 MB of log a second, to the disk that has the
data. Unfinished TLS handshakes there held 55 KB each, and a node admits up to 16,384.

**Cause.** A gateway declined encryption as often as it was asked. Each bad connection got a line.
The library buffers a handshake's message up to 64 KiB.

**Fix.** Each kind of encryption is declined once, as in PostgreSQL. A port logs at most 50 such
connections in 10 s. A handshake at a node's port is ended after 12 KiB.

**Not done.** Every wrong password is still logged, though each costs its sender a handshake.

**Test.** `each_kind_of_encryption_is_declined_only_once` and
`strangers_get_few_lines_of_a_log_and_little_memory`.

**Cost.** In a flood, a real refusal may go unlogged. A node's chain of certificates must be under
about 10 KiB.
