# A cancel request that reached another gateway was dropped

**How it showed.** A cancel request comes on a new connection, which a load balancer gives to any
gateway. The statement went on, and its `DELETE` committed.

**Cause.** A gateway looked only among its own sessions. The tests cancelled through the session's
own gateway, or with `pg_cancel_backend`.

**Fix.** The process id names the session's gateway, so the key is sent to that one alone, which
checks the secret. Anybody may send a request. So a gateway has one call at a time to each other,
at most 50 a second, which carries all the keys that have gathered. None is dropped for that: a
request waits as a login does, and the client is told by the connection's end, as in PostgreSQL.

**Test.** `a_cancel_request_works_through_any_gateway_and_only_with_its_secret`.

**Cost.** An idle task on each gateway for each other gateway.
