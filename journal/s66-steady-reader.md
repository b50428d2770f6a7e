# S66: a caller that read steadily was refused

An independent test pipelined 600 commands with replies of 100 kB, and read them at 30 MB/s. Up to 447 got `NOTAPPLIED`, because somebody else read a key of their slot.

**The cause.** A caller counted as taking no replies if one send to it lasted 20 ms, and its writes were then refused if they were in another's way.

**The fix.** [The fence refuses nothing](fence-that-refuses-nothing.md). Such a write is passed after 250 ms at most, which is what a reader of its key pays.

**Later.** [A later fence](fence-without-patience.md) has the reader of that key wait. The write is refused only if its caller makes no room for a reply for 400 ms.

**Tests.** `admission.TestAnUnsentWriteIsWaitedForOrNeverSent`.
