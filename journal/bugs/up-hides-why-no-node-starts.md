# `up` did not say why no node could start

**How it showed.** `up --detach --no-restart` on the directories of an older format said only that
the supervisor had stopped, and that a node had ended with status 1. Without `--no-restart` it named
both formats.

**Cause.** A supervisor that restarts nothing ends with its last node. `up` looked at the supervisor
first, and so gave its last words, and not those of a node.

**Fix.** If the supervisor has ended and a node has failed, the error has that node's last words.

**Test.** `up_gives_the_cause_if_no_node_can_start_and_none_is_restarted`.

**Cost.** None.
