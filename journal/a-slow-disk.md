# A leader whose disk is slow

A write needs any three disks, so one that stalls should not show, even if it is the leader's. This benchmark sends 500 orders, holds and reads a second to five nodes, and spoils one node's syncs after a calm start:

    go test ./lab/e2e -run '^$' -bench SlowDisk -benchtime 1x

These are single runs on five busy cores, so the calm figures are poor too.

| p99 in ms: calm, and then with the bad disk | Order | Hold | Read |
|---|--:|--:|--:|
| It stalls for a tenth of each second | 44; 50 | 21; 24 | 16; 17 |
| It makes three syncs a second, and its node is set aside | 37; 33 | 19; 16 | 15; 11 |

## The handover was what hurt

On separate machines, a node that led all 4,096 ensembles hid its slow disk for four seconds. Then it was set aside, and orders waited for 2.4 to 4.7 s.
We guessed that its releases waited for its own sync, and then that it was reading cold code from that disk. Both were wrong: releases wait for nothing, and it had no page faults.

A profile showed the cause. A node hands over 1,500 ensembles a second. Every leader that had yet to get its turn chose an heir at each tick, with all the node's locks held, and only then found that it must wait.

| Option | Result |
|---|---|
| Book each a turn | Not built. It would put the shared throttle a second in debt, and hold up the node's seals. |
| **Each asks again after a delay of its own, of up to 100 ms** | With all the leaders on that node, the orders' p99 fell from 130 ms to 44 and 45, and the longest from 162 to 81 and 67. Those are one run before and two after. |

On separate machines, plain holds then no longer stalled, but orders still took 3.1 s in one trial of two. That is L93.

The same applies when such a node is drained or stopped. The last handovers can now end up to 100 ms later.
