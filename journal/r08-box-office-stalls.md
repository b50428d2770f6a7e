# R8: five ways in which the box office stalled

| How it showed | The cause | The fix | The test, in `examples/boxoffice` |
|---|---|---|---|
| With six tabs open, Pay was never sent | Each tab kept an event stream, and a browser has six connections to a host | The page polls for the map | `TestAFanWithManyTabsCanPay` |
| After a proxy's 502 the map never came back | A browser gives up an event stream at such a status | The same | `TestThePageTellsTheTruthThroughABadProxy` |
| It would not start while the database was down | It made the tables before anything else | That is tried in the background, and only the consumer waits for it. A new temporary cluster still needs the database first, to see that it has no orders | `TestSellingStartsWhileTheDatabaseIsDown` |
| A request whose body never came was held for ever | Only headers had a time limit, for the streams' sake | Whole requests, replies and idle connections have one | the same |
| Killing it left six processes | Nothing told `tutti dev` | On Linux the kernel now does | `TestKillingTheBoxOfficeLeavesNoProcess` |

Each test fails without its fix.

**The cost.** A tab asks for the map five times a second, at about 1.4 KB each, even when nothing changes, and sees a change up to 0.2 s later. A killed box office still leaves its temporary directory.
