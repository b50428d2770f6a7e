# X8, X9 and X15: what Kubernetes does not wait for

A review found these by reading Kubernetes' source and issues. None has been seen on a real cluster, since the manifests have never run on one.

## X8 and X9

The manifest said that updates go one by one, and that `minReadySeconds` spaces them. The nodes need `podManagementPolicy: Parallel`, because none is ready without the others. Under that policy the controller waits only for pods of higher ordinals before it deletes the next (Kubernetes issue 96218), and many releases ignore `minReadySeconds` (issues 112307 and 119234). So with the first two pods down, an update deleted the sixth. Every ensemble with peers on all three then had no majority.

| Option | Verdict |
|---|---|
| Rely on `maxUnavailable`, with which newer releases count every pod that is down | It depends on a feature gate that the manifest cannot demand. |
| `OrderedReady` | After a full restart the first pod is never ready, so the second never starts. |
| A `preStop` hook that waits for `ok-to-stop` | The kubelet kills the pod when its grace period ends, whatever the hook says. A period of days would make deleting the namespace hang. |
| `updateStrategy: OnDelete`, and a loop that asks `ok-to-stop` | Chosen. Nothing deletes a pod unasked, in any release. |

The cost is that `kubectl apply` no longer rolls by itself. `TestAnUpdateBesideTwoDeadPodsLosesNoMajority` acts out the controller's rule on real processes. With the old manifest, ensembles stop while the pod is away.

## X15

The kubelet starts an application as soon as its sidecar's process exists, unless the sidecar has a startup probe. The tests had hidden that, by trying the gateway's port until it opened. The sidecar now has a probe, `tutti kubernetes listening`, since the image has no shell and the kubelet cannot reach loopback. `awaitSidecar` in the tests waits only as the kubelet would, and then connects once. Without the probe, that connection is refused.
