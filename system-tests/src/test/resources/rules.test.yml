# For "promtool test rules": which alerts fire when one of two coordinators goes wrong.
rule_files: [../../../../deploy/prometheus/highwater.rules.yml]
tests:
  - name: one coordinator is cut off, and its view of the fleet counts for nothing
    interval: 1m
    input_series:
      - {series: 'up{job="highwater", instance="a"}', values: 1x10}
      - {series: 'up{job="highwater", instance="b"}', values: 1x10}
      - {series: 'highwater_ready{job="highwater", instance="a"}', values: 1x10}
      - {series: 'highwater_ready{job="highwater", instance="b"}', values: 0x10}
      - {series: 'highwater_unpublished_epochs{job="highwater", instance="a"}', values: 0x10}
      - {series: 'highwater_unpublished_epochs{job="highwater", instance="b"}', values: 0+12x10}
      - {series: 'highwater_switches_enrolled{job="highwater", instance="b"}', values: 16x10}
      - {series: 'highwater_switches_connected{job="highwater", instance="b"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 10m
        exp_samples: [{labels: '{alertname="HighwaterCoordinatorNotReady"}', value: 1}]
  - name: a scrape has no room for keys within top, while top alone cuts another query
    interval: 1m
    input_series:
      - {series: 'highwater_answer_keys_omitted{job="highwater-answers", query="q-1"}', values: 500x10}
      - {series: 'highwater_answer_keys_crowded_out{job="highwater-answers", query="q-1"}', values: 0x10}
      - {series: 'highwater_answer_keys_crowded_out{job="highwater-answers", query="q-2"}', values: 0x5 9x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="HighwaterKeysCrowdedOut"}', value: 1}]
  - name: every coordinator is down
    interval: 1m
    input_series:
      - {series: 'up{job="highwater", instance="a"}', values: 0x10}
      - {series: 'up{job="highwater", instance="b"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="HighwaterNoMajority"}', value: 1}]
  - name: one answer among thousands is late
    interval: 1m
    input_series:
      - {series: 'highwater_answers_wait_seconds_count{job="highwater", instance="a"}', values: 0+6000x10}
      - series: 'highwater_answers_wait_seconds_bucket{job="highwater", instance="a", le="3.0"}'
        values: 0+6000x7 47999+6000x2
    promql_expr_test:
      - {expr: ALERTS, eval_time: 7m, exp_samples: []}
      - expr: count by (alertname) (ALERTS)
        eval_time: 10m
        exp_samples: [{labels: '{alertname="HighwaterAnswersLate"}', value: 1}]
  - name: a ready coordinator is out of the view for a moment, and later for good
    interval: 1m
    input_series:
      - {series: 'highwater_ready{job="highwater", instance="a"}', values: 1x40}
      - {series: 'highwater_ready{job="highwater", instance="b"}', values: 1x40}
      - {series: 'highwater_view_members{job="highwater", instance="a"}', values: 2x4 1 2x14 1x19}
      - {series: 'highwater_view_members{job="highwater", instance="b"}', values: 2x4 1 2x14 1x19}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="HighwaterCoordinatorExcluded"}', value: 1}]
  - name: a switch's certificate comes within 30 days of its end
    interval: 1m
    input_series:
      - series: 'highwater_certificate_expiry_timestamp_seconds{job="highwater", instance="a", certificate="switch"}'
        values: 2592300x10
      - series: 'highwater_certificate_expiry_timestamp_seconds{job="highwater", instance="a", certificate="authority"}'
        values: 300000000x10
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname, certificate) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="HighwaterCertificateExpiring", certificate="switch"}', value: 1}]
