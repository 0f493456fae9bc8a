# An empty manifest in a store was not seen

**Found by** an independent review of backups, by a model.

**How it showed.** The last manifest had no bytes. `--verify` passed, and a restore silently gave
the backup before it.

**Cause.** A store's listing leaves out empty objects, which may stand for folders. The tests of
damage used a file system.

**Fix.** The numbers next to those that are listed are asked for by name.

**Test.** `one_command_begins_one_chain_and_an_empty_manifest_is_damage`.

**Cost.** Up to three more requests for each listing of a whole series.
