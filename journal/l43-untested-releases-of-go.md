# L43: another release of Go could make a node crash

**Who found it.** A review. No such crash has been seen.

**Cause.** The store and the beacon call `runtime.entersyscallblock` and `runtime.exitsyscall`. Go has promised to keep their names and types, but not what may be done between them. `go.mod` sets only the oldest release.

| Option | |
|---|---|
| Use public calls | The store could. The beacon must run while Go's scheduler does not, which otherwise takes cgo or a second process. |
| Build the portable code under a later Go | The beacon would go dark in silence, and busy nodes would lose their leases. |
| Refuse to build the command | It was written and dropped. `go install` would surely fail for everybody with a later Go, to prevent a crash that nobody has seen. |
| **Under a later Go, run the same loop as an ordinary goroutine, and say so in the log** | Chosen for 0.5.0. The first look missed it, since it took "portable" for the dark beacon of other systems. Only the nap and the two calls differ, which is 16 lines. |

By then the store had stopped calling them. The goroutine still flashes while a node's lanes are busy or its heart waits for a lock. It is late behind a long run queue, as heartbeats are, and we have not measured what that costs under overload.

**Test.** No later Go was at hand. The tag `untestedgo` chooses the same file, and the gate runs the tests of `beacon` and `transport` with it. If the gate is ever run with a later Go, `TestItFlashesWhileNoGoroutineCanRun` is skipped in every lane, which fails it.

**A wrong turn.** The warning first came from the transport, where a test that counts the lines of its log refused it. It belongs to the process, so the server gives it.
