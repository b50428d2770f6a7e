# The pool decides

## The problem

Independent tests found that a sell-out held up every show on a connection (L90), and that losers could get `NOTAPPLIED` in place of "too few" (S65). With commits of 60 ms, the simulator's p99 after a sell-out was 2,085 ms, or 35 commits.

A take was marked at its pool, and decided a commit later somewhere else. Nobody may be refused because of a take that is then undone. So while units kept coming back, "too few" was true at no instant, and we had built [rounds](rounds-at-a-sold-out-pool.md) to make such instants.

## The options

| Option | What we found |
|---|---|
| Count undecided takes as made | It gives false refusals. An earlier trial had a p99 of 430 ms, or 256 if releases counted as not made either. |
| Refuse a loser by the requests that were under way when it came | It is not exact. A take that was marked before the loser came may get its seat from a release that came after. No instant then has the take and lacks the release. |
| Prepare a scarce pool last | That is exact, since the pool's order is then the true one. But a winner needs three commits and a loser up to six, by our count, and the pool's leader does as much as before. |
| Lock the take in the leader's memory after the other prepares | The pool is then undecided for round trips and not commits. But it still needs rounds, and every order needs one more trip. |
| The deciding write takes, if the request's key has the pool's tag | An earlier trial had a p99 of 202 ms. It does nothing for the keys that shops have. |
| **The pool's slot is the home, and a request key elsewhere is a part** | It serves both kinds of key. An order makes as many writes as before, since the request's key gains the one that the pool loses. |

Only the last was built. [The protocol](../docs/protocol.md#late-parts) has its rules.

We had [rejected it once](rounds-at-a-sold-out-pool.md#only-reasoned-about), because tickets, cancels and verdicts assume that the request's key is the home. Two things made it small. Refusals stay where they were, under the request key's own ticket. And whatever is hard, such as a full cluster, falls back to preparing every part, which old gateways need anyway.

## What it gains

These are the simulator's p99 in ms, before the sell-out and after it. The first row is an earlier measurement.

| | Commits of 2.5 ms | Of 20 ms | Of 60 ms, on three connections |
|---|--:|--:|--:|
| 0.5.0 | 42 after | 422 after | 2,085 after |
| Late parts, while each take still waited for its connection's earlier releases | 7.8; 14.2 | 80; 137 | 206; 348 |
| **Late parts** | **7.8; 8.7** | **80; 85** | **206; 234** |
| The same, with the pool's tag on request keys | 7.1; 7.7 | 84; 78 | 159; 239 |

    go test ./lab/sim -run 'TestAShopOnOneConnection|TestPipelinedOrdersKeepUp' -v -stream 1

On five streams of random numbers, the last column's p99 after the sell-out was 215 to 282 ms, and 159 to 257 before it. So the aim of four commits is met in four runs of ten, and the rest is no longer the sell-out's doing.

With the new gateway on three connections but every part prepared, the three columns had 33, 232 and 1,005 ms after the sell-out. With only one of the three preparing every part, as a gateway of 0.5.0 does, they had 18, 180 and 564.

On a quiet machine with 32 cores, the change by itself ran three times in turn with the code before it, with a seat map.

    cd bench; go run ./shop -clients rueidis-single -home own -rates 3000,12000 -duration 5s -settle 4s

| | Request keys | Before | After |
|---|---|---|---|
| The p99 of holds at 3,000 offered, ms | their own tags | 21.1; 19.0; 17.2 | 15.3; 12.8; 13.4 |
| | the pool's tag | 16.7; 18.5; 17.7 | 12.4; 13.0; 11.8 |
| The hottest show's p99 after its sell-out, over that before | their own tags | 1.57; 1.27; 1.33 | 0.84; 0.92; 1.01 |
| | the pool's tag | 1.40; 1.34; 1.53 | 0.81; 0.62; 0.72 |
| Won a second, of 12,000 offered | their own tags | 5,097; 5,305; 5,456 | 5,175; 5,711; 5,859 |
| The p99 of the seat map's age at 3,000, ms | their own tags | 102; 95; 99 | 103; 97; 95 |

The first form, which had F231, ran against older code whose takes still waited for earlier releases. It took the first row from 32, 34 and 27 ms to 15.3, 15.0 and 15.6. With the pool's tag it won 5,577, 5,711 and 2,252 a second, for 4,774, 5,123 and 5,111. In that last run the host kept the machine waiting for 320 core-seconds.

The simulator counted these for each request that applied, in a sale on 256 ensembles that nobody watched. Bytes are those sent to one follower. A pool's ensemble also has its share of other keys, which we put at 75 bytes.

| | Prepared, with its own tag | Late, with its own tag | Late, with the pool's tag |
|---|--:|--:|--:|
| Bytes of a busy pool's ensemble | 740 | 414 | 469 |
| Its writes | 2.2 | 1.25 | 1.35 |
| Bytes of all ensembles | 2,857 | 2,805 | 2,363 |
| Their writes, with those of losers | 11.6 | 11.8 | 9.7 |

So the pool's leader sends 56% of what it did, or 63% if it also saves the replies, where the aim was half. A seat map on few ensembles takes that gain away until the pool is scarce. **One write for each part was not reached.** Rows and fans are still marked and then applied.

## What it costs

- A cancel used to drop the request's ticket at once. It now waits for a marked reply's fate, which only the pool's ensemble knows.
- An order that finds a unit at its check, and none at its decision, has marked its seats in vain.
- A subscriber of the seats may wait for up to five overlapping orders in turn, where it waited for two.
- Reads of a late part's keys wait for its commit, where they could pass a plain write.
- Rounds stay, for an order's second pool, for full clusters and for gateways of 0.5.0. So does S65 in those cases, and an independent test saw a worse tail than with 0.5.0's gateways where both of an order's pools had sold out. The product grew, where we had hoped to delete them.

## Wrong guesses

We knew that a position comes a round trip before a late take, and judged that harmless. It was [F231](f231-more-tickets-than-places.md). The same test found [F230](f230-a-reply-that-ended-unread.md) and [F240](f240-a-resend-at-a-closed-prefix.md), all before the change had landed.

We first let a verdict to release take a marked reply away. But the late part may have survived at its home, and a cancel would then have said that nothing had applied. The draft now stays, and says `LOST`.

We expected the sell-out to vanish with this change alone. Two commits were left, since a take still waited for the earlier releases of its connection. Those are now concurrent too.

## Tests

`lab/sim/late_test.go` has the scripts, and `lab/mutants/bugs_late.go` the planted bugs. Half of the simulator's markets now have crowds that race for four units, and one caller in four prepares every part. In 500 seeds, about 7,300 late parts committed and 960 were refused.
