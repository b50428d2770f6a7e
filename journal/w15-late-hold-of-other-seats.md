# W15: the box office gave away a seat that it had sold

**How it showed.** An independent check froze one of two web servers just after it had written Ann's wish for the two best seats. The other server held seats 10 and 11 for her. The hold ran out, and Bob bought seat 11.
The first server then woke, and held seats 9 and 10. When Ann's order was cancelled, Bob's seat was deleted with hers, and was sold again, in 7 trials of 9. It took holds of 2 or 8 s, since the woken request must still be within its 10 s.
The store did as it was told throughout. 47501fc has the same code.

**Cause.** The box office looked only at a hold's first seat, because a hold's seats change and expire together. But the script's receipt ends with the hold, so a late copy of the request gives the same id to the best seats of
its own time. The first seat then had Ann's id, and the second did not.

Two more routes came to light while the test was written. Had Ann paid, Bob's seat would have become hers. And a payment that was frozen before it read the seats could pin a late hold after the order had been
forgotten, which kept those seats off sale for ever.

**Fix.** Every step now looks at every seat. A hold is pinned only if all its seats have its id, and only seats that have it are freed or marked sold. A payment checks that its order is still being paid after it has read the seats, and before it pins them.
[The pattern](../docs/orders.md) says both.

Refusing a late hold by the clock was rejected, since a process can freeze just after it has looked at the clock. Keeping the hold's version in the order would do too, but a restore changes every version.

**Tests.** `TestALateHoldOfOtherSeatsHarmsNobodysSale` and `TestALatePaymentDoesNotPinALateHold`, in `examples/boxoffice`, fail without the fix.

**Cost.** A payment makes one more read for each hold. That was not timed.
