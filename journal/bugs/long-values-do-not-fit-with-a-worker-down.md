# A scan that made long values got `53200` with one worker down

**Found by** an independent check of the record of requests under faults, by a model.

**How it showed.** `SELECT max(length(repeat(s, 400)))` was answered by four workers of 512 MiB, and
refused by three.

**Cause.** A survivor reads more slices at once. A query was tried frugally only if it could spill,
or had itself lost a worker, and not if the worker had been evicted before.

**Fix.** Every query that reads a table may be tried frugally. Such an attempt has one thread for
each scan and one writing task on each worker, and computes from 1,024 stored rows at a time.

**Test.** `a_scan_that_makes_long_values_fits_with_a_worker_down`. The earlier test with a worker
down had a window.

**Cost.** A scan that can never fit takes one more attempt to be refused.
