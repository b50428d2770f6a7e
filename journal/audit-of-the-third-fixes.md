# The audit of the third fixes

Independent checks attacked 6d77daa on real processes, each with a load and a checker of its own. Others then read each fix, and tried to break it. All runs were on a few cores of one machine, beside other work.

## What the checks found

| Part | What was checked | Found |
|---|---|---|
| The core | 47 runs, with about 16,000 faults and 22 million replies. They had lists of 1 to 9 peers, leases of 50 ms to 2 s, clocks that were centuries off, power cuts of real ext4 and XFS, and about 990 damaged stores. | nothing new; but it suspected [W20](w20-a-shared-token.md) |
| Clients and connectors | 2.4 million operations under about 300 faults, 700,000 pipelines and transactions of stock libraries, and the box office under 211 faults | [W15](w15-late-hold-of-other-seats.md), [W18](w18-scattered-pipelines.md), [R13](r13-huge-writes-at-a-gateway.md) |
| The operator's tools | 479 episodes of commands under faults, with 1.24 million writes | [W16](w16-restore-advised-a-wipe.md), [W17](w17-commands-to-another-cluster.md), [S21](s21-backup-from-the-future.md), [S22](s22-volumes-mounted-one-by-one.md), [S23](s23-the-authority-ends.md), [R12](r12-small-faults-of-the-runbook.md); it suspected [W19](w19-late-batch-of-a-restore.md) |

The loads showed no lost write or stale read, but for W18's pipelines. The other finds came from reading the code for a way in, and then taking it.

**Most first fixes were broken by their check.** Those of W17, W18, S21, S22, R2, S3 and U3 needed a second or third version, and that of W5 a fifth. Each file says how.

## The audit

| Commit | `test/audit/run` with | Requests | Faults | Broken |
|---|---|--:|--:|---|
| 6d77daa | `-seed 270600` | 5.8 million | 215 | P46: one large write of a flooder was answered after 1.61 s (a part of [S8](s08-flood-of-large-writes.md) that has since been fixed) |
| 7527471 | `-seed 270700` | 5.2 million | 215 | none |
| e7a4050, after the last fix | `-seed 270801` | 5.2 million | 215 | none |

Each reached every promise. As before, B3 held only but for a stock client's own timeout, and the audit does not take the open routes to P42.

## Other fault tests that failed on the way

- Two of the core check's runs left an ensemble down on nearly full disks, after restarts and a wipe. By the logs that is [A13](a13-no-room-for-a-second-copy.md), which is open.
- `sim.TestHardships` failed for seeds 61300181 ([S2](s02-elections-on-slow-disks.md), since fixed) and 61302123 ([S3](s03-leader-that-cannot-repair.md), open).
- `sim.TestSeeds` failed for seed 2027724455, of 30,000 at f70fe91 ([R7](r07-stuck-leader-gives-way-late.md), open).
- In full runs of the tests, `operate.TestGrowAndShrink` failed once ([T12](t12-recorded-before-it-runs.md), fixed), and `fleet.TestARollingRestartFailsNoRequest` once ([T4](t04-starved-clients.md), open).
- On three cores, the audit's floods broke P64 several times. That is the open part of [S8](s08-flood-of-large-writes.md).
- While [T11](t11-a-confirm-that-was-sent-twice.md) was being traced, the audit's episodes ran in orders of our own. A second `full` reported P13, because the check had left its key behind. Once `slowsubscribers` reported P64: 25 requests failed at once on connections to the node that the episode before it had killed.

## What the fixes cost in speed

The commits ran in turn on a 32-core machine, by [the same commands as before](audit-after-the-first-fixes.md#what-the-fixes-cost-in-speed). These are all the runs, in order. The first batch did not keep its figures for the full load, and the second had no freezes.

| | 47501fc | 24efdb0 | 47501fc | 7527471 |
|---|---|---|---|---|
| Hold p99 at the full load, ms | | | 24, 51, 14 | 19, 16, 17 |
| Peak of winning writes, thousands a second | 151, 157, 161 | 149, 150, 155 | 147, 145, 158 | 146, 146, 149 |
| Requests that failed at that peak | 95, 111, 107 | 0, 29, 140 | 145, 700, 169 | 3, 0, 4 |
| Worst outage of six freezes among ten nodes, ms | 262, 289, 261 | 296, 277, 265 | | |

The peak of writes was lower in five pairs of six, by 3% on average. The rest cannot be told from noise.
