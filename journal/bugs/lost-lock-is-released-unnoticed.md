# A session that released a lost advisory lock committed all the same

**Found by** a model, which checked the manual's promises.

**How it showed.** A job took a lock, its gateway paused, and the lock passed to another session.
The job then wrote, unlocked and committed, although it should have got `55P03`.

**Cause.** A commit checked only the locks that the session still held.

**Fix.** Releasing a lock notes whether its claim was still there, and the commit checks that too.
The test had only a session that kept its lock; `advisory_locks.rs` now has both.
