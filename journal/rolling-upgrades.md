# Rolling upgrades, with a way back

## The problem

Every release so far has stopped all nodes. The peer protocol, the layout of records, the store and the identity file each had a number, and each had to match exactly. An operator who tried one node first
found that it could not talk to the others, and had restamped its disk, so that the old release refused it too (earlier measurements).

## The design

One number, the cluster's version, stands for all formats, and a release knows a range of them. Formats only grow: a new form gets a new tag, so no decoder needs to be told a version, and nodes may switch at different moments.

One rule keeps it safe, and `compat.Gate` keeps the rule: **no byte of a version's formats is in a node before its data directory has that version's stamp.** The stamp is a field of the identity file, which is read before the store is opened.

1. Nodes report their ranges to the root, as they report being full. A node is not confirmed, and so not ready, until its record is right.
2. `upgrade finalize` asks every node first-hand, has it reserve room for its stamp, and has the root set `Required`. That one commit is the point of no return.
3. Each node stamps its directory, and reports it. When all have, the root sets `Version`, with no further help from the command.
4. Every frame has one byte for the version that its sender uses. A receiver that is behind stamps first, or stops if it is too old.

Step 4 alone is what makes it safe. Steps 1 to 3 see to it that step 4 never has anything to do in an ordinary upgrade.

| What happens | What follows |
|---|---|
| A node is down, cut off or old | `finalize` refuses, and changes nothing. A node that is down may be down because of the new release. Only one that is both lost and down is left out. |
| A node goes back just as the root decides | The root either hears of it first and refuses, or the node never becomes ready, and stops. |
| The command, the root or every node dies after step 2 | It ends by itself. |
| The root is down | Releases can be changed, though nodes do not become ready. `finalize` fails, and `upgrade status` works. |
| An old release returns on a disk from before | It cannot know, and opens that disk, which it understands. It stops at the first frame. |
| A node joins | It must know `Required`. That is checked before the name's former owner is declared lost. |
| `init` or `restore` among two releases | `init` takes the newest version that all founders know. A backup records its version, and is restored at that one if they know it, and never below. |
| The root is founded again | It requires any stamp that a node reports. |
| Gateways, Go clients, commands | They use the client port and JSON, which only grow, so the version does not concern them. `backup` reads stored forms, so an old one refuses a finalized cluster. |

## The options

Only the chosen design was built. The others fell on paper.

| Option | Why not |
|---|---|
| Agree on a version in the handshake | Connections outlast a finalize. Closing them all drops frames and brings a storm of TLS handshakes, and keeping them lets a paused, lost node read new forms on an old connection. |
| Go by the version in the metadata | Gossip may be slower than data. A follower would store a leader's new record, crash, and be opened by the old release, which would call the disk damaged and advise moving it aside. |
| One decision of the root, with the frames doing the rest | It is safe, and smaller. But every node would stop reading heartbeats for two syncs at nearly the same instant, which on slow disks is an election everywhere. |
| The command has each node stamp itself, and then tells the root | The point of no return would be spread over many machines, and a late call could stamp one node after the others had gone back. |
| A fake format behind a flag, for the test | The release would carry it for ever. `lab/nextrelease` is an overlay, which takes 9 s to build on four cores. |

## What it costs

One byte a frame, and an atomic load at each end. That was not measured. Records of the first version are encoded as before.

One run on four shared cores, with five nodes, 4,096 ensembles and the default lease, under `tutti bench --reads 10000 --writes 2000`, with a backup of each release following: forward, back and forward took 39 s for 15 restarts,
and `finalize` 1.4 s. None of 540,000 requests failed, and the slowest took 114 ms. The hold p99 was 16 and 23 ms in the two seconds around the finalize, and 9 to 80 ms in those of the rolls.

```sh
go test ./lab/e2e/upgrade
go test ./lab/sim -run UpgradeSeeds -seeds 10000
go run ./lab/mutants -run '^upgrade-'
```

Both simulated releases run the same code. The checkers follow where new forms could have got to, through packets, disks and old disks.

## Wrong guesses, and what is left

- **A healthy node was not one that could be counted on.** The first run of the test failed no request, but had an outage of 1,052 ms. For one lease after its start a node may not vote or lead, and `status --healthy` passed sooner. With a lease of 2 s and three nodes,
  the third leader was stopped while both others were still in that time, and it gave up its handovers after a second. A node is now not ready until that lease has passed. The longest outage was then 28 to 82 ms, in six runs of 30 to 33 s on two shared cores.
- **The first reader took a frame's version after joining it to the one before,** which overwrites its header. Every cluster stopped at once, for "version 127". The byte is under the frame's checksum, and has a test of its own now.
- **At first a node that restarted went by its stamp,** since its disk may hold new forms that its metadata does not show. That is safe, and it seemed rare enough to leave. An independent test made an outage of it: another program filled three disks of five,
  whose nodes could not save their stamps, and one restart of a fourth brought the new formats, so that the three dropped every frame. Each batch now records the version in use. And `finalize` first has every node write the file that will hold its stamp, and refuses if one cannot.
- **The step from 0.2.0 still stops all nodes.** Before it converts its directory, a node greets up to eight others, and exits if one runs the old release. One that is paused or cut off is not noticed. When all start together, they wait 2 s for each other, once.
- **The same test found four faults around backups.** `finalize` ended an old `backup --follow`, and now refuses while one is attached. A backup that straddled a finalize recorded the earlier version, and now fails.
  A restore on newer nodes took the newest version. And a manifest with one unknown field failed its checksum, which was taken over the decoded fields.
- Nothing but review stops a contributor from changing a format without a version. The test compares today's source with the overlay, and not with the last release's binary.
