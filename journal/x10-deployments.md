# X10 and X11: two wrong assumptions of the deployments

A review found both by reading. Neither has been shown on a real Kubernetes or systemd.

**X10.** The Job published the cluster's name in an immutable ConfigMap, which the operator deletes and makes again after a restore. A kubelet stops watching such a one, and gives its old data even to new pods (Kubernetes issue 119733, which has a reproducer). It is now an ordinary ConfigMap. The cost is that somebody who may edit ConfigMaps can change it, as they could already delete it. The test is `kube.TestAConfigMapCanBeMadeAgainWithOtherData`.

**X11.** The unit was ordered after `time-sync.target`. Where `systemd-time-wait-sync` is enabled, no node would start while NTP is out of reach. Nodes serve without the time, so the order is gone. A node may now start with a wrong clock, which the others outvote. The test is `lint.TestTheUnitDoesNotWaitForTheTime`.
