# What the fixes of 0.6.0 cost

The fixes of losses and double sales were timed together, at 28fa475b, in turn with 0.5.0. Each figure is the median of three runs, with the range in brackets. Five nodes shared 16 cores of a quiet machine, and no answer was wrong.

    cd bench
    go run ./shop -tutti BINARY -clients rueidis -rates 2400,4800
    go run . -tutti BINARY -runs 1 -systems tutti -duration 15s full peak-writes

| | 0.5.0 | 28fa475b |
|---|--:|--:|
| 2,400 orders a second: p50, ms | 8.6 (8.3–9.2) | 7.7 (6.8–7.9) |
| p99, ms | 34.7 (33.9–37.3) | 28.5 (24.4–30.1) |
| requests that had to be sent again | 0 | 3 (2–3) |
| 4,800 orders a second: won | 3,119 (3,113–3,134) | 3,099 (3,080–3,102) |
| p50, ms | 21.0 (20.7–27.2) | 19.5 (13.6–19.8) |
| p99, ms | 99 (80–120) | 114 (80–143) |
| requests that had to be sent again | 0 | 61 (60–87) |
| Full on-sale: hold p99, ms | 8.7 (8.1–8.7) | 10.1 (7.9–10.4) |
| read p99, ms | 6.3 (5.8–8.1) | 7.3 (5.2–10.1) |
| Peak of writes, thousand a second | 429 (416–457) | 451 (426–486) |

**One cost is clear: rueidis now gets errors in this sale.** It sees a single server, and so spreads its orders over four connections where it used one. The likely cause is that each connection then takes a sold-out pool's units for its own, which is the known issue L90. The errors' kinds were not recorded. All those requests were answered when they were sent again.

The full on-sale's p99 was worse in two runs of three. The ranges overlap, the nodes' CPU for a request is the same (6.6 µs), and the load generator's own lag was higher in just those runs. So no cost is shown there, but none is ruled out.

The gains were not looked for, and nothing was tuned. Each bug's entry has the costs that are its own, such as [the two more rounds of an import](jobs-that-are-remembered.md).

The full on-sale was timed again at d9487505, in five runs of 12 s in turn with 0.5.0. Its hold p99 was 8.1 ms (7.2–8.8) against 7.7 (7.2–9.3), and its read p99 5.6 (4.4–7.6) against 5.6 (4.7–7.4). Both follow the load generator's own lag from run to run, so the difference above was noise.
