# W53: the basket examples said NOTAPPLIED of a sale

**Found by** an independent test of the examples. In an outage of 35 s, 11 of 64 confirms that raised `NOTAPPLIED` had sold their seats.

**The cause.** `submit` raised the error of its last copy, though the first had been answered `TIMEOUT`.

**The fix.** Only the first copy's error is passed on, and only if it lasts. Anything else is `OutcomeUnknown`, after which the caller repeats the step. `hold` and `confirm` can now be repeated, since they read the basket's key
after a refusal or `OOM`. That costs one read for each refused hold.

**The same mistake elsewhere.** `confirm` in the two small box offices passed on the `NOTAPPLIED` of a read, or of a copy that the library had sent. It now says that the seats may have been sold.
We first turned ioredis's resending off instead. The audit's program, which relies on it, then failed, and the example was right only with that setting.

**Tests.** `clients.TestABasketNeverDeniesAStepThatItHasMade` and `clients.TestAConfirmThatFailsDoesNotDenyTheSale`, each in both languages.

## Clients that decode replies differently

A later independent test gave the two baskets clients with other options. With redis-py's `decode_responses`, a repeated confirm denied its own sale, since text never equals bytes. With ioredis's `stringNumbers`, every refusal passed for a success, since the text "0" counts as true. Both now convert what they are given. The other examples make their own clients. `clients.TestABasketIsRightHoweverItsClientDecodesReplies` failed for both before.

A third test found the same with ioredis's `keyPrefix`, which reaches only the keys of commands that the library knows. The basket wrote with `CAS.DO` and read with `GET`, so it read another key. It now uses only Tutti's own commands, and that test gives it a prefix too.
