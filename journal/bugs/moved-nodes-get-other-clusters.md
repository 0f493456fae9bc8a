# Nodes that were moved without their machines' files got other clusters

**How it showed.** All of a node's durable state is promised to be in `DIR/NAME`. The nodes'
directories of a fleet that `c70c74a5` had made were kept, and the rest of each `DIR` was not. The
council started, and every worker was refused as another system's. A new fleet did the same when
only `clusters.json` was missing.

**Cause.** The layout was only in `DIR/clusters.json`. With no topology beside the directories the
fleet counted as new, and with one it counted as format 8. Either way it got a layout that was not
its own. A council that has no snapshot yet cannot notice, and replayed its log under that one.

**Fix.** Each worker and member keeps a copy in its own directory, and one of format 8 is known by
its mark. A machine whose file is missing or damaged takes the layout from those. A node refuses to
open a directory whose layout is not the machine's.

**Tests.** `the_nodes_directories_are_all_that_a_system_needs_to_keep_its_layout`,
`directories_of_format_8_keep_their_layout_on_machines_that_have_nothing_else` and
`no_node_opens_its_directory_under_another_layout`.
