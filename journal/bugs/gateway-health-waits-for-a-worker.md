# A gateway's health check waited for a silent worker

**How it showed.** With one worker paused, `/health/gateway` took 1.5 s on every gateway. A load
balancer with a limit of 1 s would have dropped them all.

**Cause.** It shared the poll of every node with `/health`, and then ignored the workers' answers.
The tests killed workers, and a dead one refuses a call at once.

**Fix.** It asks only the council, at most once a second, and answers as soon as a majority has.

**Test.** `a_gateways_health_is_told_before_a_silent_node_is_given_up`.

**Cost.** None. A check now makes five calls at most, where it made one to every node.
