# S45 and R40: two faults of the Go client's watches

An independent test of subscribers found both.

**S45.** A gateway's stream stood still for 1.5 s, while the leadership left its node and returned. With no further fault, a subscriber then got a snapshot of 600,000 keys every second.

Frames name their ensemble, and not their request. The client asked again on the same stream, and took the end of the first request for that of the second. Its third request ended the second, and so on.
A stream now has at most one request open for an ensemble. If another is needed, the stream is replaced, which costs one snapshot of each ensemble that the node leads.
A node cannot simply keep quiet about a watch that it replaces, since its marks would then seem to cover that watch. Numbering the requests would not have worked with nodes of 0.3.0.

**R40.** `Close` left a watch's sockets open while the body of its loop was blocked, since only that loop looked at the client's life. The streams now end with the client. That costs nothing.

**Tests.** Those in `client/streams_test.go`.
