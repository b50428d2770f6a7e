# W72: a gateway forgot its cluster when its list of hosts changed

**Who found it.** An independent test of the operator's tools.

**How it showed.** A gateway whose address had no name sold a seat. The nodes were initialised again in other directories. Restarted with one more host in `--addr`, it sold the seat again.

**Cause.** [Its record](remembering-the-cluster.md) was filed under a hash of the whole list.

**Fix.** It keeps a record for each host, and refuses a cluster that differs from any of them. One record for the listening address alone would have been simpler, but would refuse an unrelated cluster at other hosts.

**Test.** `allegiance.TestAGatewayKeepsToItsClusterWhenItsHostsChange`.

**Cost, and what remains.** One small file for each host. No release has written the earlier records. A list that has no host in common with an earlier one, as it is written, still counts as another cluster's.
