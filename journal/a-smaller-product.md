# Can the product be as small as 0.4.0?

**The problem.** The aim for 0.5.0 was a product no larger than 0.4.0, with all the new features, and only by deleting mechanisms and duplicates. The count is of Go files without tests, the lab, the benchmarks, the demo and the examples. 0.4.0 has 92,491 lines. This work began at 106,505, of which 83,049 were code, 12,735 comments and 10,721 blank.

**The answer is no.** Deleting duplicates gained 122 lines, and splitting what had two jobs cost 256. The aim is missed by about 15,000 lines, and we found no way to it that keeps every feature and promise.

## Where the 14,014 lines had come from

| Packages | Lines | What they bought |
|---|--:|---|
| `recorder`, `consumer`, `feed` | +2,542 | Feeds with consumer groups |
| `bulk`, `admin/backup`, `admin/operate`, `cmd/tutti` | +2,548 | Mostly import, export and delete of one show |
| `admission`, `client`, `mux` | +2,494 | Frames, orders that overlap on one connection, and the window |
| `table`, `kv`, `marks`, `basket`, `participant` | +2,571 | Guards, cancel, tickets, locks, closed prefixes |
| `core`, `ensemble`, `lineage` | +1,663 | The features' hooks, and knowing an old disk |
| `root`, `placement`, `meta` | +1,384 | Zones, plans within room, heat |
| `quota` | +758 | Limits for each user |
| `resp`, `allegiance`, `announce` | -1,206 | What went with forwarding, steering and `WATCH`, less what `resp` gained |
| The rest | +1,260 | |

So the mechanisms that this release removed had already been deleted with their code. To reach the aim, one would have to leave out about all of the table above.

## What we searched with

| Method | What it found |
|---|---|
| `deadcode` on the command | Seven functions, of about 50 lines. The simulator or tests use each. |
| Every function, constant and field that the product does not use, read or set, by the type checker | Two unused methods. The rest serve the simulator, satisfy an interface, are keys of maps, or mirror a structure of the kernel's. |
| `unparam`, and staticcheck's unused code | Six small cases. We removed one parameter. |
| Runs of five or more like lines | 267 pairs. Of the 70 longest, nearly all are imports, lists of errors or fields. One was a real copy, an HTTP server's settings. |
| Coverage of `internal/protocol`, by the simulator's sample and the tests of those packages, `command`, `resp` and `node` | 96.1% of statements. The functions that never ran are mostly those that only a real process or client calls. We saw no rule that is left over. |
| Gates on cluster versions 1 and 2 | None. What mentions an old release reads its stored forms, or tells its operator what to do. |
| Reading all of `resp`, `gateway`, `client`, `admin`, `operate` and `server` | The duplicates below. We did not read `ensemble`, `core` or `store` through. |

**Our wrong guess** was that packages of 6,000 to 10,000 lines, written in a hurry, must hold thousands of lines of leftovers. They are long because each of many promises has its own few dozen lines, and a test.

## What each change did

| Change | Lines |
|---|--:|
| One way to wake a goroutine (nine copies), to keep a recent answer (three), to ask many nodes (four), to encode a request, to set up an HTTP server, to read its credentials, to split an address and to borrow for a reply. The client's skipping of RESP3, which frames had made needless. Two unused methods. | -107 |
| One way for a gateway to ask an ensemble's leader, for `SCAN`, `DBSIZE` and `FLUSHALL` | -11 |
| Methods in place of 17 functions in `core`, `ensemble` and `node` that only dodged the cap on methods | -4 |
| Splitting `resp` | +247 |
| Taking `printer`, with 22 methods, out of `operate.Operator` | +9 |
| Familiar names | 0 |

## Splitting `resp`

| Option | Outcome |
|---|---|
| Three packages: the connection, a node's side and a gateway's | Each side uses most of the connection's fields on every request: its output, its budget, its replies and the request in hand. All of those would be exported, so the boundary would hide nothing. Not built. |
| **Take out what needs no connection, and name the other files by their side** | `streams` (430 lines), `monitor` (371), `describe` (289), `budget` (268), `scan` (165), `turns` (137) and `tunnel` (123) are packages. `resp` fell from 10,248 lines to 8,567, of which 2,137 are in files named `node…`, and 1,428 in `gateway…`. |

Logins and subscriptions stayed, since they wait for the connection's earlier replies, and change its session. An independent comparison of 25,000 commands before and after found one difference: `COMMAND` no longer called `XPENDING` read-only. That is mended, and has a test.

## The largest types

With the cap gone and its dodges undone, the counts are higher, and true: `admin.Server` has 83 methods, `resp.conn` 80, and `operate.Operator` and `core.Core` 76 each.

| Type | Why it is not split further |
|---|---|
| `admin.Server`, `operate.Operator` | They have a method or two for each path or command, and little state. The judging of reports is a type of its own already. |
| `kv.Txn` | Pools, replies, tickets and turns are separate views already. What is left reads or writes the one list of changes. |
| `ensemble.Peer`, `core.Core` | Their embedded structs, such as `following`, `copier` and `reporter`, each own some fields and one job. They do point back at their owner. Naming them in each call would change hundreds of lines and planted bugs, and no dependency. |

## What we looked at and kept

| Part | Why it stays |
|---|---|
| The gateway's short path for pipelined reads, and the prefetching | They are duplicates of the ordinary path in meaning, and were built for measured gains. We did not measure them again. |
| Three searches for the node with the newest users, in the client, the gateway and the command line | They ask over different connections, and believe a single refusal at different times. |
| The reader of 0.1's and 0.2's stores, and old timers | Every earlier release's data must open. |
| The client's list of commands that only read | Taking it from `command.Spec` would link the store's transactions into every application. A test compares the two. |
| Reading times as people type them | No library that the product has does it, and the refusals of doubtful input are the point. |
| `ensemble/stranded.go`, `room.go` and `hollow.go` | An earlier study estimates that two redesigns would delete 650 lines of them. Each changes behaviour, and neither was built. |

## Names

| Before | After | Why |
|---|---|---|
| `admission.Ticket`, `admission.Order` | `Permit`, `Turns` | A ticket is a request's leave to commit, and an order is a sale. |
| `root.Fence` | `Precondition` | The fence is a gateway's. |
| `Usher`, `petition`, `inquest`, `gallery`, `chronicler` | `Sequencer`, `rootRequest`, `orphanSearch`, `overviewCache`, `activityLog` | They were private words, as were the next. |
| `sheaf`, `rearguard`, `scout`, `detours`, `plea` | `block`, `placeholder`, `revisionProbe`, `delays`, `admitRequest` | |
| `card`, `brevity`, `volley`, `errand` | `profile`, `scriptShare`, `replyBatch`, `task` | |

*Lane*, *place* and *pass* still have several meanings each.
