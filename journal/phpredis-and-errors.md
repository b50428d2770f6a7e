# Errors that phpredis cannot read

An independent test found two faults with phpredis 5.3's plain client. It opens a connection with no word of its own, just as redis-py 4, redis-rb 4, `redis-cli` and programs on a bare socket do. So any cure reaches them all, and must mislead none.

## A refused read gave `false`

The library throws on every error but those that begin with `ERR`, `NOSCRIPT` and a few words that Tutti never says. For those it returns `false`, which is also its word for an absent key. A read past one of Tutti's limits got `ERR`, so `exists` of a hundred sold seats in as many slots said no.

| Option | Why, or why not |
|---|---|
| A new code for every limit, for all clients | It changes what every program sees, the Go client and scripts included, for the sake of one library. |
| Reword every `ERR` of a silent client's read | `redis-cli GET` would no longer say what Redis says. |
| Reword a list of known limits | The next limit would be forgotten. |
| Reword all but the errors that Redis gives too | A new refusal is safe by default. Chosen, with the word `REFUSED`. |

A script may say `ERR` itself, so there only Tutti's own limits are reworded. `TestNoLibraryTakesARefusedReadForAnAnswer` sends twelve such requests through each of ten libraries.

`mget` still returns `false` in place of its array, for any error at all, as it does with Redis. That is W100. A stand-in server gave each possible reply to the three libraries that look alike.

| Reply to a failed `MGET` | phpredis 5.3 | redis-py 4 and redis-rb 4 |
|---|---|---|
| **An error** | Returns `false` | Throw it |
| An array of errors | Throws it | Return the errors as the seats' values |
| A close | Throws, with no reason | Throw, with no reason |
| The start of an array with one error, and a close | Had not returned after 10 s | Not tried |

The array gives two libraries a wrong answer for the sake of one. The close gives none, but it hides the reason from all three and from `redis-cli`, and leaves unknown the writes that were sent behind the read, which redis-py's pipelines would send again. So the error stays.

## A failed `EXEC` hung for a minute

The library takes the first line of the reply for the array's length, and then waits for one reply to each queued command. It does so with Redis too, but there `EXEC` seldom fails. Here every failover can make it.

| Option | Why, or why not |
|---|---|
| An array with an error for each command | To a program on a bare socket, an array means that the transaction has applied. |
| Null | That says "not applied", which `TIMEOUT` must not. It also hides the reason. |
| An error so long that the library's buffer cuts it into one line for each command | Its readers have buffers of different lengths, so leftovers would pass for later replies. |
| Close the connection after the error | Any program that goes on at once loses its connection, and PHP gets no reason. |
| The usual error. If the client then says nothing, the error again for each command, and a close | Chosen. |

Only the last was built. It applies only to a silent client that has sent `MULTI` and `EXEC` each in a packet of its own, which redis-py and redis-rb do not, and has not sent `COMMAND`, as `redis-cli` does at a terminal. The repeats come 1.4 s after the `EXEC`, which is as late as the gateway's promise allows. A program that was merely idle reads them as refusals of its next commands, which is true, and must connect again.

| `exec()` with a read timeout of 6 s, in one run | 0.4.0 | Now |
|---|---|---|
| A full cluster | 6 s, "Connection closed" | 1.4 s, `OOM …` |
| No majority | 7.4 s, "Connection closed" | 1.4 s, `NOTAPPLIED …` |

The close had a side effect, which a test of `WATCH` caught. After a refused `WATCH`, the library's first transaction failed, it connected again, and its second transaction ran. So such a connection's commands are now refused as they are queued, and nothing is left to wait for.

The close also raced with the library's next command, which then failed, or under a tracer sometimes hung for its whole minute. So on Linux the repeats and the close leave in one packet. A proxy in between can still part them.

A transaction inside `pipeline()` is sent whole, as redis-py's is, and so gets no repeats.
