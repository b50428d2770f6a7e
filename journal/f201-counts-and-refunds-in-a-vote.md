# F201, F202: votes that got a release refused

**Who found it.** An independent test of [the fix of F44](f44-a-moving-hold-passed-max-writes.md).

**How it showed.** At `--max-writes`, about 35 of 40 requests that ended 20 holds and made 7 got `OOM` (F201). With three of five nodes upgraded, so did 35 to 48 of 200 partial refunds (F202).

**Cause.** A vote had three bits for its count of holds, and took seven for any number. And a home of 0.5.0 did not know the flag by which newer leaders vote for a claim that shrinks.

**Fix.** The count is exact. A new field would have had to wait for ever, since gateways of 0.5.0 read votes even after the upgrade is final. So it goes where a look has its size, which a prepare leaves at zero. Below cluster version 4, a leader votes for a shrink as 0.5.0 did.

**Tests.** `sim.TestALargeRequestPassesTheLimitExactlyIfItEndsMoreHoldsThanItMakes` and `sim.TestAClaimThatShrinksPassesItsLimitUntilAnUpgradeIsFinalized`.

**Cost.** Until the upgrade is final, claims that shrink across slots pass the limit without a bound, as in 0.5.0.
