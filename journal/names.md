# The cluster's name is part of its address

**The problem.** A client had only hosts, and had to guess whether whatever answered there was its cluster. Two votes of addresses made that guess, one for clients and one for commands,
with lines of descent so that a restore would be followed, and `--rehearsal` so that some would not ([W3](w03-another-cluster.md), [W17](w17-commands-to-another-cluster.md), [W24](w24-restore-ignored-its-flags.md)).
Each review found another case, because a real restore and a stranger look the same. Worse, following a restore is itself the wrong answer. In earlier measurements a running gateway resold a seat 0.2 s after one,
and one gateway sold one seat three times: before a restore, after it, and after a second `init`.

## The options

| | Why not, or why |
|---|---|
| More rules for the votes | They cannot tell two histories apart that answer alike. |
| A name that the operator chooses | A second `init` from the same script would have it too. |
| Pin whatever answers first, everywhere | It protects a running process, and not one that restarts. It is kept for loopback, where whoever types the address has started the cluster. |
| **A random name, which a person hands to each client** | Nothing changes cluster by itself. FoundationDB and TigerBeetle do the like. |

Stock clients give no name, so a restored cluster is also closed until a person opens it.

## What a name is

It is the id that every cluster already had, so an upgraded cluster needs no step. Giving up data must make a new name while the other slots go on serving the old one. A second random id would need a list of all earlier
ones, and of the slots that each may use. But every ensemble already has a generation, which a loss raises. So the name gains the latest generation as a suffix, and a name covers the ensembles of that generation or earlier.
Nothing more is stored. The price is that a loss must now be in a later second than every earlier one in the cluster, and not only in its own ensembles.

## Where "closed" lives

| | |
|---|---|
| In the cluster's record, as "closed from generation *g*" | A view travels with an ensemble's own messages, and can arrive before that record. Its leader would serve meanwhile. |
| There, as "open up to *g*" | That errs on the safe side, but old records lack it. Reading them as "all open" brings the race back for the first loss after an upgrade. |
| In the view | `open` would be a change of view in every ensemble. |
| **In the ensemble's record, beside the view** | A peer is open only in a generation that its metadata has shown open. Old records have no mark, and so are open. |

The check moved from the node into the core, where the simulator runs it. It used to follow three pointers to the cluster's record for each request. Now it is one load from the peer, which the request has locked anyway,
unless that ensemble has been restored or given up; then it is three more comparisons. Two gaps showed while writing it. A request that was parked at a peer before the loss would have run after it, unchecked, so a new generation now turns those away.
And an `open` that reached an ensemble which was still being founded would have covered a second loss in the same generation, so `open` passes over those.

## Which node has answered

When two nodes exchanged IP addresses and DNS was out of date for 5 s, a gateway stayed connected to the wrong one for good. The client could compare node ids, but it knows none when it dials its first hosts, which may be
aliases or proxies. So it sends the address that it dialled, and the node refuses if another member advertises that. The client needs no state for it.

The name also goes before the password. A stranger's `WRONGPASS` used to need a vote of its own. Now only the client's cluster ever judges it.

## What it gained

The client's `home.go` went from 414 lines to 84, and the commands' 160 lines of votes are gone. So are the client's patrol, which opened up to nine connections every 10 s, and the half second that `Dial` could wait for a vote.
A wrong password is refused at the first node. The cost of the check on a request was not measured by itself.

Each of these was taken out, and its test then failed: the check of the node, the check of a command's name, the refusal of watches, the refusal of too few founders, that of a founder with a name, and the saved settings.
The simulator catches six planted bugs (`go run ./lab/mutants -run 'loss|closed-reads|open'`).

## Wrong guesses

- A refused slot was first to end a watch with `ErrNewCluster`. The documents told programs to watch again on that error, which would now loop for ever. It is `ErrRenamed`, and nothing returns the other.
- The Go client ends such a call at once, and the gateway sends again whatever ends with `CLUSTERDOWN`, without a pause. It would have spun for 1.4 s on each command, so the gateway knows the error too.
- The first test of swapped addresses expected no answer at all from a swapped node. The client took a tunnel, and got the right one.
- Loopback first meant a literal address or `localhost`, as it does for listening. Local clusters with host names of their own, as tests of DNS and TLS need, were then refused. Hosts are now resolved, and one that cannot be counts as remote.
- `init` first judged the zones by the first status in which all served. That node's views may not be confirmed yet, and the warning would then have been left out. It now waits for them.
- Refusing every command without a name left no way to learn it after an upgrade. `status` shows it, and fails.

## What a cluster survives

In earlier measurements, `init` with two of three nodes not started made ensembles of one peer and called them healthy, and so was a cluster with every majority in one zone, whose loss left 0 of 4,096 ensembles serving.
`init` now refuses too few founders, and `status` works out from the views what may still fail. With one or two zones no placement avoids a majority in one, so that is only said. With three it is not healthy.

## What remains

[Two limits](../docs/known-issues.md#limits-that-no-design-removes). An operator can vouch that running machines are off, and a second `init` makes a cluster that stock clients would use. Neither can be seen from inside.
