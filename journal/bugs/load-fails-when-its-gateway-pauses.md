# A load of files failed if its own gateway was paused

**How it showed.** After a pause of more than 4 s, `COPY .. FROM` got `58000` from the very gateway
that was said not to answer.

**Cause.** A bulk writer gives up on a silent gateway, and the gateway took that error as final.

**Fix.** A gateway that can read the error is alive. Loads, restores and the writes of queries treat
it as the loss of that task, which is undone and run again.

**Test.** `a_load_outlives_a_pause_of_its_gateway`.

**Cost.** None.
