# What a node may show before the root has confirmed it

A node that restarts cannot tell whether its disk is an old copy. `/v1/views` allowed for that from the start, and was the only
output that any test watched. An independent audit then ran `tutti status --details` against a node with an old disk, and saw
view 2 where the same node had shown view 6. The output had a warning, but the promise has no exception for warnings.

We listed everything that carries a view, its version or the metadata's revision:

| Output | Until the root has confirmed the node |
|---|---|
| `status` in every form, and the console | no versions, lists, moves or revision; no revision for any other unconfirmed node |
| `/v1/views`, plans, dry runs | 503, so the command line asks the next node |
| metrics made from the metadata | absent, but for `tutti_metadata_confirmed` |
| `CLUSTER INFO` | no `cluster_current_epoch` |
| `TUTTI.PEERS` | an empty list |

Routes stay: `CLUSTER SLOTS`, `TUTTI.MAP` and `MOVED` name a leader and no view, and clients need them while the root is down.

**The list found a second case, which needs no restart.** The console shares one survey among all browsers for a second or more,
and the survey held the metadata. So `/v1/ensemble` could show an older view than `/v1/views` had just shown. Now only the nodes'
reports are shared, and they are assessed again whenever the metadata has changed. The revision that each node reported, from which
the console works out gossip lag, is still as of the survey, whose time the page gives.

## Options

Only the last was built; the others were rejected by reasoning.

- **Refuse `status` until confirmed.** After a power cut no node is confirmed, and `status` is what says whom the root is waiting for.
- **Show the newest view that any answering node has.** The nodes that answer may all be behind what this one once showed.
- **Remember on disk what was shown.** The old disk has an old memory of that too.
- **Leave the views out, and keep the diagnosis.** Who answers, who leads, and who has restarted are all first-hand. The names that
  an outage waits for do come from the unconfirmed views, so `status` says that they may be out of date.

`server.TestNothingShowsTheViewsOfAnOldDisk` asks for every output twice: on a confirmed node, where its pattern must find a view
in each, and on an old disk, where it must find none.
