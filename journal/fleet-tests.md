# Testing changes of the fleet

`go test ./e2e/fleet` runs real processes under an on-sale and a recorded load, with every history, every seat and every node's
`/v1/views` checked. `-long` uses 4,096 ensembles for the replacement, a faster sale, and all 32 faults below.

**Catching a stage.** A change of view takes milliseconds, so a kill at a random moment seldom lands in one. Each stage (decided,
copying, installed, finished) has a fault that slows what would end it: delayed gossip, or a slow disk on the incoming node or the
root's leader. The test polls `status` until an ensemble is there, then kills or freezes the root's leader, the ensemble's leader,
the incoming or the outgoing peer. The operator's command must succeed at its first try. In one long run, 39 of 40 changes were
caught; a test fails if it catches fewer than half.

**Mistakes in the tests themselves.**
- After three disks of five were wiped, a surviving leader answered a read 0.2 s later. That is within its lease, and correct.
  The test now expects refusals from one lease after the kill, as `history.CheckRefusal` does.
- A scenario could end before the sale had won a hold. Scenarios now start once it has.
- A large copy ended before it could be interrupted; the link is now slower, and the test fails if that happens.

**Slow removal.** `tutti remove` of a drained node took 2.9 to 5.3 s. Nobody gossips to a removed node, so it found out only when
it next asked and was refused, and meanwhile the command might be waiting on that very node. A leaving node now asks eight times
as often: 0.2 to 0.7 s.

**Figures,** one run each, on a 32-core machine busy with other work (`go test ./e2e/fleet -run xx -bench ...`):
- `Change/rolling -benchtime 1x -long`: five nodes restarted in turn, no failed request, longest wait 30 ms (11 ms before).
- `Failover -benchtime 10x`: from freezing the leader to an answer, lease included, 498 ms with 200 keys and 483 ms with a million.
  The ensemble's peers were in step. The election alone is too short to tell from the heartbeat's phase.
