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

**Fix.** A request that ends holds, and makes fewer in each slot, stays exempt. One that ends holds and makes as many may borrow a write. The user may owe one for each hold that it had on the node when it last owed nothing, and the debt falls at the limit's rate. Holds are estimated from the bytes of the user's timed keys, which errs on the generous side.

A vote's summary of its slot gains one bit. The coordinators of 0.5.0 join those summaries without looking, so they pass it on, and a home of 0.5.0 ignores it.

**Test.** `sim.TestHoldsThatMoveAreLimitedButEveryHoldCanBePaid`, with the planted bugs `quota-lifted-by-a-move` and `quota-credit-grows-by-borrowing`. The independent test's run now gets 624 requests through in 6 s. That is over the 413, since each of five nodes lends for all 40 holds, once.

**Cost, and what is left.** In a cluster of several cells, a payment's home may have few of the user's holds. Payments with timed receipts then get only the limit's rate there, though ahead of new holds. One admitted request may still make many holds, and each of those pays for one exempt request.
