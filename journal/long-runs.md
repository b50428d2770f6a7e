# The long runs, up to 0.2.0

These are the soaks that were made before `.ci/long` existed. Commands are given with today's paths. [ci.md](ci.md) has later ones.

## The simulator, planted bugs and chaos

Each names its commit, and only the first two are of nearly the present code. [The final audit](final-audit.md) has more. The runs in the second table also predate the gateway, scripts, watches and the present repair, expiry and clocks.

| | Commit | Command | Result |
|---|---|---|---|
| Simulator | 2b8bd55 | `go test ./lab/sim -run '^TestSeeds$' -timeout 0 -from 2028100000 -seeds 100000`, and `-run Hardships` | no failure in 100,000 fresh seeds, nor in 2,000 under hardship |
| Deliberate bugs | 2b8bd55 | `go run ./lab/mutants`, one at a time | 387 of 387 caught |
| Simulator | f70fe91 | `go test ./lab/sim -run '^TestSeeds$' -timeout 0 -from 2027700000 -seeds 30000` | no wrong answer; **seed 2027724455 failed** the check of progress ([R7](r07-stuck-leader-gives-way-late.md)) |
| Simulator | 9e868a3 | `go test ./lab/sim -run '^TestSeeds$' -timeout 0 -from N -seeds M`, and `-run Hardships` | no failure in 100,000 fresh seeds, nor in 2,000 under hardship. At faf404f two of 50,000 had failed ([S7](s07-moves-that-stand-still.md), [T10](t10-a-disaster-during-a-move.md)) |
| Simulator | 84e608c and 83c0c98 | `go test ./lab/sim -run '^TestSeeds$' -timeout 0 -from N -seeds 4000`, and `-run Hardships` | no failure in 52,000 and 48,000 fresh seeds, nor in 3,900 and 1,500 under hardship |
| Simulator | 2146b1d | `go test ./lab/sim -run 'Seeds$' -timeout 0 -from N -seeds 4000`, for 38 values of N | no wrong answer in 152,000 seeds; **seed 2133011 failed** the check of progress ([bugs](bugs.md)) |
| Real power cuts | 13fb280 | [rehearsal.md](runs/rehearsal.md#power-cuts) | four, three of them of every machine; nothing acknowledged lost |
| Independent audit | f7cf0a2 | [journal/audit.md](audit.md) | no wrong answer, but late ones in a flood. [A wider audit](audit-of-47501fc.md) then found 28 promises broken at 47501fc |

| | Commit | Command | Result |
|---|---|---|---|
| Simulator | bb6c7fa | `go test ./lab/sim -run 'Seeds$' -timeout 0 -seeds 1001000` | no failure; about 12 minutes on 22 cores |
| Chaos | bb6c7fa | `tutti chaos --seed 100 --seeds 44 --parallel 4 --duration 3m` | every promise kept: 2 h 17 min, 4,932 faults, 62 million requests |
| Deliberate bugs | 9f582a2 | `go run ./lab/mutants` | 65 of 65 caught |
| Real power cuts | d0400a2 | [rehearsal.md](runs/rehearsal.md#power-cuts) | 54, 12 of them of every machine; nothing acknowledged lost |
| Independent audits | bb6c7fa | [journal/audit.md](audit.md) | no promise broken |

The first two were shared among 11 eight-core VMs. A node at bb6c7fa differs from one at d0400a2 only in the error that it gives a client who arrives
during its shutdown. What earlier runs found is in [journal/bugs.md](bugs.md).

The longest outage in that chaos run, with a minority faulty in one way, against a target of 2 s:

| Fault | s | Fault | s | Fault | s |
|---|--:|---|--:|---|--:|
| kill | 1.01 | corrupt disk | 1.01 | deaf | 0.79 |
| graceful restart | 0.14 | slow disk | 0.17 | mute | 0.54 |
| freeze | 0.58 | stalled disk | **2.83** | partial cut | 0.57 |
| repeated freezes | 1.13 | low space | 0.20 | delay | 0.57 |
| power cut | 0.53 | full disk | 0.72 | 30% loss | 0.84 |
| old disk | 0.53 | failing sync | 0.68 | clock ahead | 0.18 |
| empty disk | 1.01 | partition | 0.51 | clock behind | 0.57 |

The stalled disk's miss was not traced. It came on the VM that had seeds 128 to 131, which also gave 3.42 s in the run before; the other
VMs stayed under 0.25 s. With the same seeds on one 32-core machine, at d0400a2 and 9f582a2, its worst was 0.56 and 0.88 s, and the
worst of any kind 1.05 s.

## Fuzzing

At 52de5bc each fuzzer was run for 5 minutes on one core, and none found a failure.

| Input | Fuzzer | Executions |
|---|---|---|
| Client protocol | `resp.FuzzServer` | 2,300,591 |
| | `resp/command.FuzzCommands` | 6,349,697 |
| | `resp/wire.FuzzParseIgnoresHowInputIsSplit` | 9,509,645 |
| | `resp/wire.FuzzParseInt` | 13,520,288 |
| Peer messages | `transport.FuzzHandshake` | 2,371,726 |
| | `transport.FuzzFrames` | 1,513,439 |
| | `sim.FuzzReceive` | 67,367 |
| | `meta.FuzzReadReport` | 2,062,294 |
| Gossip records | `meta.FuzzReadDelta` | 3,604,807 |
| | `quorum.FuzzReadView` | 3,614,861 |
| On-disk records | `sim.FuzzDisk` | 109,519 |
| | `kv.FuzzReadEntry` | 3,122,591 |
| | `backup.FuzzRead` | 2,835,606 |
| All encodings | `codec.FuzzReader` | 3,396,673 |

The simulator's two build a cluster for every input, so they are slow, and were still reaching new code at the end. After views changed
their encoding, `FuzzReadView`, `FuzzReadDelta` and `FuzzReceive` ran for 5 minutes more at 63215c2, also without a failure.
The code under `FuzzFrames`, `FuzzServer`, `FuzzReceive` and `FuzzDisk` changed after that, so each ran for another minute at bb6c7fa, on six or eight
cores (422,873, 1,142,683, 140,739 and 179,688 executions). None failed.
