# L6: a caller that gives no name follows whichever cluster answers

**Who found it.** A review. A name is required except on loopback, and there a restarted gateway followed a second `init`. Gateways now [remember their cluster](remembering-the-cluster.md), even [when their hosts change](w72-a-gateways-hosts.md).

**A gateway in a new container.** `allegiance.TestKnownL6AGatewayInANewContainerFollowsAnotherCluster` shows it. Such a gateway has no files and no name, and the second cluster knows nothing of the first. So it gets just what it would at a first installation, where it must serve. Only refusing every gateway without a name would close this, and that includes the documented `tutti gateway` with no flags.

**A command or a Go client.** The same argument holds in a new container. It does not hold where a home directory lasts, since they could keep a record as a gateway does. We have not built that. A library would then write files, and refuse a developer's program or test each time that its local cluster is started afresh. A program that wants such a record can keep it with `Options.AcceptName`.
