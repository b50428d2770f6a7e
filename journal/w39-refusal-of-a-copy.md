# W39: NOPERM for a write that had applied

An independent test of gateways lost the reply to an `ONCE`, and took away its user's right to write. The gateway sent it again, and passed on the copy's `NOPERM`.

**The cause.** Only the Go client knew that some errors come before the saved reply is looked for, and it had a list of four.

**The fix.** One table, in `wire/verdict.go`, says what each error means. Only a command's own error can be a saved reply, and after doubt any other becomes `TIMEOUT`. So `OOM` and `NOSCRIPT` for a copy now do too.

**Tests.** `gateway.TestAWriteThatMayHaveAppliedGetsItsSavedReplyOrATimeout`, and `sim.TestGateways`.
