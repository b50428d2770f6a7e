# Two more faults of scripts

An independent test suspected both from reading the code. Each was then shown by a unit test, and not on a cluster.

**A script could forge `LOST` and `CANCELLED`.** Those words were left free because no Redis library acts on them, but the Go client does. A script's own `LOST` came out as `ErrLost` with an unknown outcome, and its `CANCELLED` as `ErrRequestCancelled`.
As the first word of a script's error, they now get `ERR script error:` before them, like the other words that clients act on. `GUARDED` stays, since a script passes that on from its commands. `script.TestErrorsCannotBeForged` has both words.
The cost is that a script which used one as its own code must choose another.

**A script without keys could pass an earlier basket of its connection.** Under `ONCE`, or in a transaction with other commands, it runs in their slot, and can use any key there. A gateway counted a script as using its slot only through a key that it named.
`Call.AddTo` now takes the slot from the request's key, or from the transaction. `command.TestAScriptWithoutKeysFollowsABasketOfTheSlotInWhichItRuns` fails without that. Such a script now waits as any other does.
