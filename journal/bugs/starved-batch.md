# Dashboards starved every report and batch, and a starved batch stopped the feed

**How it showed.** On a full machine a batch of 0.3 s had not ended after 50 s. It kept its range
lock, so a one-row update waited 49 s while 26,000 dashboards were answered.

**Cause.** Long queries ran in the kernel's idle class, whose weight is 3 against the short queries'
215. Bulk writes, flushes and catch-up were not much better off, at a niceness of 15 to 17.

**Fix.** Every thread that is lowered at all has a niceness of 7. Short queries still preempt long
ones when they wake. There are now [three levels](../resources.md#threads), and a batch keeps 7.

**Test.** `every_thread_has_its_share_without_privileges` reads each thread's class from
the kernel. No earlier test had a full machine.

**Cost.** The idle class had more than halved the dashboards' p99, and [that gain is given
up](costs.md).
