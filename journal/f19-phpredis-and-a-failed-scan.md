# F19 and W100: phpredis misread a failed `SCAN` or `MGET`

**Found by** an independent test (F19). W100 was a known issue.

**How it showed.** One `SCAN` got an error, such as `PREFIXCLOSED` while an old show was being deleted. phpredis 5.3 returned `false`, and from then on gave each call an earlier call's reply. Four fans were told that they held a seat of Bob's. A failed `mget` returned `false` too, so a seat map showed every seat as free.

**The cause.** The library reads only the first byte of a reply to `SCAN` that is no array, and throws at no error of either command. Redis hardly ever refuses them. Tutti does, in any outage.

**The fix.** The gateway closes the connection in place of the error, if the client has not named itself, wrote the command in capitals, and has nothing else under way. [The decision](closing-for-phpredis.md) has the options. The gateway logs the error's word once.

**The tests.** `clients.TestEveryLibraryThrowsAtEachKindOfErrorAndKeepsItsPlace`, and `gateway.TestOnlyAnMgetOrScanThatIsAloneAndMayBePhpredissEndsItsConnectionWhenItFails`.

**What it costs.** redis-py 4, `redis-cli` with a command on its line and programs on a bare socket no longer hear why such a command failed, and learn of the failure 0.1 s later. `HELLO 2` restores the error.

**What is left.** phpredis returns `false` for any error of a feed's commands, and keeps its place. We left that: `false` is no answer of theirs, no entry is lost by it, and a close would hide `FEEDGAP` from redis-py 4, which can act on it.
