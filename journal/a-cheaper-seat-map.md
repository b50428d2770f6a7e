# A cheaper seat map

**Problem.** An earlier measurement put one subscriber of a shop's seats at 23% of all CPU, with both builds overloaded on the same cores. A profile of `bench/shop` at 2,000 orders a second on five cores found 13%:

| Share of all CPU | % |
|---|--:|
| Leaders copy each write, and follow each part and ticket | 4.4 |
| The round of positions, on nodes and gateway (estimated from its frames) | 3 |
| The hub holds writes back, and makes frames | 2.1 |
| The hub checks each ensemble's lease, 20 times a second | 2.1 |
| The gateway's copy and its JSON | 1.7 |

Most of it was waiting for memory, since each of 4,096 feeds is cold when its next write comes. Frames were not the trouble, as I had guessed: they already leave 25 ms apart.

## What was done

**Pass over what nobody follows** (c35b6e83). Two of an order's five parts, its ticket and its reply concern no seat. The leader now leaves those out, and a new watch adopts the parts and tickets that are under way. A feed with one prefix needs no map to match a key, and is prefetched with its leader.

**Read no position for a part that is alone** (6f2c6c1f). A position only keeps overlapping requests from joining their messages for ever ([S55](s55-baskets-starve-subscribers.md)). A part that finds no watched mark or ticket in its ensemble begins at the end of a message, so it can do without. Any part that overlaps it has a position, and so the message ends. With thousands of ensembles nearly every part is alone, and an order saves a round trip and three of its sixteen frames. Only the leader's vote changes, so gateways of 0.5.0 gain too.

Four sales ran at a time on a quiet machine with 32 cores, each with 2,800 orders a second on six cores, which that nearly fills. The cores were then busy whatever the build, so the hold's p50 tells more than the CPU does. Each figure is the median of six runs.

| | p50, ms | CPU for a request, ms |
|---|--:|--:|
| Before | 63 (47–75) | 1.27 |
| The same without a seat map | 30 (25–32) | 1.19 |
| Passing over | 42 (33–67) | 1.24 |
| That and [packing](packed-writes.md), by its second rule | 50 (38–69) | 1.25 |
| Those and no lone positions | 45 (35–61) | 1.24 |
| The same without a seat map | 31 (27–36) | 1.21 |

At 7,500 orders a second on 16 cores, the seat map now takes 6% of the CPU: 1.11 to 1.13 ms for a request, against 1.05 to 1.06 without it.

    cd bench; go run ./shop -tutti BINARY -clients rueidis-single -sell-out=false -rates 7500    # and with -watch=false

## Options that were left

- **A position in the reply to the prepare.** It must be read after the *last* prepare, which no leader can know of.
- **A position from clocks.** The instant must lie between the last prepare and the decision, which is shorter than any bound on the clocks.
- **A lease that the hub caches.** It would save 1% at a light load and 0.3% at the peak, for one more copy of something on which safety rests.

## Costs

- A watched write can wait for two rounds of requests in place of one: the lone request, and those that began before its apply. Between distant sites that is about half a second, and a watch starts again only after two.
- An item's version is now often below that of its message, and a message more often has several writes. Both were always allowed.
- Eleven of the simulator's stories are about one request's position, and so now run at cluster version 3. The seeded runs reach positions at version 4.

An independent test checked 256,000 messages under faults against its clients' clocks, with 1 to 16 ensembles, and found nothing.

## The rest of an order's CPU

The aim was 1.27 ms for a win, and it was missed. At 7,500 orders a second on 16 cores, before late parts, a request took 1.11 to 1.13 ms against 1.13 to 1.16 at the start of this work. The hold's p99 was 85 to 186 ms against 473 to 1,023, with the gateway's changes too. The profile of that run is flat:

| Share of all CPU | % |
|---|--:|
| The gateway | 26 |
| Followers, with unpacking and prefetching | 14 |
| Leaders run steps, and write | 16 |
| Leaders parse, read and reply | 9 |
| The nodes' scheduler, locks and sockets | 16 |
| The seat map, on the nodes | 4 |
| Allocations; ticks; the disk; acknowledgements | 3; 3; 3; 2 |

A few allocations were removed, with no gain that could be measured. All of them together are only 3%. What is left is the number of writes: each part still takes two, on five peers.
