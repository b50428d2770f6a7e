# W52: the Go example denied a sale that it had made

**Found by** an independent test of the examples. After an extension, one of two calls of `Confirm` said that the hold had ended, in about 140 sales of 4,000.

**The cause.** One read looked only for "sold", and the next only for "held". The other call's write landed between them.

**The fix.** A sale lasts, so `Confirm` looks for it last. That costs one more read when a hold has really ended. The example also wrapped the error of a failed read, so that its `ErrNotApplied` passed for the
outcome of the sale. That is now `ErrUnknown`.

**Tests.** `TestBothHalvesOfADoubleClickAreToldOfTheSale` puts the write between the reads, and `TestAFailedReadDoesNotDenyASale` fails the read.
