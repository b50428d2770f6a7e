# Extending a hold

**The problem.** Nothing said how to give a fan more time, so people would use `PEXPIRE`. That changes each seat's version. The examples' confirm then said that the hold had ended, and their release did nothing (earlier measurements).

These options were weighed by reasoning, and only the last was built.

| Option | Why, or why not |
|---|---|
| Let a refused confirm adopt any version at which the seats say `hold:ORDER` | It would suit `PEXPIRE`. But a confirm of a released hold would then buy a later one with a reused id, which the examples' tests forbid. And a late `PEXPIRE` puts a timer on a sale |
| `CAS.SET` with the same value, which returns a new version for the caller to keep | After a timeout the caller does not know the version, and a late copy of the extension changes it under the confirm |
| `CAS.SET` with a value that names the hold's first version, as a sale's does | Chosen. Any step that is refused can find the present version by that value, so the caller keeps the hold that it had |

The cost is one more read for a step that is refused, and a refused try before each step on an extended hold. `TestAnExtendedHoldCanBeReleasedAndConfirmed` tells one story to all three examples.
