# L70: eight tests passed whether or not their bugs showed

A review found them. They used `knownbug.Allow`, because their bugs showed only by chance. That function is gone.

| Bug | How its test shows it now |
|---|---|
| R22 | [Scripts of its causes](r22-stalls-on-slow-disks.md) replace four seeds. |
| S19 | In the simulator, each message costs its sender 4 ms. With 100 ensembles on five nodes, a storm ended after 0.9 s at 0.5 ms and after 6.3 s at 1 ms. At 2 and 4 ms it had not ended in 30 s. |
| T4 | In the simulator, every node pauses for ten times as long as it runs. The longest outage in two minutes was 3.6 s with pauses of 200 ms, 14.7 s with 300 ms, and the whole time with the test's 400 ms. No test shows the part that a starved Go client plays. |
| R12 | The old cluster passes its limit with one write of 3 MiB, and the restore sends one batch at a time. |
| R18 | A value of 1 MiB cannot cross a link of 256 kbit/s in a request's 30 s. The failure with small values at 1 Mbit/s has no test now. |
| S8 | The flood widens from 128 to 1,024 connections until a hold fails. With 128, from 4 to 31 holds failed in each of four runs. |
| A21 | The test is as it was. It showed the bug after 7.5 to 7.9 s in each of four runs. |
| A16 | It was dealt with separately. |

The tests of S8 and A21 still use real processes, so they are very likely to show their bugs, but not certain to.
