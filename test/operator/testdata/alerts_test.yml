# Run by `promtool test rules`.
rule_files:
  - ../../../deploy/prometheus/alerts.yml

tests:
  - name: a healthy site fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="serafin"}', values: 1x40}
      - {series: 'serafin_shards_configured{site="a",node="a1"}', values: 4x40}
      - {series: 'serafin_shards_led{site="a",node="a1"}', values: 3x40}
      - {series: 'serafin_shards_led{site="a",node="a2"}', values: 1x40}
      - {series: 'serafin_peer_site_reachable{site="a",node="a1"}', values: 1x40}
      - {series: 'serafin_witness_reachable{site="a",node="a1"}', values: 1x40}
      - {series: 'serafin_witness_recovering{site="a",node="a1"}', values: 0x40}
      - {series: 'serafin_owed_files{site="a",node="a1"}', values: 5000-100x40}
      - {series: 'serafin_unconfirmed_log_entries{site="a",node="a1"}', values: 5000-100x40}
      - {series: 'serafin_key_changes{site="a",node="a1"}', values: 2x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}

  - name: a site without its peer, the witness and one leader
    interval: 1m
    input_series:
      - {series: 'serafin_shards_configured{site="a",node="a1"}', values: 4x40}
      - {series: 'serafin_shards_led{site="a",node="a1"}', values: 3x40}
      - {series: 'serafin_sample_succeeded{site="a",node="a1"}', values: 1x40}
      - {series: 'serafin_site_nodes_up{site="a",node="a1"}', values: 1x40}
      - {series: 'serafin_shards_detached{site="a",node="a1"}', values: 3x40}
      - {series: 'serafin_shards_granted{site="a",node="a1"}', values: 0x40}
      - {series: 'serafin_peer_site_reachable{site="a",node="a1"}', values: 0x40}
      - {series: 'serafin_witness_reachable{site="a",node="a1"}', values: 0x40}
      - {series: 'serafin_witness_recovering{site="a",node="a1"}', values: 0x40}
      - {series: 'serafin_owed_files{site="a",node="a1"}', values: 7x40}
      - {series: 'serafin_unconfirmed_log_entries{site="a",node="a1"}', values: 0+100x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="SerafinCatchUpStalled"}', value: 1}
          - {labels: '{alertname="SerafinNoGrant"}', value: 1}
          - {labels: '{alertname="SerafinShardsWithoutLeader"}', value: 1}
          - {labels: '{alertname="SerafinSiteAlone"}', value: 1}
          - {labels: '{alertname="SerafinWitnessUnavailable"}', value: 1}

  - name: a site that has lost its files and cannot compare them
    interval: 1m
    input_series:
      - {series: 'serafin_uncovered_file_groups{site="a",node="a1"}', values: 1024x40}
      - {series: 'serafin_uncovered_file_groups{site="b",node="b1"}', values: 0x30 1024x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="SerafinFilesUncovered",site="a"}', value: 1}

  - name: a replacement machine that leads shards and is not yet a target
    interval: 1m
    input_series:
      - {series: 'serafin_shards_configured{site="a",node="a1"}', values: 4x40}
      - {series: 'serafin_shards_led{site="a",node="a1"}', values: 3x40}
      - {series: 'serafin_sample_succeeded{site="a",node="a1"}', values: 1x40}
      - {series: 'serafin_site_nodes_up{site="a",node="a1"}', values: 2x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="SerafinNodeNotScraped"}', value: 1}

  - name: a node that is degraded intermittently, and one that was so once
    interval: 1m
    input_series:
      - {series: 'serafin_degraded{site="a",node="a1"}', values: 0x10 1 1 0 1 1 0 1 1 0 1}
      - {series: 'serafin_degraded{site="a",node="a2"}', values: 0x14 1 0x5}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SerafinNodeDegraded",node="a1"}', value: 1}

  - name: each site has a revocation that the other lacks
    interval: 1m
    input_series:
      - {series: 'serafin_key_changes{site="a",node="a1"}', values: 1x10}
      - {series: 'serafin_key_changes{site="b",node="b1"}', values: 1x10}
      - {series: 'serafin_key_changes_digest{site="a",node="a1"}', values: 281474976710655x10}
      - {series: 'serafin_key_changes_digest{site="b",node="b1"}', values: 281474976710654x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SerafinKeysDiffer"}', value: 1}

  - name: no node answers the scrape
    interval: 1m
    input_series:
      - {series: 'up{job="serafin"}', values: 1 1 0x8}
      - {series: 'serafin_shards_led{site="a",node="a1"}', values: 4 4 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SerafinClusterDown"}', value: 1}
