# One planned stop, and no older process

**The problem.** An earlier review counted 54 places in 39 files that served 0.3.0, and six known issues lasted only until an upgrade from it was finalized. This release changes the wire and the basket protocol, so a [rolling upgrade](rolling-upgrades.md) would have needed two of each. It speaks to no older process instead, and still reads all older data.

## The design

A node that finds a stamp below 3 checks its whole store, asks up to eight other members whether they still run an older release, and saves the stamp. Nothing else changes, except for the stores of 0.1 and 0.2, which are converted as before.

| Question | Chosen | Not chosen, and why (none was built) |
|---|---|---|
| How do nodes refuse each other? | A new version in the handshake | Frames of version 3 make 0.3 and 0.4 exit, which would fence a forgotten node. But one node upgraded by habit would then stop all the others. |
| When is the cluster at version 3? | Versions 1 and 2 are read as 3. | If the root raised it, a replacement could be refused for good while the root was down, and one forgotten node would keep the version back. |
| Calls between nodes | New paths, which an old node lacks | An old node ignores a header, and acts. |
| Commands | They look at `/healthz` first. Old ones are known by their JSON content type and Go's default agent. | New paths would break monitors, and a required header every script. |
| A member that is silent | It is taken to have stopped. | [Waiting for it](l36-a-paused-node-of-02.md) lets one dead machine stop the upgrade. |

Since the two sides exchange nothing, an old node that wakes is beyond a cut in the network. Whichever side has an ensemble's majority serves it, and the other does not. So L36's first half needs no detection. The test with two old nodes of three found one hole: a command that looks for the better side of a partition asked that side without checking its release, and showed the old nodes' status. It now counts them as running, and uses none.

Its second half was that 0.1 and 0.2 reserved no room for confirms. A conversion is now refused, with the figure that would do, if the memory or the disk would be overfull. It is not refused if they would only be full, since confirms go on then. For S54, the stamp may take ballast, and without any both it and a missing echo wait for room as a commit does. R29 needs a finalize, which this release never has. In a later one, a follower that is out of reach stops with a clear error, and what it has saved restores whole.

## The samples

The samples of 0.3.0 and 0.4.0 each have 48 baskets, stopped after 1 to 16 steps. What must become of them is what the same release made of a copy. A first start has 81 changes to the disk from 0.1 and 0.2, and 6 to 12 from later releases. Each is tried with a kill and with a power cut.

Two guesses were wrong. The examples in `lab/formats` could not be turned into a test of the readers, since their random values fail the readers' checks, so the stored ones still test the writers. And the first samples noted each timer after the release's own restart, which made every hold seem 8 s late.

## The three histories of L40

An old audit met steps of the machine's clock by 3 s and 42 s, and wrote out only its first 25 illegal histories. It blamed the other three on linearizability without looking at them. It now judges and keeps them all, and the scenario `steps` makes those steps on every node, among moves, kills and a power cut. In one run of 648,642 requests, all 215,169 answers in checked histories were legal. That run broke only P32, since the audit's load did not yet know the new error `GUARDED`. The clocks of gateways, clients and the audit itself are not stepped, as they were then.

```sh
go test ./lab/e2e/upgrade              # the samples
go test -tags long ./lab/e2e/upgrade   # with the old releases' own binaries
lab/audit/run -scenario steps
```
