# S16: two overfull followers reboot, one node dies, and the ensemble stays down

**This is open.** `sim.TestKnownS16OverfullFollowersThatRebootedCannotHelpToElect` shows it, and is expected to fail.

**How it shows.** In the simulator, two of five peers are overfull and far behind, and reboot one after the other. Then a third dies. No leader is elected until that one
is back, even when the two have room again, and although two of the four that run have every write. Nothing is lost.

**The cause.** A rebooted peer is proven by copying the leader's state, which these have no room for. After the death there is no quorum left to prove them.
By then nothing can be done: they cannot be told from two old disks that had helped the dead node to commit. Making them copy sooner would fill their disks ([S14](s14-a-repair-fills-the-disk.md)).

**What we tried.** Proving has two parts: a quorum confirms that the leader was still current after the boot began, and the peer copies the state. Only the second needs room.
So a peer that sat a seal out said so, and the leader vouched for its boot as for any other. The peer kept the mark of that seal in memory as its *floor*. Its vote then counted as proven if another voter's
mark had reached the floor. Had it copied that state and missed every later message, it would have voted with that very mark. It counted towards no commit or lease.

That elected a leader whichever of the other three died. It passed the fixed seeds, and 15,000 fresh ones with full disks added to each, and the simulator caught three bugs planted in it. An independent review found no hole.

**Why it was set aside.** It lets a peer that is not proven count in an election, and we do not buy availability that way, however good the argument. The commit that it was, "Vouch for a rebooted peer that has no room to catch up", is reverted.

**What an operator can do.** Give an overfull node room before rebooting a second, and wait for `tutti status --healthy`. Once it has happened, start the dead node.
