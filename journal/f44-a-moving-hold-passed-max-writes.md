# F44: a hold that moved passed `--max-writes` ninetyfold

**Who found it.** An independent test of 0.5.0. The manual admitted it.

**How it showed.** A user had 40 holds and a limit of 50 writes a second. Each request deleted a hold, made another and sold a further seat. Up to 37,000 applied in 6 s, where 413 were allowed (an earlier measurement).

**Cause.** Any request that ends a hold was exempt, so that no payment is refused. But such a request could make the hold that exempted the next.

**Options.**

| Option | Verdict |
|---|---|
| Exempt a request only if it ends more holds than it makes | This was the first guess. But any key with a timer is a hold, so it refuses the payment of one seat that leaves a receipt with a timer. Two tests demand that those pass at any rate. |
| Exempt confirms, and not releases | A chain of confirms that each make the next hold is just as endless. |
| Mark in the store each hold that an exempt request has made | It is exact, but changes a format. Across slots a part is prepared before its home knows whether the user is over its limit. |
| **Let such requests borrow** | Chosen. |

No single request shows whether it is a payment or a link of a chain. What differs is their number: there are at most as many payments as there were holds.

**The first fix refused payments.** It lent to every request that ends a hold and makes one. The debt fell at the node's part of the limit, and the credit went by the user's own holds. An independent test found two ways in which that refused payments that 0.5.0 accepts, and two ways round it.

| | What happened | Why |
|---|---|---|
| F134 | 52 to 69% of payments with timed receipts got `OOM`, while new holds passed | All request keys had one tag, so one node decided every payment, with only its part of the limit. |
| F132 | 844 of 1,000 such payments got `OOM` | The seats lay under another user's prefix, so they gave their writer no credit. |
| F131 | Eight holds with a `RESERVE` of 1 MiB let 39,000 moves through | Holds are estimated from bytes. |
| F130 | A claim could shrink by one for ever, as in 0.5.0 | Shrinking counted as winding down, though it uses up no admitted request. |

The wrong guess was that one estimate could be both tight enough for moves and loose enough for payments. A refused payment is worse than a passed limit, so the two are now kept apart.

A second independent test then found three more faults.

| | What happened | Cure |
|---|---|---|
| F180 | During an upgrade, 15% of payments with timed receipts were refused, since the votes of 0.5.0 do not say that they confirm. | The old rule holds until cluster version 4. |
| F181 | Two claims swapped a timer while one shrank, and the shrinking hid the new hold. | Holds are counted apart from all else. |
| F182 | A release of four holds was refused for its one timed record, which was alone in its slot. | Votes count their holds, and the coordinator adds those up. |

**Fix.**

- A request that ends holds, and makes fewer, stays exempt. So does one that only deletes.
- One that confirms a hold and makes as many may borrow a write, and so may one that shrinks a claim. The debt falls at the whole limit's rate, which is the fastest that holds are admitted. It may rise by one for each hold that the node had, of any user, when nothing was owed.
- Any other, such as a move, is an ordinary write. Refusing it leaves the fan her old hold.

A vote's summary of its slot has five more of its eight bits in use. The coordinators of 0.5.0 join those summaries without looking, so through them F182 remains.

**Tests.** `sim.TestNoChainOfRequestsPassesTheLimitOfWritesForLong` and the four tests that follow it, with planted bugs whose names begin with `quota-`.

**Cost, and what is left.** A payment that deletes its one hold, sells under another key and leaves a timed receipt is the very shape of a move, and is now limited. A chain of confirms gets the limit once more at each node, and a generous burst (`sim.TestKnownF131AChainOfConfirmsBorrowsForWhatHoldsReserve`). One admitted request may still make many holds, each of which pays for an exempt request. An exact rule needs each hold to record whether the limit has admitted it.

A third independent test found [two more refusals](f201-counts-and-refunds-in-a-vote.md).
