# S81: a wait whose caller had gone read its key without a pause

**Who found it.** An independent test of the clients.

**How it showed.** A client sent a long `CAS.WAIT` to a gateway and hung up. One such wait used 1.4 cores until its time was up, and 8,000 cut another client's writes from 601 a second to 13. Release 0.3.0 has it too.

**The cause.** The loop of a wait left it to its read to notice that the context had ended. The Go client's read does, but a gateway's cannot be cancelled, and succeeded. Every pause then returned at once.

**The fix.** The loop looks for itself. We read the other loops that pause in this way, and each has a check of its own.

**The test.** `client.TestAWaitEndsWithItsContextEvenIfItsReadsSucceed`. The fix costs nothing.
