# R11: no alert paged when every node was dead

**How it showed.** An independent review read it in `deploy/alerts.yml`.

**Cause.** Every rule that pages compares a metric that the nodes report, and is silent when none reports. `TuttiNodeDown` only warns.

**Fix.** `TuttiNoNodeAnswers` pages when no node has reported being a member for 15 s. The advice of `TuttiLosingTheTime` now points to `tutti status`, and no longer to declaring nodes lost.

**Test.** `clients.TestAlertsFireWhenTheyShould` runs the rule. An independent review ran the rules with Prometheus's `promtool` 2.42: this one pages within 20 s of all nodes dying or coming back empty, and not while one lives.

**Cost.** It also pages before `init`, and when Prometheus is cut off from every node. Nothing else was tried.
