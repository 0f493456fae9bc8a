# The history of queries waited 5 s for a silent gateway

**Found by** an independent review of the record of requests under faults, by a model.

**How it showed.** With another gateway paused, `understudy.query_history` took 5 s, where 1.5 s is
promised.

**Cause.** A long history may take a while to send, so it had the longer limit. So had a session's
plan, and a signal to it.

**Fix.** Those keep the longer limit only if the gateway answers an empty request within 1.5 s.

**Test.** `the_history_of_queries_waits_no_longer_for_a_silent_gateway_than_other_tables_do`. No
test had timed it.

**Cost.** One more small call to each gateway.
