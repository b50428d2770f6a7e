# L20: a confirm found no room for its reply

**Who found it.** A review of what the journal admits.

**How it showed.** Once a client had used up its share of the reserve, its confirms by `CAS.DO` or `ONCE` got `OOM`, and the held seats were lost.

**Cause.** The budget was enforced at the wrong end. A hold was accepted without regard to the reply that would follow it.

**Fix.** A hold reserves 128 bytes for that reply, beside the 256 for its value, and whatever the value does not gain is for the reply too. The reply then counts as a key, so a confirm leaves the node no fuller, and no share refuses it.
A client could now turn all the keys' room into replies that nobody can delete. So once its own take a quarter, its new holds are refused.

Across slots the reply is saved at the request's home, which does not see the holds. A part votes that it closes something, and for a client that has spent its share, it does so only for a hold. So no message changed, and old gateways need nothing new.
The home cannot check that word, so it stops at five eighths of the room for one client. Holds that fill a node, on top of a quarter, stay below that with request keys of up to 40 bytes.

**Options.** A larger reserve had been tried twice, and only moves the point. A confirm that saves no reply would be refused when it is sent again, though it had applied. Refusing holds as soon as the share is spent would let a flood of plain deletes stop the client's sale.
Without the 128 bytes, a cluster full of holds whose confirms all grew by 256 bytes ended 23% over its limit.

**Tests.** `sim.TestEveryHoldOfAFullClusterCanEndThoughItsClientHasSpentTheReserve` and `sim.TestAClientWhoseRepliesPileUpIsRefusedHoldsAndNeverConfirms`, with four planted bugs.

**Cost.** A hold counts 576 bytes more than a sold seat, where it counted 384. So a node has room for about a quarter fewer holds.

**What remains.** A reply that is far longer than its hold has paid for, such as a script's, is growth. It is refused on an overfull cluster, or at the five eighths. So is a basket across slots that also makes a new hold, from a client that may make none.

**What the fix broke.** An independent test had fans change seats, with a `DEL` and a new hold in one `CAS.DO`. The replies reached 51 MiB under a limit of 16, and nothing was refused. The ended hold counted as payment although the new one took the same room, and the number of holds never rose. Now a write pays only what it frees in all, and a client in debt is refused any new hold unless the write leaves fewer. `sim.TestChangesOfSeatSaveOnlySoManyReplies` shows it.
A leader goes by the replies on its own node. So a client that keeps all its request keys on other nodes is stopped only by the home's bound of five eighths, or 16 MiB if that is more.

The same test then had five users take a quarter each, which filled the cluster. What a client may owe now shrinks with what all owe, so that together they stop at about half (`sim.TestTheRepliesOfManyClientsLeaveRoomForKeys`).
It also showed a case that stays open. On ten nodes, with one tag for all request keys, the holds' leaders saw no debt. They went on granting holds, and after 98,754 sales the home refused the confirms.

## With a pool's tag on every request key

A trial of [late parts](the-pool-decides.md) needed such keys, so we looked at that case again for 0.6.0.

**A wrong guess.** We had the home refuse the decision of a new hold while its client is in debt there. A simulator's story passed with and without that, so we dropped it. If holds save their replies under the same tag as the confirms, they are refused as soon as the budget for replies is spent, which is long before any debt. The open case needs holds that save no reply in that cell. Only a debt that the whole cluster hears of would stop those, and that is not built.

**An independent test** gave all request keys the pool's tag, on ten nodes of 16 and 32 MiB. It held until it was refused, and then paid for everything. None of 415,000 payments and releases of orders with a seat was refused. Of 154,174 for orders with only claims, 36,144 were, which was another bug, F241.

The recipes keep their request keys, since late parts came to serve any.
