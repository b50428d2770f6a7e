# W49: an error's text made a library send a pipeline again

**Found by** an independent test of scripts. A script refused with "ERR Client sent AUTH, but no password is set", which redis-py takes for a broken connection. An `INCR` in the same pipeline counted four times.

**The cause.** The list of phrases that a script may not begin an error with had only two of those in redis-py's table.

**The same mistake elsewhere.** We read how go-redis, rueidis, ioredis and node-redis compare errors. ioredis acts on "Connection is closed.". And go-redis sends a pipeline again if "-READONLY You can't write against a read only replica"
is *anywhere* in its first error. That needs no script, since an unknown command's error quotes its arguments. It counted four times too.

**The fix.** The list has the other phrases, and a test takes them from redis-py's own table, so a new version's additions fail it. `wire.Output.Error`, which writes the errors of commands and scripts, puts that word in lower case.

**Not chosen.** Putting "script error:" before every `ERR` that a script words needs no list. But it would change the replies of every script that passes a command's error on, which are Redis's today.

**What it costs.** One search of each error's text.

**Tests.** `clients.TestAScriptCanForgeNoErrorThatRedisPyKnows`, which listed nine texts before, and `clients.TestAnErrorThatQuotesItsInputMakesGoRedisSendNothingAgain`.
