# Telling the machine's users apart on loopback

## The problem

A system without credentials listens only on loopback, and asked nobody for a password. Its files
are closed to other Linux users, but any of them could log in as the superuser, read the console, or
call a node's port, where every request is believed. Scripts of root and of the system's own user
must keep working with no password.

## The options

| option | why not, or why |
| --- | --- |
| Make a password at the first `up` | Every script and every URL in `status` would have to read it. The nodes would need TLS or a handshake of their own too. |
| Unix sockets, with `SO_PEERCRED` | Clients use `127.0.0.1`, and a browser can use nothing else. |
| Read `/proc/net/tcp` | It walks the kernel's whole table for each connection, and thousands of connections open at once. Kept only for kernels without `sock_diag`. |
| Ask `sock_diag` for the one socket | Chosen. It is one look in a hash table, needs no privilege, and changes no message. |

The request is 72 bytes and three fields of the answer are read, so it is written out here and takes
no library. Each look opens its own netlink socket. A shared one would need a lock, which a thread
of low priority could hold while the heartbeats wait. One is kept as a spare, though. At
first a client that took the gateway's last descriptor left none for the look, and got `28000`.

## Where the kernel's answer misleads

| case | what the kernel says | so |
| --- | --- | --- |
| The caller has closed its socket. | It has no inode, and in `TIME_WAIT` the uid is 0. | Only a socket with an inode has an owner. A caller that sends and closes at once is refused. |
| No socket has the four addresses. | It gives the one that listens at the first two, which may be root's. | A listener is never taken for a caller. |
| The connection was reset, and its addresses are used again. | It gives the new socket. | This end must still be connected after the look, and the other must not be in `SYN_SENT`. |
| The callee has not accepted yet, as when it is paused. | That end has no inode. | The listener is looked up first, and counts if the connection is still queued afterwards. |
| One end is IPv6, with a mapped address. | It is found only under IPv4. | Addresses are made canonical. |
| The other end has a loopback address in another network namespace, as the machines of `tests/promises` do. | There is no such socket. At first no such system could start. | An address that cannot be bound here counts as root's, since only root can route it. |

## The other direction

Another user can listen on a dead node's port, and would be sent rows and asked for votes. So the
calling end looks too, before it sends its greeting. It reports a refusal, which is true: the node
is not there. A look that fails is reported as a broken connection, and so is no proof of a death.

## Who is trusted

Root, the process's own user, and the owner of `DIR/run`. The last lets root run `status` or `start`
on the packaged service's system. The owner of `DIR` would not do, since root may have made a folder
that another user then runs a system in.

## What is left

- A proxy or a tunnel is taken for its own user, and loopback that root has routed between
  namespaces is open to every user in them.
- SQL clients and browsers do not look who has answered. That takes TLS.
- In a user namespace, every unmapped user appears as 65534. Do not run a system as that uid there.
- Another user can still fill the pools of connections that have not logged in, as a stranger can
  [with credentials](before-login.md).
