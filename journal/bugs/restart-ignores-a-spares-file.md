# `restart` passed over a setting that was edited on a spare

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** A setting was put in the file of a machine with no nodes, and `restart` was run
there. It succeeded, and no machine had the setting.

**Cause.** `restart` asked only nodes for their machines' edits.

**Fix.** On a spare it reads the file that `up` was given there too. It cannot see a spare's file
from another machine.

**Test.** `a_restart_on_a_spare_takes_a_setting_that_only_its_file_has`. In the other tests all
machines share one file.

**Cost.** None.
