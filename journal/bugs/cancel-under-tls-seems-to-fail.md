# Under TLS, libpq took every cancel for a failure

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** psycopg's `cancel_safe()` raised "unexpected eof while reading", although the
statement was cancelled.

**Cause.** Since release 17, libpq sends the request under TLS and waits for a clean end. The
gateway only dropped the socket.

**Fix.** It ends the stream first.

**Test.** `a_request_to_cancel_is_ended_as_tls_demands`. Our other clients read nothing after the
request.

**Cost.** None.
