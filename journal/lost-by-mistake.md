# Nodes that are lost by mistake, and wiped nodes that were leaving

An empty directory under a known name marks the old identity lost, at once and without the root ([identity](identity.md) says why).
An independent audit started three of five nodes before their volumes were mounted, and then put the volumes back. Nothing was lost
and every ensemble served, but the three stayed "lost", the cluster never became healthy, and `status` gave no advice. Worse, while the
directories were empty its only advice was `--accept-data-loss`, and the documents' advice for a lost node, to start it empty,
would have destroyed the only three copies of a write if it had been followed on all three.

## Options

Only the last was built; the others were weighed by reasoning.

- **Refuse an empty directory unless a flag allows it.** A wiped node would then need an operator before a power cut could end,
  and the flag would soon live in the unit file.
- **Undo the loss when the old disk shows up.** The mark itself could safely go: it only makes elections easier. But the lost nodes are
  a set that only grows, which is what lets it spread without a root, so each entry would need a version. And by then the empty
  directory may have joined and taken some peers, or the data may have been given up and the ensemble founded again. Each of those
  needs a rule of its own, in the part of the protocol that runs least often.
- **Keep the protocol, and say exactly what to do.** A lost node that runs already votes with its real disk, and the root already
  counts on it to carry a repair. What was missing was the order. It costs one copy of each node's data.

`status` now lists the lost nodes that are running, and names at most one to empty. It names one only if every ensemble of that node
is serving, has no move under way or queued, and has all its other peers caught up, and those are a majority. It does not wait for a
peer that was the empty directory at a returned node's address, which can never answer again. A node whose own views are not
confirmed names nobody. The tests in `e2e/fleet/returned_test.go` act the moment that a node is named, under a checked sale.

## A drain belongs to the machine

Wiping a node during `tutti remove` brought it back active, with all its peers: "lost" overwrote "leaving", and the new identity
started afresh. Copying the state when the new node joins is not enough, because the loss is recorded first, perhaps by another
leader of the root, and a drained node holds nothing and is removed at once. So the lost record keeps a `ReplacementState`.

A drain passes to the replacement, however late that comes. A removal holds for every replacement until the lost node's peers have
moved; after that the name is free, and a node that joins under it is a new one. `drain`, `remove` and `drain --undo` work on a lost
node too. The simulator's check that no acknowledged command is undone had allowed a loss to erase a drain. It no longer does, and
catches the deliberate bug `loss-cancels-drain`.

**A wrong first version.** The loss is reported a moment before the join, and the last peer could move in between, which ended the removal
and freed the name. So a lost node that was leaving is now kept for the six leases in which a replacement is awaited. The first attempt at that
never looked again when the wait was over, and `remove` hung; the audit's script and the new unit test both showed it.
