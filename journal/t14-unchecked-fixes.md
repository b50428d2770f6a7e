# T14: four fixes had no test

A review of the journal found them. Each now has a test, which was seen to fail with the fix taken out.

| Fix | Test |
|---|---|
| [A gateway counts a suspend as a pause](l11-stuck-hang-up.md) | `gateway.TestASuspendCountsAsAPause` |
| [A Go deadline holds across a step of the clock](s36-late-deadlines.md) | `client.TestADeadlineByTheTimeOfDayHoldsAfterTheClockHasBeenSet` |
| [No ballast is counted outside Linux](x12-exit-statuses-of-disks.md) | `store.TestRoomThatIsSaidToBeAllocatedIsOnTheDisk` |
| [A lost node cannot tell a survivor that it was removed](w56-unknown-survivors.md) | `transport.TestAfterARecoveryOnlyANodeOfTheNewEraCanSayThatOneIsRemoved` |

We had believed that a Go program cannot make a time whose two clocks disagree. It can, by setting a private field, and `lab/clockstep` checks the result through the public methods. Setting the real clock would disturb the whole machine, and a fake clock in the product would not test what package `time` does.

The rule for the ballast was in a file that Linux does not build. It now takes the system's name, and the test gives it a file that allocates nothing. It has still not run on macOS.
