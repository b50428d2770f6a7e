# W71: nodes that a new root had never heard of went on selling beside it

**Who found it.** An independent test of the operator's tools.

**How it showed.** Five nodes joined while one was down, and that one was removed. The cluster was recovered from it while the five were paused, and new machines took the destroyed ones' addresses. The five woke, kept running, and sold 10 of 100 seats again under the old name.

**Cause.** [Such a node](w56-unknown-survivors.md) learned of the new era only by gossip, so only from a survivor that it still dialled. A new machine told it merely that the address belongs to a different node.

**Fix.** If the machine's era has no record of the dialler, that verdict now carries the era. A dialler of an earlier era exits with status 78 and its keys, by the same rule as in gossip. A plain "excluded" would have been wrong: a newcomer has no record either, until the news of its join arrives.

**Test.** `transport.TestANewMachineAtAnOldAddressStopsOnlyThoseThatALaterEraLeftOut`.

**Cost, and what remains.** A node of 0.3.0 logs the verdict as unknown, and carries on. So does a node that reaches nobody of the new era, as in [W1](w01-one-sided-status.md). One that exits does not tell the others.
