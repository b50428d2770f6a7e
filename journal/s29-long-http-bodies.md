# S29: sixteen HTTP requests took gigabytes

**Found by** an independent test of the limits on memory.

**How it showed.** With the read password, sixteen requests to `/v1/ok-to-stop`, each a list of five million empty names, made a node grow by over 3 GiB.

**Cause.** Every path took the 16 MiB that only metadata between nodes and a restore's batches need. Three bytes of JSON become sixteen of a slice, which grows by copying.

**Fix.** The limit is set where a path is given its role, so a new path cannot lack one: 64 KiB for a reader's, and 1 MiB for an admin's. Only an import keeps 16 MiB. A longer body gets 413.

**Test.** `server.TestALongRequestIsRefusedBeforeItIsDecoded`.

**Cost.** One `ok-to-stop` can name about a thousand nodes with the longest names. An admin can still take gigabytes with hundreds of imports at once.
