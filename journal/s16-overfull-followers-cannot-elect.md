# S16: two overfull followers rebooted, one node died, and the ensemble stayed down

**How it showed.** In the simulator, two of five peers were overfull and far behind, and rebooted one after the other. Then a third died. No leader was elected again,
even when the two had room, and although two of the four that ran had every write.

**The cause.** A rebooted peer is proven by copying the leader's state, which these had no room for. After the death there was no quorum left to prove them.
By then nothing could be done: they could not be told from two old disks that had helped the dead node to commit.

**The fix.** It acts before the death. Proving has two parts: a quorum confirms that the leader was still current after the boot began, and the peer copies the state. Only the second needs room.
So a peer that sits a seal out now says so (`SitsOut`), and the leader vouches for its boot as for any other. The peer keeps the mark of that seal as its *floor*, and sends it with its votes.

Such a vote counts as proven only if another voter's mark has reached the floor. Had the peer copied that state and then missed every later message, it would be proven, and would vote with that mark.
The election would then take a state at least as high, which is just what this rule demands. The peer is never the source of a state that it lacks, and counts towards no commit or lease until it has really caught up.

**The tests.** `sim.TestOverfullFollowersThatRebootedFarBehindStillElect` lets each of the other three die, and fails under the planted bug `floor-never-counts`, which takes the fix away.
`sim.TestVotesWithFloorsElectNoOlderState` has two floors and an old disk, and catches `floor-counts-alone`. In every run the simulator checks each floor against the seals that vouched for its boot,
which catches `floor-without-vouching`, and checks that no quorum that counts floors could elect a state without a committed write.

**What remains.** The ensemble serves only when one of the two has copied the state, since a majority must hold every write. A node that dies before the two have been vouched for, which takes a few round trips after
their start, still stops the ensemble until it returns. Then three of five have failed at once.

**The cost.** One new message, and a mark in each vote, so the protocol between nodes has changed. An overfull node's reboot costs one more round in each ensemble in which it is behind.
