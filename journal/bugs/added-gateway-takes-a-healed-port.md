# A gateway that was added got the port of a healed worker

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** The gateway stopped at every attempt, with "Address already in use".

**Cause.** A moved node has the first port after its machine's own, and the edit gave that to a
home.

**Fix.** `up` refuses the edit, and says to add the gateway with `resize`, which chooses a free
port.

**Tests.** `a_machine_that_was_healed_away_causes_no_warning_and_its_successor_keeps_its_port`. No
test had edited the file after healing.

**Cost.** That edit needs another command.
