# An audit of 0.5.0

An independent audit ran `lab/audit/run -seed 1100819` once on 095d6031. Its 36 scenarios recorded 7,879,141 requests under 296 faults, in eight minutes on 24 cores of a shared machine. It upgraded from 0.2.0, 0.3.0 and 0.4.0.
**It saw no promise broken.** It was not run with `-tls` or `-plain`.

| Verdict | Count | Of [the 160 promises](../lab/audit/promises.md) |
|---|---|---|
| Held | 148 | All but those below. The list says where only a part is checked. |
| Held, with the documents' exception | 1 | B3. In 19 scenarios a write may have applied after a stock client had given up on it. |
| Broken | 0 | |
| No verdict of their own | 2 | P128 and P131, whose failures would be reported as P113 and P79. |
| Not reached | 9 | P141 to P146, a feed's gaps and room (P152, P153), and the room that is kept for smaller users (P155). |

"Held" speaks only of this run. The [known issues](../README.md#known-issues) break promises by routes that it does not take. The harness itself stood still for 2 to 6 s in all in each of four scenarios, and such time is taken off its limits.

The audit gained the scenario `sellers`, and no existing check was changed. Its three stories cover parts of seven new promises:

- Two groups of a feed got 30,428 entries, which were exactly the seats' histories, through kills, freezes, a partition, a power cut and a drain.
- A delete and an import were each killed half done, and the power was cut. No read saw half the show, and a second run finished the job.
- A user stayed within its limit on memory through elections, a repair and a power cut, and could still confirm, release and delete.

The first two stories reported each of the [three bugs that were planted](../lab/audit/README.md#what-it-does) to try them. None has tried the third.
