# The rehearsal

Results, conditions and commands are in [docs/rehearsal.md](../docs/rehearsal.md). The order was 100 processes on one machine,
10 VMs, 50 VMs with four of the five events, and then 240. No run gave a wrong answer, and none needed a change to the store.

## The generator wasted packets

The plan was one packet for each node and tick. On 40 servers at the full rate, a generator sent 200,000 TCP segments a second
(`/proc/net/snmp`, which also counts the tunnel's own). A worker handed its requests to the client 128 at a time, to keep its lock
short, and each lot woke the writers: three requests to a packet on 40 nodes, and it would have been one on 200. On five local
nodes that never showed. `58b446e` starts a tick's requests together.

| | Workers | Segments/s, generator | Segments/s, server | Server CPU | Hold p50, ms |
|---|--:|--:|--:|--:|--:|
| 128 at a time | 4 | 200,000 | 47,000 | 74–91% | 13.8 |
| a tick at a time | 2 | 52,000 | 29,000 | 55–64% | 7.0 |

The number of workers changed too, so not all of the gain is the fix's.

## Stalls with no fault

Quiet sales had outages of 0.5–1.4 s, and no election. The first guess was a lost wake-up in the client, since one generator
stalled while the others did not, and ten seconds of echo alone had shown nothing over 53 ms. So an echo ran *beside* a 45 s sale:

| Generator | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| longest read, ms | 263 | 259 | 271 | 508 | 177 |
| longest echo, ms | 197 | 254 | 256 | 455 | 144 |

`ss -ti` showed retransmissions on the tunnels' connections and on none of Tutti's. So it is the network, under the sale's bytes. A
stall on one path costs no election, because a lease needs only two of four neighbours: the default of 350 ms gave none that
was needless on 200 machines. It did on seven overloaded ones.

## Choices

- **Few large generators.** Packets are generators × nodes × ticks, so 15 generators have one worker each and a tick of 20 ms.
  The price is a burst of about 270 packets, and a bare echo with the same bursts has a median of 6.2 ms. Five servers with a 5 ms
  tick therefore show lower waits than 200 do.
- **63,000 writes a second.** At 60,000, the default mix settles at about 19,600 winning holds, short of the 20,000 required.
- **Checking on several cores.** The sale's records were 6.1 GB. Rows are independent, so `tutti bench merge` gives each core a share.
- **Clocks.** The generators drifted apart by about 2 ms a minute, and were 37 ms apart before the sale, near the 50 ms that the
  check can allow for. They were set from one machine first. `fleet clocks` gives a bound, not an estimate.

## Mistakes

- The first restart script took a dead process that had not been reaped for a live one, and left machines down. The sale was out for
  49 s. Those cuts are not among the 52, though their answers were checked with the rest.
- That looked like slow recovery, with eight of ten nodes up and most ensembles idle. It was the rule that after a restart of all
  its peers an ensemble needs all of them.

## The repeat that did not happen

The read path, the client and the root changed after `ae59d6f`, so the rehearsal was to be repeated at `0453978`. The procedure
and 51 power cuts passed on 11 VMs, but the 256 VMs for the sale itself could not be started. The published figures remain
those of `ae59d6f`. Nor could 61 VMs be had, for the full load on 40 servers at `3b7bcb3`, so that commit has not run on separate machines.

In its place, 240 processes on one machine went through the five events, once (`tutti bench --reads 150000 --writes 6300 --tick 20ms
--workers 1 --duration 130s`). That tries the root at full size, and no answer was wrong. Its waits are of no use: other tests
began on the machine about 23 s into the sale, and from then the generator could not keep its schedule. Median send lag was 7.3 s,
and the median read 7.1 s, so requests waited before they reached the client. Until then hold p99 was 11–73 ms, second by second.

## Two trials before the repeat

Both went through all five events, with the commands of docs/rehearsal.md. No answer was wrong, and no view went backwards.

| Commit | Two-core servers | Reads/s | Quiet hold p99, ms | Echo p99, ms | Longest outage, ms: freeze | root | zone | growth | all cut for 5 s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `52de5bc` | 15, and 2 added | 105,000 | 7.9 | 3.0 | 364 | 422 | 462 | 58 | 6,635 |
| `63215c2` | 29, and 5 added | 1,500,000 | 53.8 | 21.5 | 793 | 573 | 809 | 3,154 | 11,416 |

The second fleet was too small for its load, which came from eight generators: late in the sale its median machine used all of its
cores. The rate was held, but the rebalance brought 90 needless elections, 207 writes of unknown outcome and 20 s of slow reads.
It does not look like a regression: on 30 local nodes at an eighth of that load, the servers used 54.5 and 52.2 s of CPU in 15 s at
`ae59d6f`, and 55.7 and 50.3 s at `63215c2`. Ten of those machines only just carried the full load (hold p99 975 ms, 165 not applied).

At `52de5bc`, ten machines also had their power cut 54 times in 223 s, 12 times all together. Nothing acknowledged was lost, and the
longest outage was 3.3 s.

## Left open

- The rehearsal on the code as it is now. Until then, nothing shows that it still carries the full load on 200 machines.
- A healed node takes its leaderships back when its peers can reach it, whether or not clients can. Waiting longer would have hidden
  this network's 10 s, but not a lasting cut. Only forwarding cures that, and it was not built.
- Overload is not shed evenly: on five or seven two-core machines some rows got no answer in 30 s, while others were served.
- `tutti rebalance --wait` is slow to give up on handovers across a broken link.
