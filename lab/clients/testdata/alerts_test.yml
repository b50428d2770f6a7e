# For "promtool test rules". A series has one value a minute.
rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a backup pages once it has stayed behind or stopped, and until it catches up
    interval: 1m
    input_series:
      - {series: 'tutti_backup_lag_seconds{job="tutti-backup", instance="blip"}', values: 2 40 2 2 2}
      - {series: 'tutti_backup_lag_seconds{job="tutti-backup", instance="behind"}', values: 2 40 100 2 2}
      - {series: 'up{job="tutti-backup", instance="stopped"}', values: 1 0 0 1 1}
      - {series: 'up{job="other", instance="other"}', values: 0 0 0 0 0}
    promql_expr_test:
      - expr: &backups count by (instance) (ALERTS{alertname="TuttiBackupBehind", alertstate="firing", severity="page"})
        eval_time: 1m
      - expr: *backups
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="behind"}', value: 1}
          - {labels: '{instance="stopped"}', value: 1}
      - expr: *backups
        eval_time: 3m

  # A rule that compares a metric is silent when there is nobody to report it.
  - name: something pages when no node answers
    interval: 1m
    input_series:
      - {series: 'tutti_member{job="tutti", instance="n1"}', values: 1 1 1 stale}
    promql_expr_test:
      - expr: &pages count(ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
      - expr: *pages
        eval_time: 4m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: something pages when all the peers of an ensemble may be down, though the other nodes see nothing wrong
    interval: 1m
    input_series:
      - {series: 'tutti_member{job="tutti", instance="n1"}', values: 1x4}
      - {series: 'tutti_ensembles_leaderless{job="tutti", instance="n1"}', values: 0x4}
      - {series: 'up{job="tutti", instance="n2"}', values: 0x4}
      - {series: 'up{job="tutti", instance="n3"}', values: 0x4}
      - {series: 'tutti_member{job="tutti", instance="emptied"}', values: 1 1 1 0 0}
    promql_expr_test:
      - expr: *pages
        eval_time: 2m
      - expr: *pages
        eval_time: 4m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: an upgrade warns while it is half done, and when it is left without its last step
    interval: 1m
    input_series:
      - {series: 'tutti_build_info{job="tutti", instance="n1", version="new"}', values: 1x360}
      - {series: 'tutti_build_info{job="tutti", instance="n2", version="old"}', values: 1x300}
      - {series: tutti_cluster_version, values: 1x300 2x60}
      - {series: tutti_cluster_version_newest, values: 2x360}
    promql_expr_test:
      - expr: &upgrades count by (alertname) (ALERTS{alertname=~"TuttiUpgrade.*", alertstate="firing"})
        eval_time: 3h
      - expr: *upgrades
        eval_time: 5h
        exp_samples:
          - {labels: '{alertname="TuttiUpgradeHalfDone"}', value: 1}
      - expr: *upgrades
        eval_time: 6h
      # Its week would take too long to play.
      - expr: &unfinalized count(ALERTS{alertname="TuttiUpgradeNotFinalized", alertstate="pending"})
        eval_time: 5h
        exp_samples:
          - {labels: '{}', value: 1}
      - expr: *unfinalized
        eval_time: 6h

  - name: a group warns when it has used half of its feed, and pages at a gap
    interval: 1m
    input_series:
      - {series: 'tutti_feed_lag_ratio{feed="seats", group="prompt"}', values: 0.01 0.4 0.01}
      - {series: 'tutti_feed_lag_ratio{feed="seats", group="stopped"}', values: 0.2 0.6 1}
      - {series: 'tutti_feed_gap{feed="seats", group="stopped"}', values: 0 0 1}
    promql_expr_test:
      - expr: &feeds count by (group, severity) (ALERTS{alertname=~"TuttiFeed.*", alertstate="firing"})
        eval_time: 0m
      - expr: *feeds
        eval_time: 1m
        exp_samples:
          - {labels: '{group="stopped", severity="warning"}', value: 1}
      - expr: *feeds
        eval_time: 2m
        exp_samples:
          - {labels: '{group="stopped", severity="warning"}', value: 1}
          - {labels: '{group="stopped", severity="page"}', value: 1}

  # No sample falls on an evaluation, as in life. One scrape in five is missed.
  - name: the rules about rates fire at a scrape each minute, and end with their cause
    interval: 30s
    input_series:
      - {series: 'tutti_errors_total{code="TIMEOUT"}', values: &counter _ 0 _ 600 _ 1200 _ 1800 _ _ _ 3000 _ 3600 _ 4200 _ 4800 _ _ _ 6000 _ 6600 _ 7200 _ 7200 _ 7200}
      - {series: 'tutti_errors_total{code="CLUSTERDOWN", instance="stopped"}', values: _x23 0 _ 600 stale}
      - {series: 'tutti_command_duration_seconds_bucket{kind="write", le="0.1"}', values: _ 0 _ 0 _ 0 _ 0 _ _ _ 0 _ 0 _ 0 _ 0 _ _ _ 0 _ 0 _ 0 _ 0 _ 0}
      - {series: 'tutti_command_duration_seconds_bucket{kind="write", le="+Inf"}', values: *counter}
      - {series: tutti_elections_total, values: *counter}
      - {series: 'tutti_user_refusals_total{user="shop", limit="writes"}', values: *counter}
    promql_expr_test:
      - expr: &rates count by (alertname) (ALERTS{alertstate="firing", alertname!="TuttiNoNodeAnswers"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TuttiRequestsFailing"}', value: 1}
          - {labels: '{alertname="TuttiSlowWrites"}', value: 1}
          - {labels: '{alertname="TuttiElectionsRepeating"}', value: 1}
          - {labels: '{alertname="TuttiUserAtItsLimit"}', value: 1}
      - expr: *rates
        eval_time: 14m
