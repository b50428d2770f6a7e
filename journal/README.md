# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Entries say what was
true when they were written; [docs/](../docs) says what is true now. "The brief" is the statement of needs from which the project began.
An "independent" check, review or audit was made by a language model that had not written the code in question.

| Release 0.6.0 | |
|---|---|
| [where-the-time-goes-0.6](where-the-time-goes-0.6.md) | whole orders on 40 and 200 machines beside 0.5.0, each stage beside its limit, and what stands in the way |
| [F281](f281-a-pause-was-charged-to-questions.md) | a pause made a busy home ignore overdue parts |
| [F282, F290](f282-a-backlog-took-its-square.md) | a backlog of marked claims took the square of its length to settle |
| [F291](f291-a-lapse-hid-the-cause.md) | a command's last try hid why it had failed |
| [F292](f292-a-pipelines-end-seemed-alone.md) | the last request of a pipeline seemed to be alone |
| [admitting-holds](admitting-holds.md) | L88, L89 and K23: a node sets the pace of new holds by its own delay |
| [F250 to F253, F280](f250-an-idle-cluster-refused-holds.md) | that pace refused holds between distant zones, on erratic disks and beside large values |
| [a-cheaper-seat-map](a-cheaper-seat-map.md) | what a subscriber costs an order, and why a part that is alone needs no position |
| [a-full-lane](a-full-lane.md) | why an overloaded pool's leaders were set aside in turn, with their links half empty |
| [packed-writes](packed-writes.md) | how a hot pool's leader sends under half the bytes, without a compressor |
| [what-the-fixes-cost](what-the-fixes-cost.md) | orders, the full on-sale and the peak of writes, in turn with 0.5.0 |
| [f35](f35-noack-drops-entries.md), [f36](f36-a-feed-that-is-added-again.md), [f37](f37-numbers-used-again.md), [f38](f38-a-recovery-invents-entries.md), [f39](f39-a-gap-before-pending-entries.md), [f40](f40-a-large-feed-stops-repairs.md) | feeds that dropped, hid, repeated or invented entries, and one that stopped repairs |
| [numbers-that-leap](numbers-that-leap.md) | how a feed's numbers leap after a restore, while old readers go on reading |
| [F1](f01-a-cancel-beside-a-script.md) | a cancel beside a script said null, and the sale then applied |
| [F2](f02-a-release-beside-a-script.md) | a transaction with a script and a `CAS.DO` that deletes crashed its leader |
| [F3](f03-a-frozen-copy-forgot-a-loss.md) | after a loss, a cancel beside a script said that a lost sale stood |
| [one-server](one-server.md) | why only go-redis gets a map of slots; what each cluster client does with one |
| [closing-for-phpredis](closing-for-phpredis.md) | a close in place of a reply: the options, and why it waits |
| [f19](f19-phpredis-and-a-failed-scan.md), [f20](f20-phpredis-and-its-own-timeout.md), [f96](f96-phpredis-and-refused-writes.md) | phpredis: a failed `SCAN` or `MGET`, its own timeout, and other false answers |
| [f21](f21-rueidis-repeats-a-transaction.md), [f22](f22-cluster-clients-split-commands.md), [f81](f81-a-nameless-ioredis-cluster.md), [f83](f83-the-timeout-of-valkey-glide.md) | libraries that repeated or split commands, hung, or gave up early |
| [f41](f41-a-revoked-password-after-success.md), [f42](f42-a-claim-on-anothers-pool.md) | why `revoke` passes over no stopped node; rights to a claim's pool |
| [f43](f43-a-cancel-lifted-max-writes.md), [f44](f44-a-moving-hold-passed-max-writes.md) | which writes may pass `--max-writes`, and how a payment is told from an endless chain |
| [f91](f91-a-refusal-hid-a-failed-payment.md), [f92](f92-an-old-refusal-beside-the-tickets.md), [f93](f93-a-paid-orders-link.md), [f95](f95-cookies-as-tags.md) | the box office: a failed payment's message, a late receipt, and cookies in keys |
| [f94](f94-the-console-in-an-outage.md) | the console's two counts of requests, and its warning when no node is to spare |
| [tests-for-known-issues](tests-for-known-issues.md) | what the new tests of old rows see; three scripts that missed their bugs |
| [f110](f110-a-repeated-insert-waited-for-no-standby.md) | why a repeated insert must write |
| [F16](f16-one-check-unlocked-every-seat.md) | one check in a basket let it overwrite another fan's seat |
| [F17](f17-copy-dropped-the-guard.md) | a sale that `COPY` had made had no guard |
| [F23](f23-close-left-holds-waiting.md) | closing an overloaded Go client left holds waiting for ever |
| [F24](f24-a-refusal-saw-a-later-basket.md) | a refused basket saw a later one of its own pipeline |
| [f32](f32-a-zone-declared-lost.md), [f33](f33-a-drain-beside-a-restart.md), [f34](f34-steps-that-crowd-a-zone.md) | three ways in which a zone came to sell alone |
| [zone-bounds](zone-bounds.md) | one rule for every step and target; how an operator confirms a majority |
| [F18](f18-a-replay-under-fresh-keys.md) | a named request applied twice after a restore and its replay |
| [F100](f100-a-script-saw-half-a-hold.md) | a script saw half of a hold |
| [G2](g02-a-repeat-after-keep.md) | a request that is repeated after its `KEEP` is a new one (open) |
| [w41](w41-tls-close.md#the-fix-of-060) | a look for TLS's close before a write starts, and a peek that failed |
| [F101](f101-a-script-lost-its-turn.md) | a script lost its turn at a busy key |
| [F111](f111-a-strangers-certificate.md) | a stranger's certificate at a node's old address ended watches and failed writes |
| [F113](f113-addresses-were-never-renewed.md) | remembered addresses were never renewed |
| [g18](g18-versions-and-wrong-clocks.md) | a random start for versions, and why it need not be large |
| [f120](f120-a-broken-link-stops-backups.md) | finding a coordinator for a backup when some nodes cannot reach others |
| [l46](l46-keyv-and-wide-reads.md), [f112](f112-logins-at-a-distant-gateway.md), [f114](f114-subscribing-in-an-outage.md) | reads of many slots, and their cost; logins at a distant gateway; subscribing in an outage |
| [jobs-that-are-remembered](jobs-that-are-remembered.md) | where past imports and deletes are kept; what a stale or repeated command does |
| [f05](f05-a-command-cut-off-in-its-count.md), [f06](f06-a-stalled-begin.md), [f07](f07-a-second-import.md), [f08](f08-a-second-delete-after-a-loss.md), [f09](f09-an-import-across-a-loss.md) | imports and deletes that stalled, were repeated, or ran across a loss |
| [f04](f04-an-export-forgets-later-sales.md), [f10](f10-an-export-of-half-a-pool.md), [f11](f11-a-pool-with-an-old-capacity.md), [f12](f12-an-import-overfills-a-pool.md), [f13](f13-another-shows-refunded-claim.md) | exports that forgot later sales, and pools that shows share |
| [f14](f14-a-total-row.md), [f15](f15-a-joined-csv-file.md) | CSV files with a stray row, or joined from two |
| [no-guess-at-claims](no-guess-at-claims.md), [f160](f160-an-import-deleted-sold-claims.md), [f161](f161-refunded-claims-came-back.md), [f163](f163-giving-up-deleted-a-live-pool.md), [f165](f165-a-rehearsal-counted-as-a-move.md) | why an import asks about other shows' claims, and what its guesses had broken |
| [f162](f162-a-restore-during-a-replay.md), [f164](f164-advice-on-request-keys.md), [f167](f167-claims-that-had-not-stayed.md) | replays into an import that were undone, or applied nothing |
| [f166](f166-odd-csv-files.md), [f168](f168-jobs-that-0-5-0-has-left.md), [f169](f169-an-empty-delete-was-forgotten.md) | odd CSV files, jobs of 0.5.0, and a delete that found no keys |
| [f183](f183-a-pool-closed-as-a-prefix.md), [f184](f184-request-keys-chosen-twice.md), [f185](f185-pools-that-end-with-a-refund.md), [f186](f186-an-unnamed-claim-outside.md), [closed-slots-in-an-export](closed-slots-in-an-export.md) | what an import closed, advised or passed over wrongly |
| [f58](f58-an-import-that-does-not-fit.md), [f59](f59-a-csv-import-changed-values.md), [f60](f60-a-return-on-every-value.md), [f61](f61-a-line-break-in-a-header.md), [f62](f62-three-bad-json-lines.md), [f63](f63-files-of-other-kinds.md) | files that an import misread or misjudged |
| [f121](f121-status-across-a-broken-link.md), [f122](f122-an-old-throttle.md) | `status` when sides overlap; a throttle that outlasted its rebalance |
| [F115](f115-an-ended-certificate-went-on-leading.md) | a node whose certificate had ended went on leading |
| [scripts-forged-fates-and-no-keys](scripts-forged-fates-and-no-keys.md) | a script could forge `LOST` and `CANCELLED`, and one without keys could pass an earlier basket |
| [old-disks-prove-nothing](old-disks-prove-nothing.md) | one count of good disks for elections and commands; what it took to make the veto exact |
| [f25](f25-an-old-disk-condemns-good-ones.md), [f26](f26-old-disks-elect.md), [f27](f27-recover-trusts-an-old-disk.md), [f28](f28-recover-on-an-old-view.md), [f29](f29-newcomers-oust-on-an-old-view.md) | a false veto, and old disks and views that were trusted |
| [g11](g11-a-machine-resumed-with-its-memory.md) | a machine that is resumed with its memory, and how the simulator makes one |
| [f30](f30-hung-disks-have-no-veto.md), [f31](f31-a-verdict-releases-a-sale.md) | a limit, of neighbours whose disks hung; a trade-off, of a verdict that undoes a sale |
| [f194](f194-two-seeds-that-fail.md) | two seeds of the simulator that failed |
| [f170](f170-originals-counted-as-old.md), [f171](f171-resumed-from-before-a-restart.md) | two holes in those fixes: originals that were put back, and a snapshot from before a restart |
| [k15-an-exact-fence](k15-an-exact-fence.md) | a fence without exceptions: built, timed and taken out again |
| [f190](f190-a-zone-partly-declared-lost.md), [f193](f193-a-feed-added-after-a-restore.md) | a zone that was partly declared lost, and a feed that was added after a restore |
| [f140-f142](f140-f142-what-the-zones-bounds-held-up.md), [f141](f141-a-restore-at-the-old-version.md) | what an independent test found in the fixes of zones and feeds |
| [f150-f153](f150-f153-closes-on-a-guess.md) | what the fixes for phpredis and TLS's close broke at first |
| [f191](f191-a-close-after-a-sale.md) | a close in place of the reply to `CAS.SET` |
| [f192](f192-connecting-during-a-stall.md) | phpredis connects to the Unix socket during a stall |
| [F64](f64-an-import-blames-keys-that-have-ended.md) | an import was refused for other keys that did not exist |
| [F65](f65-a-raised-limit-keeps-a-show-out.md) | after a fan's limit had been raised, a deleted show could not be imported |
| [F66](f66-import-in-the-image.md) | `tutti import` failed in the shipped image |
| [F68](f68-the-manuals-consumer.md) | one binary value stopped the manual's Python consumer for good |
| [F69, F70, F76](f69-feeds-and-watches-beside-positions.md) | beside a subscriber, a feed had a wrong version and lacked pools' entries, and a pool came without its sums |
| [F71](f71-reading-pending-entries-again.md) | deliveries of a feed's entries were not counted as in Redis |
| [F45](f45-pending-entries-stalled-a-node.md), [F46 and F67](f46-fetches-without-a-bound.md), [F75](f75-sure-questions-waited.md) | what a feed's readers cost a node and a gateway, and reads over slow links |
| [F241](f241-a-claim-reserved-nothing.md) | payments for standing room got `OOM` on a full cluster |
| [F55](f55-a-shrinking-claim-grew.md) | a partial refund got `OOM` on a full cluster (partly open) |
| [F74](f74-a-new-group-met-a-trim.md) | a group that started at `0` got a gap at once (partly open) |
| [K18](k18-entries-of-unknown-age.md) | entries whose times were wrong were trimmed early, or never |
| [answers-that-cannot-be-exact](answers-that-cannot-be-exact.md) | why G2, G18, K19, K20 and parts of K21 stay open |
| [F201 and F202](f201-counts-and-refunds-in-a-vote.md) | large releases and partial refunds were refused at `--max-writes` |
| [F85](f85-alerts-at-the-default-scrape.md) | a paging rule was blind at Prometheus's default scrape interval |
| [the-pool-decides](the-pool-decides.md) | the deciding write takes from the pool, whatever the request's key, so a sell-out costs nothing (L90, most of S65) |
| [F230](f230-a-reply-that-ended-unread.md), [F231](f231-more-tickets-than-places.md), [F240](f240-a-resend-at-a-closed-prefix.md) | three wrong answers of its first form: a second write, an oversold seat map, and a resend that a closed prefix kept out |
| [takes-are-concurrent](takes-are-concurrent.md) | the gateway no longer predicts a pool's leader; what a connection's order would cost; the gateway's own cost |
| [F84](f84-a-delete-passed-a-check.md), [F133](f133-a-copy-after-a-later-basket.md), [F220](f220-a-crowd-refused-one-by-one.md) | a delete passed a check, a copy applied after a later basket, and a crowd was refused one by one |
| [F270, F271](f270-a-draft-that-ended-and-a-long-chain.md) | the fixes of those showed a subscriber a reply's end too soon, and left a seat map stale on slow disks |
| [F87 to F89](f87-losers-beside-busy-holders.md) | losers at a sold-out pool were not told while its holders paid, extended or shrank their claims |

| Release 0.5.0 | |
|---|---|
| [limits-and-bugs](limits-and-bugs.md) | which known issues became assumptions, and why; what an independent review sent back |
| [audit-of-095d6031](audit-of-095d6031.md) | an earlier independent audit of 0.5.0: what held, and what it did not reach |
| [audit-of-bb3f07e6](audit-of-bb3f07e6.md) | the last independent audit of 0.5.0: four broken promises, what held, and what it did not reach |
| [one-way-to-hold](one-way-to-hold.md) | why the manual teaches only `CAS.DO`; what the old pattern did better; recipes that were tried; testing a page from its text |
| [a-smaller-product](a-smaller-product.md) | why 0.5.0 cannot be as small as 0.4.0: where its lines came from, what was deleted, split and renamed, and what was kept |
| [feeds](feeds.md) | entries as hidden keys; trimming by age across a node; where a group lives; two flaws of order that the simulator found |
| [one-door](one-door.md) | why nodes serve only gateways and Go clients that name the cluster; the greeting; idle callers |
| [cluster-clients-at-a-gateway](cluster-clients-at-a-gateway.md) | ten libraries through 60 restarts; why two cluster clients get no map |
| [phpredis-and-errors](phpredis-and-errors.md) | a refused read that gave `false`; a failed `EXEC` that hung |
| [reading-ahead](reading-ahead.md), [forms-of-redis](forms-of-redis.md) | a pipeline that is written whole; `INFO` and `COMMAND` as Redis 7 has them |
| [one-show](one-show.md) | where a closed prefix is stored; second runs and two operators; pools across its edge; the miss at 12 million keys |
| [guarded-keys](guarded-keys.md) | why no blind write changes a sale; what that costs; guarding earlier sales in place |
| [cancel](cancel.md) | making a caller's own timeout final without tickets; a null reply; a day of doubt after a restore |
| [no-watch](no-watch.md) | why `WATCH` is always refused |
| [heartbeats-dated-by-arrival](heartbeats-dated-by-arrival.md) | why four seeds made holds late, and when a heartbeat may set a follower's clock |
| [crowds-of-subscribers](crowds-of-subscribers.md) | admitting 2,000 subscribers to one watch; who pays for a new one |
| [only-conflicts-wait](only-conflicts-wait.md) | one connection's baskets overlap, and get the results of the order sent; releases in bursts; why R67 stays |
| [waves](waves.md) | a sold-out pool on one connection: what chained its takes and releases together, and what the order sent still costs |
| [a-cheaper-sender](a-cheaper-sender.md) | what a basket costs a gateway, each change's gain, and why larger packets gain nothing |
| [a-cheaper-fence](a-cheaper-fence.md) | the fence in shards, and why hang-ups are still asked for one by one |
| [fewer-writes-for-a-basket](fewer-writes-for-a-basket.md) | the home's part in the decision, cheaper refusals, and why a basket still costs so much |
| [waiting-at-the-leader](waiting-at-the-leader.md) | coordinators that wait without polling, and "too few" at a pool whose units keep coming back |
| [rounds-at-a-sold-out-pool](rounds-at-a-sold-out-pool.md) | why a sell-out collapsed the sale, and what ends a round of takes |
| [tickets-and-positions](tickets-and-positions.md) | baskets without reservations, stored aborts or placing; which version a key gets; what a refusal needs |
| [remnants](remnants.md) | no verdict tears a basket, at no further write |
| [frames](frames.md) | replies in any order between Tutti's own processes; workers; what order had been doing unseen |
| [tail-of-reads](tail-of-reads.md) | a read p99 that was the generator's lag; reads that waited for other keys |
| [short-path](short-path.md) | what a write costs; loops against lanes; a checksum that could lose five disks; the distance to the roofline |
| [whole-orders](whole-orders.md) | a benchmark of a shop's sale through stock clients, and its first results |
| [three-packages](three-packages.md) | splitting `kv` into the table, transactions and marks; why two caps on size were removed |
| [prefer-and-rebalance](prefer-and-rebalance.md) | two commands that could undo each other; a fence that goes by what a command changes |
| [logbook](logbook.md) | a hold could end early on a clone of its machine; why only the machine's memory can tell |
| [zones](zones.md) | making good a lost zone without giving another a majority; choosing zones for peers and leaders |
| [veto](veto.md) | how neighbours know that a disk is old; resuming with a majority; why a restart still needs a flag |
| [bad-day](bad-day.md) | a sold-out pool at a distance; hot rows in the leaders' zone; busy is not sick; a failover's milliseconds |
| [steward](steward.md) | spreading hot leaders; handing leaderships back; where a failover's time goes |
| [storms-that-end](storms-that-end.md) | three loops that kept elections going on too little CPU |
| [room-for-plans](room-for-plans.md) | why no plan overfills a node; a replacement that must stay |
| [planned-stop](planned-stop.md) | speaking to no older process; why a forgotten node is harmless; samples with baskets at every step |
| [where-the-time-goes](where-the-time-goes.md) | whole orders on 200 machines: each stage beside its limit, what the machines do, and what breaks first |
| [where-the-time-goes-now](where-the-time-goes-now.md) | the same after the remedies; shows that shared five nodes; what stands in the way |
| [separate-machines](separate-machines.md) | 0.5.0 on many machines: power cuts, slow disks, growth from 5 to 40, the morning and the bad day |

| The protocol | |
|---|---|
| [approach](approach.md) | riak_ensemble, Vertical Paxos, why there is no log, what the root decides |
| [leases](leases.md), [lease-length](lease-length.md) | one heartbeat for each pair of nodes; why 350 ms |
| [heartbeats-apart](heartbeats-apart.md) | heartbeats without the node's lock; why that is not enough, and a thread outside Go's scheduler; a full cluster's leaders |
| [failover](failover.md) | support for half a lease while heartbeats are punctual; needless elections; a promiser that exits |
| [few-rules](few-rules.md) | one rest, one verdict and one term in place of many; why lost packets are counted; what the calm costs |
| [large-repair](large-repair.md) | a repair that ends under load, in small steps; elections beside a peer that is far behind |
| [slow-nodes](slow-nodes.md) | a machine that limps: who judges it, and why overload is not sickness |
| [stuck-leader](stuck-leader.md) | a leader that heartbeats but cannot commit; slow heirs; progress under lasting faults |
| [root](root.md), [placement](placement.md), [gossip](gossip.md) | plans and their pace; copysets; one number and a push |
| [cheap-fleets](cheap-fleets.md), [yielding](yielding.md) | cells of five nodes, and one rule for batching; background work that followed the time of commits, and gained nothing |
| [election-storms](election-storms.md) | why a node paces its campaigns, unless it wins them |
| [identity](identity.md) | what a node is; `init` and joining |
| [names](names.md) | the cluster's name in its address; closed ensembles; what a cluster survives |
| [lost-by-mistake](lost-by-mistake.md) | nodes that start before their volumes are mounted; wiping a node that is leaving |
| [restarts](restarts.md) | showing that a disk is current; going on after a power cut with a machine missing |
| [learners](learners.md) | why an incoming peer is proven before the joint view; five smaller stalls |
| [saved-replies](saved-replies.md), [pools](pools.md) | requests that can be sent again, and their budget; a quantity whose holds come back by themselves |
| [rules-of-an-order](rules-of-an-order.md) | limits that change, partial refunds, counters, room for a payment, and showing what is left |
| [overload-and-distance](overload-and-distance.md) | how much a client sends at once, and whom it refuses |
| [overload-among-many-clients](overload-among-many-clients.md) | a collapse that one client never shows, and nodes that say when they are crowded |
| [a-slow-disk](a-slow-disk.md) | a leader whose disk stalls, and the handover of thousands of ensembles that hurt more than the disk |
| [across-slots](across-slots.md) | one request on many slots: the protocol, why it is safe, and what it costs |
| [seeing-through-marks](seeing-through-marks.md) | one view of undecided keys for expiry, pools, votes and subscribers |
| [eras](eras.md) | replacing a lost root: first shut the old one out, then ask what it did |
| [old-views](old-views.md) | what a node may show while its disk could be an old one |

| A node | |
|---|---|
| [storage](storage.md), [key-table](key-table.md), [transport](transport.md) | the disk, the keys in memory, the sockets |
| [steady-state](steady-state.md), [lanes](lanes.md), [cheaper-writes](cheaper-writes.md) | a path of their own for writes and acknowledgements; using all the cores for writes; one encoding, and receipts |
| [rolling-snapshot](rolling-snapshot.md) | one log that a snapshot from memory keeps short, in place of checkpoints into Pebble |
| [first-second](first-second.md) | why the hold p99 was set by the kernel's table of open files; seven wrong guesses; huge pages, one at a time |
| [elapsed-clock](elapsed-clock.md) | why a duration is measured and never dated; how late that makes it; leases on the oscillator |
| [time-of-day](time-of-day.md) | why no node goes by its own clock, or by its neighbours' |
| [torn-writes](torn-writes.md), [full-disk](full-disk.md), [memory-limit](memory-limit.md) | a log that survives garbled blocks; going on with no room; what keys cost |
| [disk-credit](disk-credit.md) | one invariant for the room on a disk, in place of margins |
| [lookups](lookups.md) | a short path for reads; why reads still take a lock, and connections still have goroutines |
| [stock-clients](stock-clients.md) | what a request costs through rueidis; syncs that give up their processor; the cost of metrics |
| [open-pages](open-pages.md) | two designs for a faster table; one hash for a key; huge pages |
| [keyed-hashes](keyed-hashes.md) | why names and values are hashed with a secret, and what that costs |
| [baseline](baseline.md), [hot-path](hot-path.md) | the first working commit, and what made it faster |
| [generator-cost](generator-cost.md) | a cheaper client and load generator, its lag apart from outages, Valkey, and where a gateway's time goes |
| [whole-holds](whole-holds.md) | why the seats of a hold end at one instant, and why one shared time is not enough |
| [node-lock](node-lock.md), [expiry](expiry.md) | twice the writes through the same lock; when to sweep |

| Clients and operators | |
|---|---|
| [client-protocol](client-protocol.md), [client-deadlines](client-deadlines.md) | why Redis's protocol; timeouts that are final |
| [hang-ups](hang-ups.md), [client-limits](client-limits.md) | writes whose senders have gone, and whose clock a deadline is on; what one client can take |
| [gateway](gateway.md), [gateway-speed](gateway-speed.md) | order, watches and large replies through a proxy; what it costs, and packets that grow with the load |
| [kept-watches](kept-watches.md), [loud-outages](loud-outages.md) | ten libraries and their `WATCH`; an error that phpredis took for an absent key |
| [orphans](orphans.md), [extending-a-hold](extending-a-hold.md) | a stock client's timeout made final at a gateway; more time for a fan |
| [admission](admission.md) | one way through a gateway: the fence, order and doubt, and what they cost; it replaces the orphans |
| [fence-that-waits](fence-that-waits.md) | a gateway's commands wait for earlier writes, where they used to refuse them |
| [fence-that-refuses-nothing](fence-that-refuses-nothing.md) | the wait for unsent writes gets a bound, in place of guesses about which are stuck |
| [fence-without-patience](fence-without-patience.md) | no length of time lets a command pass a write |
| [busy-keys-on-slow-disks](busy-keys-on-slow-disks.md) | a key's grace at the fence follows the time that its writes take |
| [backups-and-late-holds](backups-and-late-holds.md) | when a backup reads a timer, and how the simulator times that |
| [one-order-of-waiting](one-order-of-waiting.md) | one queue for marked keys, in place of turns, lulls and limits of time |
| [steering](steering.md) | nodes forward their stock clients' commands around a change of leader |
| [declared-watches](declared-watches.md) | `WATCH` only after a declaration that is sure to be repeated; it replaces the kept watches |
| [current-evidence](current-evidence.md) | what it takes to give leave to stop, empty or give up a node |
| [remembering-the-cluster](remembering-the-cluster.md) | a guard against a second `init` that arms itself |
| [client-paths](client-paths.md) | tunnels round a cut; finding new leaders; the backlog of an outage |
| [storms-of-dials](storms-of-dials.md), [crowds-of-handshakes](crowds-of-handshakes.md), [refusing-early](refusing-early.md) | tunnels without races, and budgets for logins and searches; 10,000 TLS clients at once; a limit on reads |
| [the-wait](the-wait.md) | checkpoints that were not paced, a heap collected too often, and a gap between frames that follows the queues |
| [write-cost](write-cost.md) | where a tenth of the peak of writes went; handovers in a new cluster |
| [overlapping-commits](overlapping-commits.md) | one stalled disk does not show; the log and its echo in one call; a power cut for the real kernel; why overlapping gained nothing |
| [box-office](box-office.md) | orders across ensembles without a transaction; recovery that needs no lock |
| [scripts](scripts.md) | Lua outside the locks; a sandbox round an interpreter that has no limits |
| [lua](lua.md) | an interpreter of our own in its place, compared with Redis on a million programs |
| [string-commands](string-commands.md), [best-available](best-available.md) | short requests that are much work, and locks beside Redis Cluster; why "sold out" must be cheap, and cannot be cached |
| [one-budget](one-budget.md) | one rule for sharing memory and time among clients; one kind of script; a `WATCH` that failed |
| [sharing-the-processors](sharing-the-processors.md) | ordinary requests count towards a share: rounds that end at the poller, and a window for a heavy writer |
| [the-shared-morning](the-shared-morning.md) | why the morning failed, and what it does through a gateway; a brake on floods of writes, in place of the window; a repair that never ended; repairs by versions; larger pages for the collector |
| [watches](watches.md) | a live seat map without a log; expiries that name no keys; reconnecting to another gateway |
| [one-instant](one-instant.md) | a backup of one instant, without a pause that any node can prolong |
| [following](following.md) | a backup every two seconds, of only what has changed |
| [tls](tls.md), [backup](backup.md), [console](console.md) | security; versions across a restore; what operators see |
| [seeing-why](seeing-why.md) | sampling tags, clients and the stages of a write; who keeps the history |
| [users](users.md) | named users and their prefixes; a fast hash; revoking open connections; reloading files |
| [quotas](quotas.md) | a user's memory by its prefixes; a poll from the root; room for the others' holds; sharing a rate |
| [floods-between-sellers](floods-between-sellers.md) | a refused flood hurt most; the brake's floor had hidden a headroom that never rose; the guesses that stay |
| [floods-and-large-sales](floods-and-large-sales.md) | a window hid the bots; the brake ruined an honest sale of orders; why some guess must stay, and the penalty now goes by size |
| [rolling-upgrades](rolling-upgrades.md) | one version for all formats; a stamp on the disk and a byte in each frame; testing against a release that does not exist |
| [names-and-readiness](names-and-readiness.md) | going on without DNS; no readiness or leadership until a node has been dialled; Kubernetes |
| [peer-and-http-ports](peer-and-http-ports.md) | floods of connections; descriptors; why passwords need TLS |

| At scale | |
|---|---|
| [runs/release-0.6.0](runs/release-0.6.0.md) | every run of 0.6.0 beside 0.5.0 |
| [runs/release-0.5.0](runs/release-0.5.0.md) | every run of 0.5.0 beside 0.4.0 |
| [runs/older-releases](runs/older-releases.md) | figures of 0.3.0: beside Valkey, the shared morning, floods and storms |
| [runs/performance](runs/performance.md), [runs/scale](runs/scale.md), [runs/rehearsal](runs/rehearsal.md) | the full results before 0.2.0: beside etcd and Redis, on 1,000 nodes, and on 200 machines |
| [freeze](freeze.md), [rebalance](rebalance.md), [rehearsal](rehearsal.md), [the fleet](the-fleet.md) | a hundred elections; 2,600 moves; 200 machines; the new data path on separate machines |

| Testing | |
|---|---|
| [bugs](bugs.md) | every bug that a fault test found |
| [simulator](simulator.md), [chaos](chaos.md), [fleet-tests](fleet-tests.md), [onsale-checker](onsale-checker.md), [checking-baskets](checking-baskets.md) | how each looks for them, and what it cannot see |
| [ci](ci.md), [long-runs](long-runs.md) | lanes on cores of their own, and what failed by chance; the soaks up to 0.2.0 |
| [one-list](one-list.md) | why the known issues are in the README, and how they are held to their tests |
| [cost-of-the-fixes](cost-of-the-fixes.md) | how much slower 0.4.0 is |
| [invariants](invariants.md) | checking what each peer owes, so that a planted bug needs no script |
| [audit](audit.md), [review](review.md) | independent audits of the promises, and a review of the code |
| [scripts and gateways reviewed](second-review-of-scripts-and-gateways.md) | what an independent review found in the sandbox, the gateway and the bounds on strangers |

## The bugs of 0.3.0

Independent tests and reviews of that release found these. W is for lost data and wrong answers, S for stops and holes in security, and R for other broken promises.
L is for faults that this journal or the history had admitted, and X for wrong assumptions about other software. The README lists [all that is still open](../README.md#known-issues), much of which has no entry yet.

| | |
|---|---|
| [W13](w13-writes-that-a-node-holds.md) | a read passed a write that was waiting for its turn (partly open) |
| [W14](w14-declarations-by-hand.md) | a declaration by hand was lost with its connection (partly open) |
| [W14 and L12](w14-shared-connections.md) | the other ways to lose a watch (partly open) |
| [W18](w18-delays-of-the-node.md) | a node took its own delay for the end of a pipeline, and why nodes still redirect |
| [W30 and L5](w30-lost-decisions.md) | a refused request was applied when its home was lost (closed by remnants) |
| [W31](w31-moves-that-had-finished.md) | a new root called off moves that the old one had finished |
| [W32](w32-asyncio-loses-its-watch.md) | redis.asyncio lost its watch when a read was cancelled |
| [W33](w33-health-checks-lose-a-watch.md) | redis-py with health checks lost its watch |
| [W34](w34-commands-to-old-nodes.md) | a restore onto nodes of 0.2 dropped every hold |
| [W35](w35-backup-across-a-loss.md) | a backup outlasted a loss of data, and said "Saved" |
| [W36](w36-power-cut-at-the-box-office.md) | a power cut lost a paid order from the box office's database |
| [W37](w37-resend-out-of-order.md) | a gateway's resend turned a sold seat back into a held one |
| [W38 and L8](w38-resend-after-keep.md) | a copy that comes after its KEEP (partly open) |
| [W39](w39-refusal-of-a-copy.md) | NOPERM for a write that had applied |
| [W40](w40-unix-socket.md) | a timeout on a Unix socket was not final |
| [W41](w41-tls-close.md) | TLS's close was not taken for a hang-up (partly open) |
| [W42](w42-request-key.md) | a basket applied after a read of its request's key |
| [W43, W7, L7 and X3](w43-writes-that-libraries-send-late.md) | writes that a library sends twice or late (open) |
| [W44 and L2](w44-order-across-slots.md) | pipelined requests across slots changed places |
| [W45](w45-feed-passes-a-basket.md) | a subscriber got a later write before a basket |
| [W46](w46-half-a-hold-ends.md) | a subscriber saw half of a hold end |
| [W47](w47-shortened-claim.md) | a pool refused the room of a claim that had ended |
| [W48](w48-late-refusal.md) | a refusal was saved after its cause had gone |
| [W49](w49-errors-that-invite-a-resend.md) | an error's text made a library send a pipeline again |
| [W50](w50-ok-to-stop-on-old-metadata.md) | `ok-to-stop` said yes on old metadata |
| [W51](w51-cut-between-followers.md) | `ok-to-stop` let the hub of a cut network stop (partly open) |
| [W52](w52-double-click-in-the-go-example.md) | the Go example denied a sale that it had made |
| [W53](w53-examples-forget-their-doubt.md) | the basket examples said NOTAPPLIED of a sale |
| [W54](w54-paid-order-shown-as-unpaid.md) | the box office showed a paid order as unpaid |
| [W55](w55-partial-sums.md) | partial sums were shown as the cluster's |
| [W56](w56-unknown-survivors.md) | nodes that a new root had never heard of wiped the recovered cluster |
| [W57](w57-lost-on-old-metadata.md) | `recover --lost` gave up most copies without `--yes` |
| [W58](w58-removal-called-off.md) | `remove` reported nodes that had been kept |
| [W59](w59-emptying-on-old-metadata.md) | `status` had the last copies emptied |
| [W60](w60-redirected-watch.md) | go-redis reported success for a transaction that never ran |
| [W61](w61-close-and-cancel.md) | a Go call returned while its write could still apply |
| [W62](w62-salvaged-versions.md) | a key that survives a loss may have a lost write's version |
| [W63](w63-late-commands.md) | a node that woke from a pause had an old command carried out again (partly open) |
| [W64](w64-take-from-an-ended-pool.md) | a take committed after its pool had ended |
| [W65](w65-script-mixes-two-instants.md) | a script had the clock of its start and the keys of its end |
| [W66](w66-short-foundings.md) | `init` founded ensembles short of peers |
| [W67](w67-pools-and-flushes.md) | two writes that the fence did not see |
| [W70](w70-refused-commands.md) | a command that had been refused took effect later |
| [W71](w71-unknown-nodes-at-new-machines.md) | unknown nodes went on selling beside a new root |
| [W72](w72-a-gateways-hosts.md) | a gateway forgot its cluster when its hosts changed |
| [W73](w73-backup-before-the-verdicts.md) | a backup from before the verdicts dropped confirmed baskets |
| [W74](w74-other-keys-of-a-slot.md) | a command passed a hung-up caller's write of other keys |
| [W81](w81-replies-that-outlive-a-loss.md) | a resent basket was told that it had a seat which had been lost |
| [W82](w82-requests-that-lapse.md) | a request outlived the command that had sent it |
| [W83](w83-views-before-the-census.md) | a survivor showed an older view during a recovery |
| [W84](w84-ok-to-stop-between-lists.md) | `ok-to-stop` ignored the lists in the middle of a move |
| [W85](w85-backup-of-closed-slots.md) | a backup of closed slots passed for a complete one |
| [W86](w86-resolve-hides-timers.md) | `tutti resolve` showed a confirm as no change |
| [W87](w87-write-behind-reads.md) | a write behind reads survived a long pause |
| [W90](w90-leaders-that-maps-lack.md) | a scan left out a node to which the client had just written |
| [W91](w91-hang-ups-in-the-kernel.md) | a write applied after its client had hung up, since the kernel still held the FIN |
| [W92](w92-resend-whose-home-was-lost.md) | a resend whose request key was lost was told that nothing had changed |
| [W93](w93-claim-before-its-pools-version.md) | a subscriber got a claim before its pool's new version |
| [W94](w94-claim-taken-and-deleted.md) | a basket that took a claim and deleted it guarded nothing |
| [Marks](marks-that-did-not-wait.md) | new forms of marks did not wait for the cluster's version; four forms that still do not |
| [W95](w95-a-stale-note-of-no-use.md) | a stale note let init found a cluster over sales (partly open) |
| [W96](w96-repeats-that-undid-later-commands.md) | a command that was repeated undid another operator's call-off |
| [W97](w97-a-founding-that-lapses.md) | a node founded a cluster after `init` had failed |
| [W98](w98-heartbeat-during-a-tick.md) | a heartbeat that came during a tick ended holds early |
| [L29, L35](s07-l29-l35-left-open.md) | why a root of two stops, and why an ensemble of three no longer does |
| [S7](s07-the-first-election.md) | a new cluster waited for a founder that got no data |
| [S25](s25-repairs-and-their-own-drafts.md) | repairs were suspended because of their own drafts |
| [S26](s26-others-replies.md) | one user's saved replies were held against the others (partly open) |
| [S27](s27-overwrites-wedge-a-disk.md) | overwrites used the last block of a full disk (partly open) |
| [S28](s28-copies-paid-too-late.md) | a small transaction made a node copy gigabytes |
| [S29](s29-long-http-bodies.md) | sixteen HTTP requests took gigabytes (partly open) |
| [S30](s30-one-slow-login-held-up-all.md) | one long password kept first logins out of a gateway |
| [S31, S38, R33 and R32](s31-credentials-as-saved.md) | credentials as editors and Secrets save them |
| [S33](s33-inodes-and-quotas.md) | a disk without inodes stalled a node that had almost no data |
| [S34](s34-damage-while-running.md) | a running node never noticed that its log was gone |
| [S35](s35-old-gateways.md) | gateways of 0.2.0 refused their upgraded cluster |
| [S36 and X13](s36-late-deadlines.md) | Go calls that ignored their deadlines |
| [S37](s37-syncs-timed-together.md) | a commit of several syncs was timed as one |
| [S39 and L15](s39-revived-passwords.md) | a new root revived a revoked password |
| [S40](s40-gateways-beside-nodes-that-lag.md) | a gateway refused good passwords beside nodes that lagged |
| [S41](s41-one-nodes-wrongpass.md) | one node's WRONGPASS ended a Go watch |
| [S42](s42-subscribers-charged-for-shared-messages.md) | stalled subscribers got a prompt one cut off |
| [S43](s43-leaders-without-a-root.md) | without a root, nodes sent clients to dead leaders for good |
| [S44](s44-scripts-and-keys-that-end.md) | keys that ended spoiled every run of a script |
| [S45 and R40](s45-snapshots-without-end.md) | two faults of the Go client's watches |
| [S46](s46-tails-of-pipelines.md) | the fence had deep pipelines refused |
| [S49](s49-a-removed-refounder.md) | a refounding stalled, though only in the simulator |
| [S50](s50-imports-take-gigabytes.md) | an admin's imports took gigabytes |
| [S51](s51-phpredis-and-unknown-nodes.md) | phpredis crashes on a redirect to an unknown node (open) |
| [S47 and S48](fence-held-by-stuck-writes.md) | writes that could not be sent held up healthy slots |
| [R71](forwarding-regressions.md) | requests that a redirect had served, and forwarding did not |
| [S53](s53-sound-log-called-damaged.md) | the scrubber called a sound log damaged |
| [S54](s54-no-room-for-the-echo.md) | a directory of 0.3.0 did not start on a full disk |
| [S55](s55-baskets-starve-subscribers.md) | overlapping baskets starve subscribers (open only beside 0.3.0) |
| [S54](s54-no-room-for-the-echo.md) | a directory of 0.3.0 did not start on a full disk (partly open) |
| [S55](s55-baskets-starve-subscribers.md) | overlapping baskets starve subscribers (fixed in 0.5.0) |
| [S55](s55-new-pools-starve-subscribers.md) | baskets that made pools starved subscribers |
| [S60](s60-logins-that-are-always-late.md) | a gateway's queue of logins never recovered |
| [S61](s61-stuck-marks-stop-scans.md) | a stuck basket stopped scans and scripts of other slots |
| [S62](s62-foundings-that-grew.md) | a founding waited for more nodes than the cluster had |
| [S63](s63-reads-of-guarded-absent-keys.md) | a read across slots starved on guarded keys that were absent |
| [S64](s64-old-gateways-in-the-queue.md) | an old gateway's baskets blocked each other in the queue |
| [S65](s65-confirms-at-a-sold-out-pool.md) | confirms starved at a sold-out pool (for the takes, see [waiting at the leader](waiting-at-the-leader.md)) |
| [S66](s66-steady-reader.md) | a caller that read steadily was refused |
| [S67](s67-scripts-stall-a-slot.md) | one client's scripts stalled a slot at a gateway |
| [S68](s68-dead-ensemble-at-the-fence.md) | a dead ensemble stalled sound slots at a gateway |
| [S69](s69-placing-on-slow-disks.md) | one subscriber stopped sales on very slow disks |
| [S75](s75-wide-writes.md) | wide writes froze a gateway |
| [S76](s76-healing-put-off.md) | each change of the root's leader put healing off |
| [S77](s77-stuck-leaders-in-overload.md) | a leader that could not commit stayed throughout an overload |
| [S78](s78-surveys-at-the-fence.md) | a bulk load had `SCAN` and `DBSIZE` refused |
| [S79](s79-new-leader-holds-dates.md) | a new leader held dates back for a stuck mark |
| [S80, A21](s80-bulk-loads-at-a-gateway.md) | a gateway took in more writes than it could finish (A21 is partly open) |
| [S81](s81-abandoned-waits.md) | a wait whose caller had gone read its key without a pause |
| [S82](s82-one-doomed-basket.md) | one basket that wanted a dead ensemble failed its connection's others |
| [S83](s83-hung-up-baskets.md) | a hung-up caller's baskets held up their seats |
| [S84](s84-founders-left-out-for-too-long.md) | init failed because a busy founder was left out for too long |
| [S85](s85-a-copy-for-each-pool.md) | one basket with many takes stalled a node's subscribers |
| [S86](s86-a-slow-home-and-a-subscriber.md) | a subscriber fails baskets whose home is slow (fixed in 0.5.0) |
| [S87](s87-short-timeouts-silence-subscribers.md) | short timeouts silence subscribers (open) |
| [The last audit](last-audit.md) | a verdict on each promise |
| [R27](r27-first-timers-across-slots.md) | a full cluster gave no key its first timer across slots |
| [R29](r29-finalize-ends-a-follower.md) | finalizing ended an old `backup --follow` (partly open) |
| [R30](r30-no-page-for-a-dead-cell.md) | nothing paged when a whole cell was dead |
| [R31](r31-metrics-hung-with-the-disk.md) | `/metrics` hung with the disk |
| [R34](r34-bench-passes-wrong-answers.md) | `tutti bench` passed wrong answers (partly open) |
| [R35](r35-cuts-during-a-refill.md) | no cut was saved while a replaced node was refilled |
| [R36](r36-stale-belief-in-a-restore.md) | one node that still believed in a restore stopped all backups |
| [R37](r37-no-room-for-a-whole-cut.md) | a whole copy that did not fit made no room |
| [R38](r38-set-cancelled-a-rebalance.md) | `tutti set` called off a rebalance that waited for a node |
| [R39](r39-replacement-in-another-zone.md) | a replacement in another zone stayed mostly empty |
| [R46](r46-a-user-in-the-shell.md) | `TUTTI_USER` broke `tutti dev` |
| [R22](r22-stalls-on-slow-disks.md) | stalls on slow disks and links |
| [R23](r23-a-distant-zone.md) | no backup was possible with a distant zone (partly open) |
| [R24](r24-large-deletes-across-slots.md) | a large `DEL` across slots never fitted |
| [R25](r25-guard-on-a-busy-pool.md) | a basket that guarded a busy pool starved |
| [R26](r26-readers-of-a-busy-pool.md) | a reader of a busy pool starved among other readers |
| [R28](r28-full-cluster-hands-nothing-over.md) | a full cluster handed no leadership over |
| [R42](r42-read-of-many-busy-slots.md) | a read of many busy slots ran out of time |
| [R43](r43-lists-that-stay-long.md) | an ensemble kept extra peers for good |
| [R44](r44-three-nodes-cut-off.md) | `user revoke` gave up on nodes that were cut off from the root |
| [R45](r45-another-directory.md) | `status` said to start a node that was running |
| [R47 and R48](r47-first-steps.md) | Ctrl-C left a node of `tutti dev` running, and the tutorial failed after the README |
| [R49, R50](r49-refunds.md) | refunds, and three faults of the box office's page |
| [R51](r51-readiness-asks-four.md) | `/readyz` could miss a cut between followers |
| [R52](r52-contradictions.md) | the documents contradicted each other |
| [R53](r53-reads-of-busy-pools.md) | reads of busy pools ran out of time |
| [R54](r54-open-with-ensembles-unheard.md) | `tutti open` passed while unresolved requests were out of reach |
| [R60](r60-writes-after-a-pause.md) | fresh writes were refused after a pause |
| [R61](r61-short-timers-on-slow-disks.md) | a basket that set a short timer never committed on slow disks |
| [R62](r62-replacement-that-pauses.md) | a replacement that paused while it was filled stayed almost empty |
| [R63](r63-time-gained-at-the-fence.md) | a lone command could take over 1.5 s at a gateway |
| [R64](r64-watchers-beside-an-old-leader.md) | watching clients were stuck beside a leader of 0.3.0 (partly open) |
| [R65](r65-a-new-root-and-the-upgrade.md) | a recovery said that it finalized the upgrade, and did not |
| [R66](r66-an-interrupted-dev.md) | `tutti dev` gave no way on after an interrupted first start |
| [R68](r68-probation-after-an-early-return.md) | one lasting fault doubled a probation again and again |
| [R69](r69-changing-the-authority-across-sites.md) | dropping an authority closed every lane at once |
| [R70](r70-trial-clusters-of-the-last-release.md) | commands refused their user's second trial cluster of 0.3.0 |
| [L6](l06-callers-on-loopback.md) | commands and Go clients on loopback followed any cluster |
| [L6](l06-callers-without-a-name.md) | a caller that gives no name follows whichever cluster answers (open) |
| [L3](l3-guard-on-a-pool.md) | a guard on a pool passed after a take |
| [L4](l4-holds-end-in-parts.md) | a hold across slots ends slot by slot (open) |
| [L9](l09-generations-that-leapt.md) | versions could repeat as the clock passed a generation that had leapt (partly open) |
| [L10](l10-outvoted-clocks.md) | outvoted clocks prevailed after a loss (partly open) |
| [L11, X5 and X6](l11-stuck-hang-up.md) | what a gateway could not see |
| [L13](l13-damaged-writes.md) | a write that was damaged on its way passed a follower's seals (partly open) |
| [L14](l14-founders-that-were-sealed.md) | a founder's early disk passed for one that had never had data (partly open) |
| [L16](l16-revocations-that-a-node-missed.md) | a revoked password worked at nodes that had not heard (partly open) |
| [L17](l17-signs-of-life-within-tls.md) | signs of life went beneath TLS |
| [L20](l20-no-room-for-a-confirms-reply.md) | a confirm found no room for its reply |
| [L21](l21-date-jumps-under-a-mark.md) | a request's order rested on the time of day not jumping |
| [L22](l22-phpredis-and-timeouts.md) | phpredis's cluster client took TIMEOUT for false |
| [L23](l23-the-end-of-the-log.md) | damage to the end of the log passed for a torn write (partly open) |
| [L31](l31-reads-among-baskets.md) | reads had no turn among baskets |
| [L32](l32-a-frozen-leader-and-a-cut.md) | a frozen leader held up a follower (partly open) |
| [L34](l34-idle-leaders-among-strained-nodes.md) | an idle leader stays among overloaded nodes (open) |
| [L37](l37-memory-beyond-the-limit.md) | a node could outgrow its memory limit (partly open) |
| [L42](l42-passwords-beside-an-own-authority.md) | `tutti certs` made no passwords beside an authority of your own |
| [L43](l43-untested-releases-of-go.md) | another release of Go could make a node crash |
| [L50 to L69](l50-narrowed-promises.md) | promises that had got narrower |
| [L55](l55-stalled-disk-and-restart.md) | holds ended late after an outage (open after a reboot, with a proof) |
| [L70](l70-tests-that-could-not-fail.md) | eight tests passed whether or not their bugs showed |
| [L73](l73-promises-that-the-audit-left-out.md) | promises that the audit left out |
| [L74, L75 and L80](l74-late-holds-passed.md) | the checks let holds end late, and excused too much after a disaster |
| [L76](l76-commit-by-the-view-before.md) | the simulator accepted a commit by the view before |
| [L77 to L86](l77-loosened-tests.md) | a second look at tests that were changed |
| [L83](l83-no-ballast-at-all.md) | with no ballast at all, overwrites took the room for elections |
| [L87](l87-a-power-cut-to-the-identity.md) | a power cut could take back a node's identity |
| [L87](l87-running-what-we-ship.md) | the unit, the image and the manifests had never run |
| [L87](l87-formats-without-a-version.md) | a format could change without its version |
| [X7](x07-smart-by-one-command.md) | one TUTTI command made a stock client's connection smart |
| [X8, X9 and X15](x08-rollouts-beside-dead-pods.md) | a rollout on Kubernetes did not wait for dead pods, nor an application for its sidecar |
| [X10 and X11](x10-deployments.md) | two wrong assumptions of the deployments |
| [X12 and X14](x12-exit-statuses-of-disks.md) | exit statuses, the ballast off Linux, and three small faults of a start |
| [A18](a18-a-dead-cell-not-recorded.md) | a cell that died as a whole was not recorded as down |
| [A20](a20-a-round-trip-that-grows.md) | a round trip that grows was taken for a queue |
| [T14](t14-unchecked-fixes.md) | four fixes had no test |
| [T16](t16-a-freeze-outlasts-its-deadline.md) | a test of the box office failed on slower machines |
| [T19](t19-ballast-of-an-emptied-store.md) | an emptied store kept ballast that it could never use |
| [T20](t20-a-read-forwarded-across-a-cut.md) | a test took a forwarded read for a false majority |
| [L36](l36-a-paused-node-of-02.md) | the upgrade from 0.2 overlooks a paused node |
| [R72](r72-watches-of-absent-keys.md) | a gateway's watch of an absent key ended with its leader (open in part) |
| [FLUSHALL](flushall-in-an-outage.md) | it said that it might have deleted keys, though it had not begun |
| [T17](three-mistakes-of-the-simulator.md) | two seeds and a script that failed by the simulator's own fault |

## The bugs of 47501fc

Independent reviews and [an audit](audit-of-47501fc.md) found these. W is for lost data and wrong answers, S for stops and holes in security, R for other broken promises, T for tests that failed now and then,
and U and A for what had only been suspected or admitted. [A later audit](audit-after-the-first-fixes.md) checks the first fixes, and has their cost in speed, and others [the second](audit-of-the-second-fixes.md) and [the third](audit-of-the-third-fixes.md). [The final audit](final-audit.md) has a result for each promise. Independent checks found those from W15, S21 and R12 on. The README lists [what is still open](../README.md#known-issues), which is more than is marked here.

| | |
|---|---|
| [W1](w01-one-sided-status.md) | following `status` in a partition split the cluster |
| [W2](w02-survivors-left-out.md) | giving up lost data discarded copies that had survived |
| [W3](w03-another-cluster.md) | a client adopted another cluster |
| [W4](w04-watch-after-restore.md) | a watch kept the old number of ensembles |
| [W5](w05-lost-nodes-clocks.md) | nodes that were lost by mistake had no say in the time |
| [W6](w06-late-large-requests.md) | large requests waited unread, outside their timeout |
| [W7](w07-pipelines-sent-again.md) | a refusal made stock clients send a whole pipeline again (a broken connection is open) |
| [W8](w08-restore-keeps-damage.md) | "Restored." covered a damaged key |
| [W9](w09-two-backups.md) | two backups into one directory both said "Saved" |
| [W10](w10-versions-in-scripts.md) | scripts rounded the versions of a restored cluster |
| [W11](w11-double-click.md) | a double-click bought an order that the fan had not seen |
| [W12](w12-repeated-requests.md) | the box office held seats twice, and misled the fan |
| [W13](w13-late-holds.md) | a late copy of a hold took a seat that had been released |
| [W14](w14-ioredis-loses-its-watch.md) | ioredis sent a transaction without its WATCH |
| [W15](w15-late-hold-of-other-seats.md) | the box office gave away a seat that it had sold |
| [W16](w16-restore-advised-a-wipe.md) | a restore that had finished advised wiping its cluster |
| [W17](w17-commands-to-another-cluster.md) | the operator's commands went to whichever cluster answered first (open only on loopback, where a name is optional) |
| [W18](w18-scattered-pipelines.md) | redirects scattered a pipeline |
| [W19](w19-late-batch-of-a-restore.md) | a late batch of a restore brought back deleted keys |
| [W20](w20-a-shared-token.md) | two containers shared a token, and an old disk voted |
| [W21](w21-a-second-init.md) | `init` succeeded again on nodes that a cluster was looking for (open for new machines that no member has reached) |
| [W24](w24-restore-ignored-its-flags.md) | a restore that was run again ignored its flags, even `--rehearsal` |
| [S1](s01-aside-candidates.md) | peers that were all set aside elected nobody |
| [S2](s02-elections-on-slow-disks.md) | no election ended on disks with syncs of 400 ms |
| [S3](s03-leader-that-cannot-repair.md) | a leader that could repair nobody stayed |
| [S4](s04-uncharged-memory.md) | a read-only password could exhaust memory |
| [S5](s05-stalled-log.md) | the reader of the log could stop a node |
| [S6](s06-confirms-outgrow-a-full-cluster.md) | writes that a full cluster accepts could wedge it |
| [S7](s07-moves-that-stand-still.md) | one bad link left views pending for ever |
| [S8](s08-flood-of-large-writes.md) | one client's large writes caused elections |
| [S9](s09-busy-connections.md) | thousands of busy connections cost a node its leases |
| [S10](s10-hang-up-holds-the-hall.md) | one customer could take the hall off sale |
| [S11](s11-orders-on-a-full-cluster.md) | a full cluster left an order's seats pinned |
| [S12](s12-renewing-certificates.md) | renewing certificates locked every client out |
| [S13](s13-refounded-root-stuck.md) | a root that lost a founder stayed down for ever |
| [S14](s14-a-repair-fills-the-disk.md) | a repair filled a follower's disk, and stalled that node for good |
| [S15](s15-full-disks-and-a-power-cut.md) | full disks and a power cut left no leader (partly open) |
| [S16](s16-overfull-followers-cannot-elect.md) | two overfull followers rebooted, one node died, and the ensemble stayed down |
| [S17](s17-scripts-stall-after-a-freeze.md) | after a freeze, an ensemble's writing scripts stalled for as long again |
| [S18](s18-certificates-and-wrong-clocks.md) | with TLS, a wrong clock kept a node out |
| [S19](s19-long-rounds-of-ticks.md) | 16,384 ensembles on two cores never elected leaders |
| [S20](s20-too-many-open-files.md) | a node could not start again under the limit on open files that it had run under |
| [S21](s21-backup-from-the-future.md) | a wrong clock on the operator's machine made a backup useless |
| [S22](s22-volumes-mounted-one-by-one.md) | the runbook for missing volumes took ensembles down |
| [S23](s23-the-authority-ends.md) | the end of the authority came without warning |
| [S24](s24-authority-overwritten.md) | a renewal overwrote the authority's key |
| [R1](r01-stale-redirects.md) | a retired peer redirected to an old heir for ever |
| [R2](r02-rebalance-done-but-uneven.md) | `rebalance --wait` said "Done." with most peers unmoved |
| [R3](r03-status-ok-without-the-time.md) | `status` passed while every hold was refused |
| [R4](r04-dead-idle-node.md) | a dead node that held no peers could not be replaced at a new address |
| [R5](r05-old-backup-called-damaged.md) | a whole backup of an earlier release was called damaged |
| [R6](r06-slow-nodes-found-by-chance.md) | slow nodes were found, and sound ones moved, partly by chance |
| [R7](r07-stuck-leader-gives-way-late.md) | a leader that cannot commit gives way late (partly open) |
| [R8](r08-box-office-stalls.md) | five ways in which the box office stalled |
| [R9](r09-receipts-on-the-seat-map.md) | a seat map was sent keys that are not seats |
| [R10 and R11](r10-r11-corrections-of-text.md) | statements that were not true |
| [R11](r11-no-page-when-all-are-dead.md) | no alert paged when every node was dead |
| [R12](r12-small-faults-of-the-runbook.md) | small faults of the runbook (partly open) |
| [R13](r13-huge-writes-at-a-gateway.md) | the largest writes timed out at an idle gateway |
| [R14](r14-status-ok-without-commits.md) | `status` passed while stalled disks let no write commit |
| [R15](r15-shutdown-with-a-long-lease.md) | with a long lease, a node that was stopping hung up on a write |
| [R16](r16-watches-left-on-a-node.md) | a watch that ioredis leaves on a node spoils later commands (open) |
| [R17](r17-news-from-a-stalled-node.md) | commands kept to a node whose disk had stalled, and saw a stale cluster |
| [R18](r18-restore-over-a-slow-link.md) | a restore over a slow link never finished |
| [R21](r21-a-copy-that-only-just-fits.md) | a copy that only just fits was called off |
| [T1](t01-console-test.md) | the console's test failed now and then |
| [T2](t02-dial-timeout.md) | a dial over loopback timed out in a test |
| [T3](t03-refused-write-called-unknown.md) | a write that had only been refused was called unknown |
| [L85](l85-tests-on-a-busy-machine.md) | tests that fail on a busy machine (partly open) |
| [T4](t04-starved-clients.md) | `chaos.TestSlice` sees outages on a starved machine (open) |
| [T5](t05-hoards-and-reconnections.md) | the test of hoards failed now and then |
| [T6](t06-room-lags-behind-the-disk.md) | the store said that it had room on a disk that had filled |
| [T7](t07-checker-out-of-time.md) | the history checker ran out of time |
| [T8](t08-a-list-outgrows-its-target.md) | a drain could never end, which a random test found now and then |
| [T9](t09-a-sweep-without-routes.md) | the Go client could panic just after `Dial` |
| [T10](t10-a-disaster-during-a-move.md) | the simulator's operator misjudged a disaster during a move |
| [T11](t11-a-confirm-that-was-sent-twice.md) | the audit took a repeated confirm for a lost hold |
| [T12](t12-recorded-before-it-runs.md) | a test took a node that had been recorded for one that was running |
| [T13](t13-a-tunnels-refusal.md) | a tunnel's refusal was taken for the reply to a write |
| [U1](u01-views-ahead-of-a-new-root.md) | a root that was founded again gave one view version two lists |
| [U2](u02-failed-sync-read-from-the-cache.md) | a commit whose sync had failed was read back from the cache |
| [U3](u03-stalled-exports.md) | readers that stalled kept backups waiting |
| [U3](u03-tunnels.md) | through tunnels, one client counted as many |
| [U4](u04-a-guard-without-a-test.md) | a guard had no test, and a test had an exemption |
| [A7](a07-failures-at-the-peak.md) | some requests fail at the peak of ordinary writes |
| [A8](a08-overload-sets-nodes-aside.md) | a leader with a full link was set aside, which is also L89; disks can still do that |
| [A13](a13-no-room-for-a-second-copy.md) | a follower without room for a second copy never caught up |
| [A14](a14-moves-onto-slow-nodes.md) | the root moved peers onto nodes that were set aside |
| [A16](a16-logins-and-waits.md) | two suspicions about logins and waits |
| [A17](a17-long-scripts-in-a-crowd.md) | in a crowd, no long script finished |
