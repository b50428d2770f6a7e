# Limits and bugs

Release 0.4.0 listed 27 losses and wrong answers as known issues. Some could be fixed. Others had a proof in this journal that nothing could fix them, and yet stood in the same list, so a reader could not tell a fault from the shape of the system.

## The rule

A row may become [an assumption](../docs/guarantees.md#assumptions) only if etcd or DynamoDB has the same limit, the assumption says what to do, and a `TestLimit` test shows what happens otherwise. Any other row is a bug, and is fixed or listed.

| Option | Verdict |
|---|---|
| Keep every row in the README. | The bugs hide among rows that will never go. |
| Move whatever has a proof. | An earlier review found that most proofs assumed that every old program must go on working. Without that, it judged 14 of the 27 closable. |
| **Move what a respected store shares** | Chosen. It is a test that we cannot pass by argument alone. |

## The rows

An independent review looked up the evidence, except where it says "from memory". All trials are earlier ones, of one run on five real nodes with a throw-away patch.

| Row | Why it is a limit | Who shares it | What else was weighed |
|---|---|---|---|
| W7, L7: a resent write applies twice | An unnamed copy has the same bytes as a second request. | DynamoDB's SDK retries by itself, so an atomic counter can count twice, and a conditional write can fail on its own first copy. That is from third-party pages which cite AWS. | Refusing every unnamed write would refuse `SET foo bar` and all stock locks. [Guarded keys](guarded-keys.md) take away the harm to sales. |
| L8: a repeat after its `KEEP` | A store cannot remember names for ever, and the request has no date. | DynamoDB takes a `ClientRequestToken` as new after ten minutes, by AWS's SDK reference. | **It can be closed.** With a ticket from the store in each request, 359 of 359 applied once, where 360 of 360 had applied again. That costs a read for each request, and breaks every stock caller. See [cancel](cancel.md). |
| W13, W43: a write applies after its library's timeout | The store is not told the caller's deadline. | etcd's API guarantees say that a client which times out is uncertain of its operation. | `CAS.CANCEL` makes such a timeout final, and the Go client sends deadlines. |
| W63: a command without an answer was carried out | An answer can be lost after the act. | The same passage of etcd's. | The row's other parts were fixed, as in [prefer-and-rebalance](prefer-and-rebalance.md), or ended with 0.3.0. |
| L4: a hold across slots ends in parts | Each ensemble serves alone. | DynamoDB's TTL ends items one by one. From memory, **etcd does not share it**: a lease ends its keys together, in its one group. | Ending each hold by a basket would let one dead ensemble freeze seats in sound ones. Not built. |
| L55: holds end late after an outage | [Only a system clock could tell](l55-stalled-disk-and-restart.md#what-no-design-can-fix), and a wrong one would end holds early. | etcd begins a lease's TTL again at a restart or a new leader, on purpose (its issues 13294 and 9395). | That entry has seven options. |
| L10: most clocks are wrong | There is nothing else to ask. | By inference only: DynamoDB's TTL compares with the current time, and etcd has no dates. | Holds are durations, which ask no system clock. |
| L9: versions repeat after a restore | A restore cannot know what its source did later, but by the time. | etcd's revisions go back unless `--bump-revision` is given, by its page on disaster recovery. | Nothing else was tried. The test shows two restores by arithmetic, and no repeat of the source's versions. |
| L23, L14: most disks go back | No survivor knows better. In a trial, three old disks lost a sale. | From memory, Raft assumes that no disk goes back. | Neighbours could record each disk's progress, which would make most cases loud. Not built. |
| L13: a bit changes in memory | What checks it is in memory too. | From memory, etcd checks no value as it serves it. | Stock clients cannot check a checksum, and it would cover no index or lease. |
| W1: an operator vouches falsely | A dead machine and one that is cut off look alike. | etcd's `--force-new-cluster` is unsafe while old members live. That is from memory, and from text that its PR 9177 proposed. | Without a forced recovery, a lost majority would be the end. |

W13 has two causes that are Tutti's own, and both are in the assumption. A gateway lets a few unsent writes be passed, and a write may apply for 1.5 s after its hang-up, in sight of another gateway. Neither store promises any order after a timeout, so both are within what they allow.

## What the review corrected

We had written "what no store of this kind can prevent". That was untrue of L8 and L4. We had dropped W13's two own causes, W7's resend after a timeout, and L55's stalled disk. W63 had no test.

Two bugs had gone from the list without being fixed, and are back in it.

- **W41** went with the nodes' stock clients, but a gateway runs the same code. See [its entry](w41-tls-close.md#at-a-gateway).
- **L55's last sentence,** about followers that restart after a queue, is no limit. The table of lateness allows the time from the leader's last heartbeat to the election. Here the followers have taken that heartbeat in, and lose seconds from before it. They use a heartbeat only at a write, a seal or a promise, so a restart before any of those forgets it. Saving a much better reading at once should cure most of it. That is not built, since an idle follower is not ticked, and a heartbeat would have to wake its peers.

The review also found that porting the tests to gateways had weakened some.

| Test | What was lost | Now |
|---|---|---|
| The hang-up during a pause | It waited 1,500 ms, after which a gateway refuses the writes anyway. With the check of hang-ups off, it passed 3 of 3. At 100 ms it failed 3 of 3. | 100 ms, and three `hang-up-` mutants of the gateway. |
| The check of histories | `GUARDED` and `CANCELLED` passed as answers to anything. | Each needs a reason in the history: a blind write of a key that an earlier request may have guarded, or an earlier cancel. It does not ask whether the key has been deleted since. |
| The audit's dialogues | They retried a node's codes at gateways. | Each retries only its own. |
| A node's count | Any reply but a number passed. | Each outcome has its code. |

The simulator's check of lateness had also gained two excuses, for a pause and a swapped disk. With them, each of 15 planted bugs that make holds late is still caught. Over 60 seeds, `copies-lose-a-second` fails the same three with the excuses as without. Of the three mutants of hang-ups, `hang-up-before-read` passed every test of the gateway, and now has its own.

## What was not moved

The rows that a mechanism closed were deleted: see [no-watch](no-watch.md), [one-door](one-door.md), [guarded-keys](guarded-keys.md) and [remnants](remnants.md). No row about security, hangs or speed became an assumption. L45 is the clearest case: from memory, etcd resumes with a majority after a power cut, so waiting for all five stays a known issue.
