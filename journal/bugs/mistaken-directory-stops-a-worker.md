# After a resize, a machine with a new disk could not start first

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** It launched the worker that the file numbered for it. Its real worker then failed
at every attempt, saying that the directory held another.

**Cause.** The mistaken node had made its directory, which was taken for another machine's data.

**Fix.** A directory that has only a format's mark and the layout counts as empty.

**Tests.** `after_a_resize_a_machine_with_a_new_disk_may_start_first`. The earlier test started such
a machine last.

**Cost.** The empty directory stays.
