# A file that could not be opened just then was taken for damaged

**Found by** an independent review of the third copy, by a model, by reading.

**How it showed.** A third worker downloaded an intact replacement for a damaged file, and lacked a
descriptor to check it. It concluded that the file was intact nowhere, kept the damaged one, and let
commits rely on it.

**Cause.** The check of a file gave only yes or no. A search for the same mistake found more.
Catch-up gave up a file whose download it could not read back, although the third worker had it
intact. It also overwrote its own copy of a lost file if it could not open that. A primary called
its file damaged if only the first of two reads had failed, and `understudy check` reported damage.

**Fix.** The check now fails if the disk does, so each caller must decide. A download that cannot be
read back says nothing of its source, and is tried again. A copy's own file is still repaired if the
disk cannot read it, but not for a lack of descriptors or memory.

**Tests.** `a_third_worker_keeps_no_damaged_file_because_it_cannot_open_the_replacement_just_then`
and `the_only_intact_file_is_not_given_up_because_its_download_cannot_be_opened_just_then`. The
simulated disk could refuse only files that existed already, and so never a download.

**Cost.** Catch-up waits for as long as it cannot open its own copy of a file that is intact nowhere
else.
