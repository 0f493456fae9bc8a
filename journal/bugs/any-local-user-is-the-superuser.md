# Any user of the machine was the superuser

**Found by** an independent review of the known issues, by a model.

**How it showed.** Without credentials, any Linux user could log in as `understudy`, use the console
or call the nodes, although the files were closed to that user.

**Cause.** Loopback was taken to mean the operator. Every test ran its clients as the system's user.

**Fix.** Each port [asks the kernel who is calling](../local-users.md), and each node asks who has
answered.

**Test.** `crates/understudy/tests/system/local_users.rs`, as root.

**Cost.** Another user's clients and Prometheus need a role with a password.
