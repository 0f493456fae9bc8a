# A link out of `file_locations` told whether its target existed

**How it showed.** `no_link_leads_out` failed on a tmpfs, which lists a folder in another order than
ext4. A link to a missing file gave `58P01`, and one to a file that exists gave `42501`.

**Cause.** Only the folders above a missing path were tested for links, and not its last component.

**Fix.** A link that cannot be followed is refused like one that leads out.

**Test.** `no_link_leads_out` now opens such a link by its name.

**Cost.** A broken link within the prefix also gives `42501`.
