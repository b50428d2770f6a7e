# L87: a format could change without its version

**The problem.** A review noted that the usual test of upgrades compares today's source with an overlay of itself. The samples of old directories check readers of disks. A changed message showed only in the long test that builds 0.3.0, and only if its load sent that message.

| Option | |
|---|---|
| A checksum of the encoders' source | Every tidying would fail it, and people would learn to renew it unread. |
| Examples written by hand | They leave out the fields that nobody thought of. |
| **Examples that a release's own code has filled by reflection, and encoded** | Chosen. Each is saved as JSON beside its bytes, so a later field stays unset, and must then change nothing. |

**Test.** `formats.TestNoFormatOfAReleaseHasChanged` has 185 examples of 21 types, from the source of 0.3.0. All still match. It failed when two fields of a record, and two of a message, were swapped.

**What it leaves out.** Private fields, the small messages that `core` encodes in place, and the framing of stores and backups. Nor does it know whether a new field waits for its version, which the simulator and the long test must show.
