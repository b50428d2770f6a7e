# Why there is no WATCH

## The problem

A watch belongs to a connection, and libraries replace and share connections without telling their callers. A transaction that has lost its watch looks just like one that never had any, so it applies, and sells a seat twice.

Two releases tried to allow `WATCH` where it was safe. 0.3.0 trusted libraries by name, and two of those turned out to lose watches. 0.4.0 asked each connection to declare `keeps-watch` in its library's handshake, and then confined its writes to its watched keys. That left two ways to a double sale, both with tests that showed them: callers who share a declared connection ([w14-shared-connections](w14-shared-connections.md)), and a handshake that a program imitates by hand ([w14-declarations-by-hand](w14-declarations-by-hand.md)). It also left three smaller issues, about redirects, `UNWATCH` and absent keys.

## The options

| Option | Result |
|---|---|
| Keep the declaration | The two double sales stay. No server can tell two callers on one connection apart. |
| Rely on guarded keys | In an earlier review's trial, a shared watch still overwrote a sale that `SET NX` had made. |
| A `WATCH` without state | `EXEC` carries nothing from the reply to `WATCH`, so the server must remember it. A command that does carry it is `CAS.SET`. |
| Accept `WATCH`, and fail every `EXEC` with null | Libraries retry a null for ever, and nobody would learn why. |
| Refuse it | Programs that had opted in must change. Nothing else does, and it costs no time. |

## The choice

`WATCH` gets `NOWATCH`, with the commands to use instead.

A connection that has sent one runs no more transactions, even after `UNWATCH`, `DISCARD` or `RESET`. A client may have pipelined `MULTI` and `EXEC` behind the `WATCH`, or another caller on that connection may have overlooked the error. So the refusal comes before every other check, even of the login and of the number of arguments, and also when the request is too large to be read. In 0.4.0 a `WATCH` on keys of two slots got `CROSSSLOT`, and a separate counter had to remember that it had failed.

`UNWATCH` still says `OK`, since libraries send it when they clean up, and an error there would hide the real one.

What remains is an assumption: a program that ignores `NOWATCH` and then sends its transaction on another connection is not protected.

## What went with it

The declaration and the sniffing of handshakes, the user's suffix, the gateway's flag, the stamps that a gateway kept for its callers, the rule that turned refusals of `EXEC` into null, and the second that a shutdown waited for open watches. Followers also no longer date every delete, which they did so that a watch of an absent key could outlive a leader. A read across slots that meets a new leader may now look once more.
