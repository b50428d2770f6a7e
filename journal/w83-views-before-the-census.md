# W83: a survivor showed an older view during a recovery

**How it showed.** The simulator excused any view that went backwards in the step in which a node learned of a new root. A review took that excuse away. In 3 of the 600 seeds of `sim.TestDisasters`
(130, 269 and 466), a survivor then showed a lower version than before, such as 5 after 8. Nodes that had been given up, and came back, did so far more often. No data was lost by it.

**Cause.** [A new era](eras.md) begins with the records of one survivor, which replace everybody's. Another node may have heard more from the old root. The census raises every version above
those of earlier eras, but until then the older records were shown. If the command is interrupted, that lasts until it is run again.

**Fix.** While the census is due, a node shows no views, just as after a restart (`meta.MayShowViews`). `/v1/views` answers 503, and `status` and the console leave the views out.

| Option | Why not |
|---|---|
| Begin the era with the newest record of any survivor | The command already refuses while a survivor is ahead. But a node that does not answer may be, and gossip goes on after the answers. |
| Let each node keep its newer record | Nodes would have different records at one revision, and the old root's word would count in the new era. |
| Treat the node as unconfirmed in every way | This was the first try. The command that finishes the recovery begins by reading the plan, which such a node refuses, so no recovery could end. A plan has no versions of views. |

**Tests.** `sim.TestDisasters` catches the planted bug `views-shown-before-the-census`. `server.TestNothingShowsTheViewsOfARecoveryThatIsHalfDone` stops a real recovery halfway, and fails without the fix.
It shows that the views were served then. A version that really falls has been seen only in the simulator.

**What remains.** The record that the node keeps is the older one until the census, as it is after a start from an old disk.
