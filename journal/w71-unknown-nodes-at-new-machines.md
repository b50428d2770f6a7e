# W71: nodes that a new root had never heard of went on selling beside it

**Who found it.** An independent test of the operator's tools.

**How it showed.** Five nodes joined while one was down, and that one was removed. The cluster was recovered from it while the five were paused, and new machines took the destroyed ones' addresses. The five woke, kept running, and sold 10 of 100 seats again under the old name.

**Cause.** [Such a node](w56-unknown-survivors.md) learned of the new era only by gossip, so only from a survivor that it still dialled. A new machine told it merely that the address belongs to a different node.

**Fix.** If the machine's era has no record of the dialler, that verdict now carries the era. A dialler of an earlier era exits with status 78 and its keys, by the same rule as in gossip. A plain "excluded" would have been wrong: a newcomer has no record either, until the news of its join arrives.

**Test.** `transport.TestANewMachineAtAnOldAddressStopsOnlyThoseThatALaterEraLeftOut`.

**Cost, and what remains.** A node of 0.3.0 logs the verdict as unknown, and carries on. So does a node that reaches nobody of the new era, as in [W1](w01-one-sided-status.md). One that exits does not tell the others.

## It came back at the second refounding

An independent test of recovery ran the same story on a cluster that had been recovered once before, and 7 to 22 of 100 seats were sold twice. The verdict carried the era in its one byte, capped at 127, on the guess that eras count refoundings. They are Unix seconds, so the verdict always said 127, which is later only than era 0. The test had used eras 0 to 2. The whole era now follows the verdict, under a checksum of its own. Release 0.3.0 reads only the verdict, and carries on as before. The test has cases with real eras, and the first of them failed on the old code.
