# Run with `promtool test rules packaging/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a healthy system raises nothing, though one gateway is cut off
    interval: 1m
    input_series:
      - { series: 'up{job="understudy", instance="a"}', values: 1x90 }
      - { series: 'up{job="understudy", instance="c"}', values: 0x90 }
      - { series: 'understudy_clusters{instance="a", cover="refusing"}', values: 0x90 }
      - { series: 'understudy_clusters{instance="b", cover="refusing"}', values: 2x90 }
      - { series: 'understudy_node_info{instance="a", node="worker-0", machine="m"}', values: 1x90 }
      - { series: 'understudy_node_info{instance="b", node="worker-0", machine="n"}', values: 1x90 }
      - { series: 'understudy_serving{instance="a", node="worker-0"}', values: 1x90 }
      - { series: 'understudy_serving{instance="b", node="worker-0"}', values: 0x90 }
      - { series: 'understudy_free_disk_bytes{instance="a", node="worker-0"}', values: 300x90 }
      - { series: 'understudy_stored_bytes{instance="a", node="worker-0"}', values: 1000x90 }
      - { series: 'understudy_backup_age_seconds{instance="a"}', values: 0+60x90 }
      - { series: 'understudy_errors_total{node="gateway-0", class="40"}', values: 0+9x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m, exp_samples: [] }

  - name: every alert fires for its fault
    interval: 1m
    input_series:
      - { series: 'up{job="understudy"}', values: 0x90 }
      - { series: 'understudy_clusters{cover="refusing"}', values: 1x90 }
      - { series: 'understudy_clusters{cover="one_copy"}', values: 1x90 }
      - { series: 'understudy_node_info{node="worker-0", machine="m"}', values: 1x90 }
      - { series: 'understudy_node_info{node="council-0", machine="m"}', values: 1x90 }
      - { series: 'understudy_serving{node="council-0"}', values: 0x90 }
      - { series: 'understudy_slices_on_one_disk{node="worker-0"}', values: 3x90 }
      - { series: 'understudy_healing{kind="alerts"}', values: 1x90 }
      - { series: 'understudy_following{job="second", state="stopped"}', values: 1x90 }
      - { series: 'understudy_free_disk_bytes{node="worker-0"}', values: 200x90 }
      - { series: 'understudy_stored_bytes{node="worker-0"}', values: 1000x90 }
      - { series: 'understudy_errors_total{node="gateway-0", class="58"}', values: 0+9x90 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 80m
        exp_samples: [{ value: 11 }]
