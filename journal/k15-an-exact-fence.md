# K15: an exact fence, and why it is not kept

## The problem

A review of the assumptions found a bug among them. A caller's own timeout comes while its write is still at the gateway. It keeps that connection, reads the key on another, and finds it free. Then the write applies. [The fence](fence-without-patience.md#what-is-still-passed) stops that, except in three cases: the two commands came close together, the key is being loaded, or one of the two does not name the key. We had argued that closing them would cost too much, but had never built it.

## What was built

We only deleted, in two steps. A command still does not wait for its own connection's unsent writes, whose order is kept by other means.

| Design | Commit | What it deletes |
|---|---|---|
| With exceptions | 9136cc9b | |
| Exact by key | 9c64da1c | The grace, and the exception for loads |
| Exact | 1374673b | Also the exception for scripts, scans and releases of claims |

The exact fence is 84 lines shorter. `sim.TestGateways` passes with it, and then excuses no pass at all.

## What it costs

```sh
go test ./lab/e2e -run '^$' -bench 'Fence$' -benchtime 1x
```

Five nodes, a gateway and the load shared four cores of a busy machine. The three ran in turn, three times. Each cell has the median and the range. The first row has no contention, so it shows the noise.

| Writes a second | With exceptions | Exact by key | Exact |
|---|--:|--:|--:|
| 200 callers, each with its own key | 22,706 (19,014–28,755) | 22,757 (18,605–23,439) | 13,622 (12,634–22,600) |
| 500 callers `INCR` one key | 26,893 (21,915–27,659) | 634 (522–1,028) | 423 (399–633) |
| 64 callers do so in pipelines of 16 | 90,740 (86,504–95,288) | 9,426 (8,163–14,174) | 6,107 (5,999–10,462) |
| 500 callers `CAS.SET` one seat | 32,543 (31,446–32,678) | 2,900 (2,594–5,797) | 3,401 (2,990–5,502) |
| 200 callers' orders take from one pool | 2,266 (2,149–2,481) | 2,265 (2,077–2,327) | 1,727 (1,520–2,342) |
| 200 callers' scripts in one slot | 8,958 (7,445–9,005) | 8,662 (4,344–9,336) | 358 (344–853) |
| 100 callers `MSET` the same two slots | 273 (267–295) | 384 (107–435) | 191 (129–391) |
| 8 pipelines of 400 `MSET`s over 1,000 keys | 5,526 (5,299–6,642) | 6,795 (4,178–7,775) | 5,193 (4,735–8,078) |

| The median read beside them, ms | With exceptions | Exact by key | Exact |
|---|--:|--:|--:|
| One key | 20 (19–23) | 520 (467–875) | 1,048 (717–1,090) |
| One key, in pipelines | 7 (7–8) | 103 (69–121) | 164 (96–166) |
| One seat | 17 (17–18) | 119 (84–123) | 143 (90–154) |
| One pool | 104 (98–110) | 101 (90–114) | 112 (92–153) |
| Scripts in one slot | 10 (10–12) | 12 (10–22) | 469 (216–518) |
| `MSET`s of two slots | 338 (312–354) | 252 (222–926) | 463 (245–583) |
| `MSET`s over 1,000 keys | 11 (10–12) | 8 (8–255) | 173 (62–188) |

The first and the last were then timed in the same way on a machine of 32 cores that ran nothing else, though its host was somewhat busy. No request failed.

| | Writes a second, with exceptions | Exact | The median read, ms | Exact |
|---|--:|--:|--:|--:|
| Own keys | 24,403 (18,701–57,381) | 21,265 (18,843–22,833) | 4.3 | 4.7 |
| One key | 34,392 (28,220–48,234) | 587 (543–624) | 15 | 834 |
| One key, in pipelines | 97,622 (85,663–131,667) | 7,983 (7,662–10,279) | 7.4 | 122 |
| One seat | 41,168 (38,005–52,266) | 3,064 (2,666–3,490) | 11 | 158 |
| One pool | 2,716 (2,540–2,932) | 2,573 (2,500–2,575) | 98 | 100 |
| Scripts in one slot | 7,516 (7,247–8,779) | 562 (555–636) | 9.5 | 333 |
| `MSET`s of two slots | 206 (169–231) | 255 (191–291) | 451 | 387 |
| `MSET`s over 1,000 keys | 7,480 (7,273–9,456) | 9,909 (5,409–10,190) | 3.1 | 3.6 |

We had expected contended `MSET`s to suffer most. Their writes do not: those already go one at a time at the nodes. It is the plain hot key that suffers, since it gets one write for each commit where hundreds shared one. Commits took only 1 to 2.5 ms on the four cores, and one run of the exact fence already failed 33 `INCR`s. With commits of 3 ms, the queue of 500 callers is longer than a command's 1.4 s.

Both exact designs also refuse a read of a key for as long as a long pipeline writes it, with no fault at all. `gateway.TestAReadHasNoPartOfADeepPipelineRefused` fails with either.

## The choice

We went back. The new failures come in plain use, to callers who do everything right, and at the very keys that a sale contends for. The old bug needs a caller who takes its own timeout for an answer. Even the exact fence would not save that one, whose write may still be in a socket, or go through another gateway. `CAS.CANCEL` does.

| Not built | Why |
|---|---|
| Delete only the exception for loads | The grace is at most 1 s, so this would close what a timeout of 2 s can meet, apart from scripts. But it is the part that refuses reads beside a pipeline. |
| Send together all writes that wait for one key | It would keep their speed, but their order only if they shared one ordered path to the leader, through retries too. That is a new mechanism. |

`gateway.TestKnownK15AReadPassesAWriteOfAKeyThatIsBeingLoaded` shows the bug.
