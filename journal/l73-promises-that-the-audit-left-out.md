# L73 and L87: promises that the audit left out

A review of the audit's list found six promises marked "not checked", and `SCAN` and `DBSIZE` checked only without faults. It named `EVAL_RO` too. The load did send that, but nothing showed that a wrong answer would be caught.

The scenarios `reads` and `runbooks` now check them all. They are stories, and not episodes of the common load. Under that load nobody knows how many keys there are, so `DBSIZE` has no tight bounds. And nodes of 0.3.0 have bugs that the load reaches, which would be blamed on the upgrade.

## Planted bugs

Each was built with `go build -overlay`, several to a binary, and run with `-seed 5`. Only the two with names are in `lab/mutants`.

| Bug | Story | Broken |
|---|---|---|
| `read-uncommitted` | `listings` | P14 P18 |
| `Names.Scan` does not set `depends`. | `listings` | P18 |
| `readEverything` does not set it. | `listings` | P18, by `DBSIZE` |
| A coordinator never sends `Leave`. | `busyreads` | P129: writers took 442 ms, and otherwise 8 |
| A home whose decision is lost answers `Release`. | `partialloss` | B1 P130 |
| The list of slots at risk lacks its first range. | `partialloss` | P130 |
| A restore inherits no durations, or all of them. | `settings` | P133 |
| `TUTTI.REPLAY` does not set `Early`. | `settings`, `partialloss` | P134 |
| A follower shares its lock, accepts any cluster, never rereads its password, or reports a constant lag. | `onefollower` | P132, each by its own check |
| `finalize` minds neither old nor silent nodes. | `rollingupgrade` | P127 |
| `queue-lets-writes-pass-a-read` | `busyreads` | Not caught: each read got through within the story's 5 s. |

Two of those were missed at first, and the checks were made stricter:

- The wrong `DBSIZE` did not show while all writes went through the gateway that counted, since a gateway makes a command wait for its earlier writes. Half of them now go to nodes.
- The wrong `finalize` began, waited for the old node and failed, with the version unchanged. That looked like a refusal. Now a node must still go back to 0.3.0 afterwards.

`partialloss` depends on a race. Of a few hundred acknowledged baskets, only about one is undecided when its home is lost.

## TLS

`-tls` used to pass over `contract`, `fromrelease` and `killedclient`, and nothing took TLS from `gateways` and `storms`. Now `-tls` and `-plain` reach everything but the box office, which has no TLS, and the checks that are about having or lacking credentials.

Every scenario but `boxoffice` then ran with TLS and a fresh seed. No data was lost, and no answer was wrong. Two runs failed, both on cores that other runs were using too:

- In `scale` (seed 518203, three cores), 265 calls failed during a roll (P62). The harness itself stood still for 122 s of 220. With four cores it stood still for 21 s, and none failed.
- In `manyensembles` (seed 90211), `init` had not ended after 90 s (P63). **That is a weakness of the product, and this change does not mend it.** The founding outlasted `foundingPatience`, which is 34 s, so sound but busy founders were blamed and left out of about fifty lists.
  They were still out 45 s later. By the code, they are shunned for 134 s, while `init` waits for only 120 s. Another run took 41 s, and passed.
