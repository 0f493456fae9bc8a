# One command began two chains

**Found by** an independent review of backups, by a model.

**How it showed.** The gateway of a `--new-chain` died after it had written the manifest. The
command began another chain through the next gateway, and `--prune --keep 2` then removed last
week's.

**Cause.** Nothing in a manifest said which command had made it. The tests killed gateways only in
the middle of a backup.

**Fix.** Each command has a random id, which its manifests hold. If a later attempt finds that its
command began the last chain, it adds to that.

**Test.** `one_command_begins_one_chain_and_an_empty_manifest_is_damage`.

**Cost.** Such a chain has one more small backup.
