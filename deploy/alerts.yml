# Prometheus alert rules. They assume that every node is scraped, under job="tutti",
# and any "tutti backup --follow" under job="tutti-backup".
# A rate needs two samples. Where a scrape each minute leaves its range without them, irate takes the last two.
# "and" then leaves out the nodes that have stopped since, unless the rule waits longer than irate remembers them.
groups:
  - name: tutti
    rules:
      - alert: TuttiEnsemblesUnavailable
        expr: max(tutti_ensembles_leaderless) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Some ensembles have no leader, or a node is cut off from its leaders.
          action: Run "tutti status". It says for whom they wait, and what to do.

      # The other rules that page need a node to report them.
      - alert: TuttiNoNodeAnswers
        expr: absent(tutti_member{job="tutti"} == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No node of the cluster can be scraped.
          action: Run "tutti status". If it passes, the fault is between Prometheus and the nodes. Otherwise start them.

      # Only its own peers report an ensemble without a leader. With --peers below three, put that number here.
      - alert: TuttiSeveralNodesDown
        expr: count(up{job="tutti"} == 0 or tutti_member{job="tutti"} == 0) >= 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes are down, which may be all the peers of some ensembles."
          action: Run "tutti status". It says whether every ensemble serves.

      - alert: TuttiRequestsFailing
        expr: >
          sum(rate(tutti_errors_total{code=~"TIMEOUT|CLUSTERDOWN"}[1m])
          or irate(tutti_errors_total{code=~"TIMEOUT|CLUSTERDOWN"}[5m]) and tutti_errors_total) > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Clients are getting TIMEOUT, or are refused for want of a majority.
          action: Run "tutti status", and look for a slow disk or a cut in the network.

      - alert: TuttiRefusingGrowth
        expr: tutti_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is out of memory or disk, and refuses new keys."
          action: Delete keys, raise --memory-limit, free disk space, or add nodes and rebalance.

      - alert: TuttiDiskStalled
        expr: tutti_disk_stalled == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has stopped finishing syncs."
          action: Repair the disk. Replace the machine only while "tutti status" passes, which shows that its ensembles go on without it.

      - alert: TuttiNodeSetAside
        expr: tutti_set_aside == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is set aside: it is slow, or its writes do not get through."
          action: Other nodes lead in its place. `tutti status` says why. It returns by itself.

      - alert: TuttiSlowWrites
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(tutti_command_duration_seconds_bucket{kind="write"}[1m])
          or irate(tutti_command_duration_seconds_bucket{kind="write"}[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The slowest 1% of writes take over 50 ms.
          action: Look for a slow disk, a saturated CPU, or a rebalance that needs --max-moves.

      - alert: TuttiNodeDown
        expr: up{job="tutti"} == 0 or tutti_member == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or has not joined its cluster."
          action: Read its log and start it. If its machine is off and its disk is gone for good, run "tutti recover --lost NODE".

      - alert: TuttiEnsemblesDegraded
        expr: sum(tutti_ensembles_degraded) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ensembles have long been short of a peer."
          action: Healing is off, or has no spare node to use. Run "tutti status".

      - alert: TuttiElectionsRepeating
        expr: sum(rate(tutti_elections_total[2m]) or irate(tutti_elections_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Leaders keep losing their leases.
          action: Look for a node that pauses, or a link that loses packets.

      - alert: TuttiSystemClockWrong
        expr: tutti_system_clock_error_seconds != 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The system clock of {{ $labels.instance }} is wrong, so it goes by the fleet's time."
          action: Repair its time synchronisation. Most of the fleet's clocks must be right.

      - alert: TuttiLosingTheTime
        expr: tutti_clock_trusted == 0 or tutti_clock_uncertainty_seconds > 0.15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not know the time of day, or soon will not. Without it, it refuses what needs a date, such as PXAT. Holds with a duration go on."
          action: Half of the fleet must be in its reach, with clocks that agree. Run "tutti status", which names the nodes that are missing.

      - alert: TuttiUserAtItsLimit
        expr: >
          sum by (job, user, limit) (rate(tutti_user_refusals_total[2m])
          or irate(tutti_user_refusals_total[5m]) and tutti_user_refusals_total) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Writes of the user {{ $labels.user }} are being refused, for its limit: {{ $labels.limit }}."
          action: Run tutti user list. Raise the limit with tutti user set or, if it is the share, give the cluster more room.

      - alert: TuttiNearlyFull
        expr: >
          (tutti_key_bytes > 0.8 * tutti_memory_limit_bytes and tutti_memory_limit_bytes > 0)
          or tutti_disk_free_bytes < tutti_disk_reserve_bytes + tutti_disk_used_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of memory or disk."
          action: Add room, or add nodes and rebalance.

      - alert: TuttiBackupBehind
        expr: tutti_backup_lag_seconds > 30 or up{job="tutti-backup"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The backup at {{ $labels.instance }} is behind or has stopped, so the loss of the site would lose the sales since."
          action: Read its output, which gives the cause, and start it again if it has stopped. It needs room on its disk, and every ensemble to be serving.

      - alert: TuttiFeedBehind
        expr: max by (feed, group) (tutti_feed_lag_ratio) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has used half of feed {{ $labels.feed }}, and will lose entries if it falls as far behind again."
          action: Start its readers, or add more. Running "tutti feed add" again with a larger --keep or --max-memory buys time.

      - alert: TuttiFeedGap
        expr: max by (feed, group) (tutti_feed_gap) == 1
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has lost entries of feed {{ $labels.feed }}, and its readers get FEEDGAP."
          action: Move the group with XGROUP SETID, and bring its copy up to date from the keys, as docs/feeds.md says.

      - alert: TuttiPrefixClosed
        expr: max(tutti_ensembles_with_closed_prefix) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A prefix refuses clients, since its import or delete has not finished, or it has not been opened since.
          action: Run "tutti status", which names the prefix and the way out.

      - alert: TuttiUpgradeHalfDone
        expr: count(count by (version) (tutti_build_info{job="tutti"})) > 1 or max(tutti_cluster_finalizing) == 1
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: The nodes have long run different releases, or the end of an upgrade waits for one of them.
          action: Run "tutti upgrade status", which names the nodes.

      - alert: TuttiUpgradeNotFinalized
        expr: min(tutti_cluster_version_newest) > max(tutti_cluster_version)
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: Every node runs a release whose formats the cluster does not use yet.
          action: If you no longer need a way back to the earlier release, run "tutti upgrade finalize".

      - alert: TuttiCertificateExpiring
        expr: tutti_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days."
          action: Run "tutti certs --dir DIR", where DIR holds ca.key, ca.crt and the present node.crt. Copy the new node.crt and node.key to the nodes, which reload them. For a gateway, add --for-gateway, and copy gateway.crt and gateway.key. If the alert stays, it is the authority that ends; docs/security.md says how to change it.
