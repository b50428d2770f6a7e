# W35: a backup outlasted a loss of data, and said "Saved"

**Found by** an independent test of backups.

**How it showed.** A plain backup waited for leaders while three machines of five were gone. Within its minute of patience an operator gave up the data. It then saved 100 keys of 1,100 under the old name, and exited 0.

**Cause.** The name was checked once, before the wait. A backup that follows had a second check, but that went by a node's metadata, and a new generation's view can reach a peer before the metadata does.

**Fix.** The keys now carry their generation. Each node notes the latest generation of any view under which it has pinned keys, the cut has the latest of all nodes, and both kinds of backup refuse a cut that is later
than the name they began with. Asking for the name again after the cut was rejected, since it could ask a node that has not heard.

The manifest still names only the cluster's id. Its checksum covers its fields, so release 0.3 would call a manifest with a new one damaged.

**Test.** `operate.TestABackupThatBeganBeforeALossGetsNoCutFromAfterIt`. No test holds a node's metadata back behind its view.

**Cost.** One optional number in two answers. A plain backup is protected only if both the command and the nodes have the fix.
