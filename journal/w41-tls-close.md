# W41: TLS's close was not taken for a hang-up

In an independent test, redis.asyncio timed out on a hold, sent `close_notify` and kept its socket. The hold applied after a read, in 10 tries of 10 at a gateway and 29 of 30 at a node that was paused for 120 ms.

**The cause.** Hang-ups were looked for in TCP. The node read the write and the alert together, and dropped the alert. A review found a second way (X4): under TLS 1.2 one read returns both data and the end.

**The fix.** At a gateway, [the fence](admission.md). On both, the end counts before the requests ahead of it run. The first version missed the alert behind a pipeline of 4,500 bytes, since an idle connection reads 1 KiB at a time. So under TLS the buffer now grows to 64 KiB before anything runs.

That missed an alert behind a longer pipeline. A new test showed that it also missed one behind 256 small records, which is all that one call read. Now the server takes all that the kernel had when it looked, however long that is.

**What is left.** It does not do so if the connection's last input was large too, or if memory is scarce. A bulk loader's socket is always full, so each would keep megabytes for as long as it ran, and a pipeline's input cannot be given back in a shortage.
Nor can the kernel tell us, since TLS 1.3 hides a record's type. The cost is one more system call for a read of several records, which we did not measure.

**Tests.** `resp.TestAWriteDoesNotStartIfTLSWasClosedBehindIt`, and `sim.TestNoReadPassesAWriteWithoutADeadline`.

## At a gateway

When nodes stopped serving stock clients, we deleted this row and its test. An independent review put the test's padding back, and it failed 3 of 3 at a gateway, which runs the same code.

**Which mechanism is wrong.** The kernel can be asked about a TCP close at any moment, from any goroutine. TLS's close shows only to the goroutine that reads, and only when it reads. So large inputs are not the cause. A write that has been read, and waits behind a `DBSIZE`, misses a close that comes meanwhile, with 17 bytes of input in all.

**An attempt that failed.** Before each batch went upstream, we moved all that had arrived into [the buffer for reading ahead](reading-ahead.md). That took 25 lines, and the test of the stream passed. The new test still failed, since a read that must not wait skips its system call if the last one emptied the socket. That could be mended, but the cost could not.

Emptying the socket lets the client fill it again, so nothing holds a loader back. We sent 100,000 `SET`s of 108 bytes under TLS, to an upstream that slept for 1 ms after each hundred, on a busy machine.

| | Most input held for that connection, in each run |
|---|---|
| As it is | 0.5, 0.5 and 1.2 MiB |
| Reading ahead before each batch | 0.1, 0.1, 0.3, 7.6, 32 and 54 MiB |

We take the low figures to be runs in which the loader got too little CPU. The buffer ends at 64 MiB, and the bug would be back there. So each loader would pay that much for a narrower bug, and we dropped the change.

| Not built | Why |
|---|---|
| Peek at the last record in the socket, and take one of an alert's length for a close. | Under TLS 1.3 two bytes of data, such as a line's end, have that length too. A live client's writes would be refused. |
| Read ahead only after such a peek. | The best next step, since a loader would seldom pay. It misses a padded alert, and a write that is already upstream. |
| Let the kernel decrypt. | It too shows a record's type only when that is read. |

## The fix of 0.6.0

Once a connection's writes have entered the fence, and before they start, its goroutine reads what is left in the socket, if that is 8 KiB at most. A close that comes later than that look is followed only by commands that find the writes in the fence. The goroutine also looks while it waits for replies. A batch of writes under TLS costs one more system call, which we did not measure.

**An attempt that failed.** We first built the peek at the socket's last record, and read everything ahead if that could be an alert. Both cases above then passed. But redis-py sends a large value's line end as a record of its own, so [its loaders were evicted for that memory](f150-f153-closes-on-a-guess.md). We took it out.

**What is left.** A close behind a stream of large pipelines is still missed, which `resp.TestKnownW41TLSsCloseIsSeenInAStreamOfRequests` shows. A close that comes after the look is seen up to a quarter of a second later, which matters only for [the writes that the fence lets a command pass](fence-without-patience.md#what-is-still-passed).

**The tests.** `resp.TestTLSsCloseIsSeenBehindAWriteThatHasBeenRead` and `gateway.TestAWriteThatWaitsBehindACountStartsUnlessTLSHasBeenClosed`.
