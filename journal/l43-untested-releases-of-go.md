# L43: another release of Go could make a node crash (open)

**Who found it.** A review. No such crash has been seen.

**Cause.** The store and the beacon call `runtime.entersyscallblock` and `runtime.exitsyscall`. Go has promised to keep their names and types, but not what may be done between them. `go.mod` sets only the oldest release.

| Option | |
|---|---|
| Use public calls | The store could. The beacon must run while Go's scheduler does not, which otherwise takes cgo or a second process. |
| Build the portable code under a later Go | The beacon would go dark in silence, and busy nodes would lose their leases. |
| Refuse to build the command | It was written and dropped. `go install` would surely fail for everybody with a later Go, to prevent a crash that nobody has seen. |

No later Go was at hand, so no test can show it.
