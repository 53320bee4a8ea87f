# Prometheus alerting rules about Highwater itself. Every coordinator reports the whole cluster's
# figures, so those are combined with min or max, never added.
groups:
  - name: highwater-promises
    rules:
      - alert: HighwaterNoMajority
        expr: 'max by (job) (highwater_ready) == 0 or max by (job) (up{job="highwater"}) == 0'
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is in contact with a majority, so nothing is published."
          description: "Bring back the coordinators that are down or cut off. The missed epochs are published when a majority returns."
      - alert: HighwaterAnswersStalled
        expr: 'min by (job) (highwater_unpublished_epochs and highwater_ready == 1) > 1'
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} closed epochs lack answers."
          description: "Run highwater status, and read the coordinators' logs."
      - alert: HighwaterAnswersLate
        expr: 'increase(highwater_answers_wait_seconds_count[5m]) > ignoring (le) increase(highwater_answers_wait_seconds_bucket{le=~"3|3.0"}[5m])'
        labels: {severity: warning}
        annotations:
          summary: "Answers reached {{ $labels.instance }} more than 3 s after the close."
          description: "Look for a failover, a slow disk, or a coordinator short of processor time."
      - alert: HighwaterAnswersDegraded
        expr: 'max by (job) (sum by (job, instance) (avg_over_time(highwater_current_answers{status!="ok"}[5m])) / sum by (job, instance) (avg_over_time(highwater_current_answers[5m]))) > 0.001'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers are degraded or have no data."
          description: "Each such answer gives its reason. Traffic may have outgrown a query's envelope: see `highwater query list --outside`."
      - alert: HighwaterSwitchesMissingFromAnswers
        expr: 'min by (job) (highwater_current_answers_missing_switches and highwater_ready == 1) > 0.001 * max by (job) (highwater_switches_enrolled)'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Answers lack {{ $value }} switches."
          description: "highwater devices --problems names them, and says why."
      - alert: HighwaterKeysCrowdedOut
        expr: 'count by (job) (max by (job, query) (highwater_answer_keys_crowded_out > 0 or highwater_answer_peaks_crowded_out > 0))'
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Scrapes leave out keys of {{ $value }} queries, so their history has holes."
          description: "highwater_answer_keys_crowded_out names them. Raise max_keys, lower top, or scrape some queries in a job of their own."

  - name: highwater-coordinators
    rules:
      - alert: HighwaterCoordinatorDown
        expr: 'up{job="highwater"} == 0'
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not reply."
          description: "The others carry on, but one more failure may stop them."
      - alert: HighwaterCoordinatorNotReady
        expr: 'highwater_ready == 0'
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind or cut off."
          description: "Its /readyz says what it is waiting for."
      - alert: HighwaterCoordinatorExcluded
        expr: 'sum by (job) (min_over_time(highwater_ready[5m])) - max by (job) (avg_over_time(highwater_view_members[5m])) > 0.1'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator that is ready is left out of the view for over a tenth of the time."
          description: "The others do its work. Their logs say which it is. Look for a slow or lossy link, pauses, or a shortage of processor time."
      - alert: HighwaterFrequentElections
        expr: 'delta(highwater_log_term[15m]) > 5'
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has seen more than 5 elections in 15 minutes."
          description: "Look for a lossy link between coordinators, a slow disk, or pauses."
      - alert: HighwaterDiskFilling
        expr: 'highwater_log_disk_free_bytes < 2e9'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B of disk left."
          description: "Free some, or shorten retention_seconds."
      - alert: HighwaterDiskRefusesWrites
        expr: 'increase(highwater_store_write_retries_total[5m]) > 0'
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          description: "It falls behind until it can."
      - alert: HighwaterReportsDropped
        expr: 'increase(highwater_epochs_evicted_total[10m]) > 0 or increase(highwater_epochs_given_up_total[10m]) > 0 or increase(highwater_contributions_damaged_total[10m]) > 0'
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} dropped reports, for lack of memory or time, or because they were damaged."
          description: "Published answers are still true, but may lack switches or revisions."
      - alert: HighwaterCoordinatorClockOff
        expr: 'max by (job) (highwater_peers_worst_clock_offset_seconds) > 0.25'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator's clock is off by {{ $value }} s."
          description: "highwater status says which. Check its time service."
      - alert: HighwaterNearlyFull
        expr: 'max by (job, budget) (highwater_budget_reserved_ratio) > 0.9'
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.budget }} budget is reserved."
          description: "New queries may be refused. Cancel or loosen some."
      - alert: HighwaterAlertsUndelivered
        expr: 'highwater_alerts_failing_destinations > 0'
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A destination is not accepting the queries' alerts."
          description: "highwater alert list says why. They are queued, and delivered when it is back."

  - name: highwater-switches
    rules:
      - alert: HighwaterSwitchesDisconnected
        expr: 'min by (job) ((highwater_switches_enrolled - highwater_switches_connected) and highwater_ready == 1) > 0'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} switches are not connected."
          description: "highwater devices --disconnected lists them. Retire those that are gone for good."
      - alert: HighwaterTokensExpiring
        expr: 'max by (job) (highwater_tokens_expiring) > 0'
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tokens expire within 30 days."
          description: "highwater token list shows them. Issue new ones, and revoke these."
      - alert: HighwaterSwitchRefused
        expr: 'sum by (job, reason) (increase(highwater_switches_refused_total[10m])) > 0'
        labels: {severity: warning}
        annotations:
          summary: "Connections of switches are being refused ({{ $labels.reason }})."
          description: "A switch is not enrolled, has a revoked certificate or an outdated build, or sends bad frames."
      - alert: HighwaterSwitchClockOff
        expr: 'max by (job) (highwater_switches_worst_clock_offset_seconds) > 0.25'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A switch's clock is off by {{ $value }} s."
          description: "highwater devices --sort clock says which."
      - alert: HighwaterSwitchesLosingData
        expr: 'max by (job, event) (increase(highwater_switches_events_total{event=~"epochs_dropped_from_send_buffer|epochs_incomplete|epochs_skipped|records_out_of_order"}[10m])) > 0'
        labels: {severity: warning}
        annotations:
          summary: "Switches are leaving traffic unmeasured ({{ $labels.event }})."
          description: "highwater devices --json has each switch's events."
  - name: highwater-certificates
    rules:
      - alert: HighwaterCertificateExpiring
        expr: 'highwater_certificate_expiry_timestamp_seconds - time() < 30 * 86400'
        labels: {severity: warning}
        annotations:
          summary: "A certificate ({{ $labels.certificate }}) in use at {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: "GET /v1/certificates names the node. Run highwater cert renew, and look at that node's log."
