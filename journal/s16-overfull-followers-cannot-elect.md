# S16: two overfull followers rebooted, one node died, and the ensemble stayed down

**How it showed.** In the simulator, two of five peers were overfull and far behind, and rebooted one after the other. Then a third died. No leader was elected until that one
was back, even when the two had room again, and although two of the four that ran had every write. Nothing was lost.

**The cause.** A rebooted peer was proven only by copying a leader's state, which these had no room for. After the death there was no quorum left to prove them.

**The fix** (`ensemble/vouched.go`). Proving has two parts: a quorum confirms that the leader was still current after the boot began, and the peer copies the state. Only the first needs a quorum, and only the second needs room.

- A peer that sits a seal out says so, and the leader vouches for its boot as for any other. The peer remembers the mark of that seal, in memory. It stays unproven, and counts for nothing.
- If its polls later fail although a majority is willing, it copies the state of a proven member whose mark is at least that high, as soon as it has room, and takes that mark. Only then is it proven.

It is then where it would be if the same seals and writes had reached it late, and all its answers had been lost. The rules for quorums are unchanged, and so are the simulator's checks of
elections and of what a newly proven peer must hold.

**The tests.** `sim.TestOverfullFollowersThatRebootedFarBehindHelpToElectOnceTheyHaveRoom`, and the others in `vouched_test.go`. Of those, `TestPeersWithoutRoomAreProvenSoundlyInAnyOrder` mixes full disks, crashes and old disks at random, and takes `-seeds`.
The planted bugs are `no-room-no-vouch`, `vouched-without-trial`, `proven-by-older-state`, `proven-before-the-copy` and `proof-copied-without-room`.

**What failed.** A first fix had the first point too, but then counted the peer's vote as proven beside that of a member with such a mark, without any copy. It passed every test. We reverted it,
because it let a peer that is not proven count in an election, and we do not buy availability that way. Making the two copy while the leader lives would fill their disks ([S14](s14-a-repair-fills-the-disk.md)).

**The cost.** One more kind of message, in version 5 of the peer protocol, and one more round for each reboot of an overfull peer. The ensemble is down until one of the two has room and has copied.
A peer that reboots when there is no leader is not vouched for, and counts as absent like any other.
