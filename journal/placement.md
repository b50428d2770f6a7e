# Placement: copysets, kept by a price on neighbours

**Problem.** Leases are one heartbeat per pair of nodes that share an ensemble, and writes are batched per pair, so a node
should have few neighbours. An ensemble is unavailable when three of its five nodes fail, so few triples of nodes should
matter. Both must stay true as the fleet grows and shrinks, while a rebalance moves at most 1.2 times the fewest peers possible.

**Random against copysets.** `go test ./internal/placement -run xx -bench . -benchtime 20x`, 4,096 ensembles of five.
"Fatal triples" is the share of all sets of three nodes that hold a majority of some ensemble. The random placer is
`scatter` in the benchmark.

| Nodes | Placement | Neighbours, mean / most | Fatal triples | Moves / fewest | Planning |
|---|---|---|---|---|---|
| 40 | random | 39 / 39 | 98.3% | | |
| 40 | copysets | 15.5 / 16 | 3.2% | | 0.6 ms |
| 200 | random | 174 / 189 | 3.07% | | |
| 200 | copysets | 16 / 16 | 0.12% | | 2 ms |
| 200 + 40 | rebalanced | 18.4 / 21 | 0.11% | 1.00 | 5 ms |
| 200 + 40 | after 40 came and 40 random ones went, nine times | 18.3 / 26 | 0.15% | 0.99 | 13 ms |
| 1,000 | random | 79 / 135 | 0.025% | | |
| 1,000 | copysets | 16 / 16 | 0.005% | | 37 ms |
| 1,000 + 40 | rebalanced | 16.9 / 20 | 0.005% | 1.00 | 10 ms |

"Fewest" is here a lower bound on the moves that would leave every node within one peer of even, so stopping within the slack
can take fewer. The price of copysets: a fatal triple at 200 nodes stops about 26 ensembles rather than one.

**Keeping it so.** Considered on paper only: a ring with a window (minimal moves make the windows drift apart), and cells
of about 20 nodes (splitting a cell costs moves that even out nothing). Chosen: no fixed structure. Every move is priced by
what it does to each node's number of neighbours, cubically above 16, and the cheapest per peer is made. Moving a whole seat
of a copyset is free. Above 25 nodes, a node may stay 8% from its share, so that few copysets need splitting.

**What went wrong on the way.** Most neighbours of any node after 200 gained 40 (mean and worst of 20 fleets, in a throwaway loop):

| A node with too many peers gives... | Mean | Worst |
|---|---|---|
| down to the bottom of its band, neediest takers first | 38 | 40 |
| the same, with the takers choosing | 42 | 56 |
| down to its share, neediest takers first | 25 | 33 |
| down to its share, to any taker with room (chosen) | 23 | 25 |

The guess was that letting givers overshoot would move more seats whole. It did at first, but it used up the takers' room, and
the last takers collected scraps from a dozen copysets. A fourth-power price changed nothing (25 and 33).

- Giving each ensemble in turn to its least busy member made leaders even, yet some of 40 nodes led in only one of their four
  copysets, so a failure fell on 4 neighbours. Members of a copyset now take turns.
- Searching every node for every move took 122 ms for 1,000 + 40 nodes and 16,384 ensembles, under the node's lock. Searching
  neighbours and 48 strangers takes 11 ms. The slowest plan seen since is 5 nodes gaining 995 at that count: 137 ms.
- The property test once failed with 107 moves "where 78 would do", and both sides were at fault. The bound ignored that a taker
  may fit in none of a giver's lists: the true fewest was 93. The test now finds that figure by minimum-cost flow, and no longer
  allows an extra move for zones. Against it the planner broke the promise in 6 of 35,130 histories chosen to be hard (299 moves
  for 248, 17 for 12): early moves used up the only seats that some taker fitted, and a relay then paid two moves for each peer.
  A relay is now the cheapest chain of moves, and may redirect or undo earlier ones. The first case takes 93 moves, and none
  failed in 144,771 hard histories or 64,281 of the test's own. That is evidence, not proof: the planner is still a heuristic.
- Preferring any chain to a direct move took 9 s when 600 nodes gained 400 in one zone, and gave one node 86 neighbours. Only
  chains that cost one move now go first. That plan takes 69 ms, where it took 46 without chains; with equal zones the time
  is about the same as before.

**Limits.** Zones outrank evenness: a zone with most of the nodes still holds only two of five peers. With fewer than three
zones, zones are ignored. A drain moves only the drained node's peers and may leave others under their share until a rebalance.
