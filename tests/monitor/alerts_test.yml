# For `promtool test rules`. Each alert fires on its fault, and none on a region that is merely busy.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 5s

tests:
  - name: a healthy region that drops a lot over its caps and changes its owner
    interval: 5s
    input_series:
      - {series: 'up{job="tidegate-allocators",instance="a0"}', values: 1x60}
      - {series: 'tidegate_allocator_owner{instance="a0"}', values: 1x20 0x40}
      - {series: 'tidegate_allocator_owner{instance="a1"}', values: 0x21 1x39}
      - {series: 'tidegate_fleet_server_leased{instance="a0",server="s0"}', values: 0x60}
      - {series: 'tidegate_fleet_server_leased{instance="a1",server="s0"}', values: 1x60}
      - {series: 'tidegate_server_offered_bytes_total{instance="s0"}', values: 0+1000x60}
      - {series: 'tidegate_server_dropped_bytes_total{instance="s0",cause="over_share"}', values: 0+500x60}
      - {series: 'tidegate_server_dropped_bytes_total{instance="s0",cause="burst"}', values: 0+40x60}
      - {series: 'tidegate_region_offered_bytes_per_second{instance="a0"}', values: 200x60}
      - {series: 'tidegate_region_dropped_below_cap_bytes_per_second{instance="a0"}', values: 0.8x60}
      - {series: 'tidegate_rollout_delay_seconds{instance="a0"}', values: 0.1x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[5m])', eval_time: 5m, exp_samples: []}

  - name: every allocator is down
    interval: 5s
    input_series:
      - {series: 'up{job="tidegate-allocators",instance="a0",region="east"}', values: 0x20}
      - {series: 'up{job="tidegate-allocators",instance="b0",region="west"}', values: 1x20}
      - {series: 'tidegate_allocator_owner{instance="b0",region="west"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="TidegateMajorityLost",region="east"}', value: 1}
          - {labels: '{alertname="TidegateAllocatorDown",region="east"}', value: 1}

  - name: a lost majority does not also raise an alert for each server
    interval: 5s
    input_series:
      - {series: 'up{job="tidegate-allocators",instance="a0"}', values: 1x20}
      - {series: 'tidegate_allocator_owner{instance="a0"}', values: 0x20}
      - {series: 'tidegate_fleet_server_leased{instance="a0",server="s0"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{alertname="TidegateMajorityLost"}', value: 1}]

  - name: an override raises an alert until it lapses, and a trial none
    interval: 5s
    input_series:
      - {series: 'tidegate_server_override{instance="s0",mode="forward-all"}', values: 1x5 0x10}
      - {series: 'tidegate_server_override{instance="s0",mode="even-shares"}', values: 0x15}
      - {series: 'tidegate_server_override{instance="s1",mode="trial"}', values: 1x15}
      - {series: 'tidegate_server_override{instance="s2",mode="none"}', values: 1x15}
    promql_expr_test:
      - expr: count by (alertname, mode) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples: [{labels: '{alertname="TidegateOverrideOn",mode="forward-all"}', value: 1}]
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 60s, exp_samples: []}

  - name: the outage policy raises an alert while a server uses it
    interval: 5s
    input_series:
      - {series: 'tidegate_server_outage_policy_in_use{instance="s0",policy="even-shares"}', values: 1x5 0x10}
      - {series: 'tidegate_server_outage_policy_in_use{instance="s0",policy="pass-uncapped"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, policy) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples: [{labels: '{alertname="TidegateOutagePolicyInUse",policy="even-shares"}', value: 1}]
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 60s, exp_samples: []}

  - name: a certificate near its end raises an alert until it is renewed
    interval: 5s
    input_series:
      - {series: 'tidegate_api_certificate_expires_soon{instance="a0"}', values: 1x5 0x10}
      - {series: 'tidegate_api_certificate_expires_soon{instance="a1"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples: [{labels: '{alertname="TidegateCertificateExpires",instance="a0"}', value: 1}]
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 60s, exp_samples: []}

  - name: a problem of status raises an alert if it lasts, on whichever replica shows it
    interval: 5s
    input_series:
      - {series: 'tidegate_status_problems{instance="a0"}', values: 2x4 0x40}
      - {series: 'tidegate_status_problems{instance="a1"}', values: 0x15 1x29}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[2m])', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidegateRegionUnhealthy"}', value: 1}]

  - name: the idle control network fails
    interval: 5s
    input_series:
      - {series: 'tidegate_control_failing_paths{instance="s0",network="first"}', values: 0x40}
      - {series: 'tidegate_control_failing_paths{instance="s0",network="second"}', values: 3x40}
    promql_expr_test:
      - expr: count by (alertname, network) (ALERTS{alertstate="firing",network!=""})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="TidegateControlNetworkFailing",network="second"}', value: 1}]

  - name: one allocator has a full thread, and another only a busy one
    interval: 5s
    input_series:
      - {series: 'tidegate_allocator_slice_thread_busy_ratio{instance="a0",thread="0"}', values: 0.1x40}
      - {series: 'tidegate_allocator_slice_thread_busy_ratio{instance="a0",thread="1"}', values: 0.99x40}
      - {series: 'tidegate_allocator_slice_thread_busy_ratio{instance="a1",thread="0"}', values: 0.9x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidegateAllocatorOverloaded",instance="a0"}', value: 1}]

  - name: one server in every kind of trouble
    interval: 5s
    input_series:
      - {series: 'tidegate_allocator_owner{instance="a0"}', values: 1x40}
      - {series: 'tidegate_fleet_server_leased{instance="a0",server="s7"}', values: 0x40}
      - {series: 'tidegate_region_offered_bytes_per_second{instance="a0"}', values: 200x40}
      - {series: 'tidegate_region_dropped_below_cap_bytes_per_second{instance="a0"}', values: 4x40}
      - {series: 'tidegate_rollouts_late_total{instance="a0"}', values: 0x5 1x35}
      - {series: 'tidegate_server_leases_lost_total{instance="s7"}', values: 0+1x40}
      - {series: 'tidegate_server_received_packets_total{instance="s7"}', values: 0+1000x40}
      - {series: 'tidegate_server_lost_packets_total{instance="s7",cause="full_socket"}', values: 0+5x40}
      - {series: 'tidegate_telemetry_storage_errors_total{instance="s7"}', values: 0+5x40}
    promql_expr_test:
      - expr: count by (alertname, server) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidegateServerWithoutLease",server="s7"}', value: 1}
          - {labels: '{alertname="TidegateDropsBelowCap"}', value: 1}
          - {labels: '{alertname="TidegateChangeNotApplied"}', value: 1}
          - {labels: '{alertname="TidegateLeaseFlapping"}', value: 1}
          - {labels: '{alertname="TidegateServerOverloaded"}', value: 1}
          - {labels: '{alertname="TidegateUsageAtRisk"}', value: 1}
