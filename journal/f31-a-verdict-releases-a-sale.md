# F31: `tutti resolve` released baskets that had been acknowledged

**Who found it.** An independent test of 0.5.0.

**How it showed.** The cell with the baskets' request keys was lost. In an earlier measurement, 104 to 152 baskets then waited for a verdict, and every one had been acknowledged. `resolve` said that nothing showed whether they took effect, advised "Otherwise: release", and freed their seats.

**Cause.** The caller is answered at the decision, before any part applies. With the home's data gone, a basket that was acknowledged leaves the same marks as one that was cancelled just before its decision.

**What we tried.** The coordinator answered only once every part had applied. In the simulator, with syncs of up to 4 ms, a basket of two ensembles then took 7.2 ms in place of 4.7, as the mean of 50 runs.
That did not close it. A resend found the saved reply at the home, and was told that it had succeeded while the marks still waited. `CAS.CANCEL` reads the same reply.
To close it, the home must withhold every reply until all parts have applied. Each order would wait for a third commit, and one whose other slot was down could not even be settled by a cancel, which is the only way to end a doubt.
That gives up a promise in ordinary outages, to guard against a wrong verdict after the loss of most disks. So we left it open as a known issue: the marks cannot tell the two cases apart, and the shop's record can. We had first called it a limit, and an independent test pointed out that it is a trade-off.

Accepting only "apply" is no answer either. It would sell seats to a fan who was told that the order had failed, as in [W30](w30-lost-decisions.md).

**What changed.** The advice was the wrong way round, and now says to apply when in doubt. Where both verdicts are allowed, `release` says that it may undo a sale, and changes nothing without `--yes`.

**Tests.** `e2e.TestRequestsThatLostTheirDecisionsWaitForTheOperator` requires the refusal. `sim.TestKnownF31AVerdictReleasesARequestThatWasAcknowledged` shows what `--yes` still allows.

**Cost.** A script that releases needs the flag.
