# L36: the upgrade from 0.2 overlooks a paused node (open)

**Cause.** Before a node converts its directory, it asks the other members whether they still run 0.2. It takes silence to mean that they have stopped.

| Option | Why not |
|---|---|
| Convert only if every other member answers as a new release, or refuses connections | A machine that is off is silent too, so one dead machine would keep the whole cluster from starting. |
| Refuse if a member accepts the connection but does not answer | That finds a paused process, but no paused machine and no cut. And a paused or starved node of the new release, or a proxy, would keep all the others down. |

Either trades an upgrade that was done against its instructions for an outage in one that follows them, so nothing was changed.

**Test.** `server.TestKnownL36ADirectoryIsConvertedBesideAPausedNodeFromBeforeVersions`.
