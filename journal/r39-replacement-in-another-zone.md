# R39: a replacement in another zone stayed mostly empty

**Who found it.** An independent test that checked clients' records.

**How it showed.** One of nine nodes was replaced under its name in another zone. It got about 25 of the 71 peers, and others had up to 89.

**Cause.** It cannot simply inherit them, since one zone would then have a majority of some lists. They were scattered instead, and nothing evened the fleet out.

**Fix.** The plan that moves the lost node's peers is then a rebalance.

**Test.** `root.TestAReplacementInAnotherZoneGetsItsShare`.

**Cost.** Some peers of other nodes move too.
