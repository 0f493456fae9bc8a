# A reordered topology served a new, empty database

**How it showed.** The machines of a stopped system were listed in another order. Every `up`
succeeded, the tables were gone, and writes were taken. `replace` also took a file that replaced two
healthy machines of one cluster, and so cut off both copies of their rows.

**Cause.** The order numbers the nodes, and `up` compared only counts. Each node made a directory
under its new name, beside the old one. The tests reordered a file only for `replace`.

**Fix.** `up` refuses a host in another place, a directory of another machine, a council that has
mostly moved, and new hosts or directories for machines that hold both copies of a slice or the
council's majority. A node also refuses to start empty beside another node's directory, which covers
an edit of the machine's own copy of the file. `replace` asks every node, and refuses a running
machine unless the rest can serve without it.

**Test.** `an_edit_that_would_part_nodes_from_their_data_is_refused`.

**Cost.** `replace` waits up to 1.5 s for the dead machine's nodes.

**What remains.** If every machine is given an empty directory, that is a new system.
