# Alert rules for the scrape jobs of prometheus.yml. To watch several regions with one Prometheus, give each
# region's targets a `region` label. Each runbook is a section of docs/monitoring.md.
groups:
  - name: tidegate
    interval: 5s
    rules:
      # `up` makes this fire when no replica is left to say so.
      - alert: TidegateMajorityLost
        expr: |
          count by (region) (up{job="tidegate-allocators"})
            unless on (region) (tidegate_allocator_owner == 1)
        for: 10s
        labels:
          severity: critical
        annotations:
          summary: No allocator has a majority, so servers are on safe shares and changes are refused.
          runbook: docs/monitoring.md#tidegatemajoritylost

      - alert: TidegateServerWithoutLease
        expr: |
          max by (region, server) (tidegate_fleet_server_leased) == 0
            and on (region) (tidegate_allocator_owner == 1)
        for: 10s
        labels:
          severity: warning
        annotations:
          summary: Server {{ $labels.server }} has no lease.
          runbook: docs/monitoring.md#tidegateserverwithoutlease

      - alert: TidegateOverrideOn
        expr: count by (region, mode) (tidegate_server_override{mode=~"even-shares|forward-all"} == 1)
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} server(s) are under the override {{ $labels.mode }}, so caps may leak."
          runbook: docs/monitoring.md#tidegateoverrideon

      - alert: TidegateOutagePolicyInUse
        expr: count by (region, policy) (tidegate_server_outage_policy_in_use == 1)
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} server(s) forward by the outage policy {{ $labels.policy }}, so caps may leak."
          runbook: docs/monitoring.md#tidegateoutagepolicyinuse

      - alert: TidegateDropsBelowCap
        expr: |
          max by (region) (sum_over_time(tidegate_region_dropped_below_cap_bytes_per_second[1m])
            / sum_over_time(tidegate_region_offered_bytes_per_second[1m])) > 0.01
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value | humanizePercentage }} of customers' traffic is dropped although it is under its cap."
          runbook: docs/monitoring.md#tidegatedropsbelowcap

      - alert: TidegateChangeNotApplied
        expr: |
          max by (region) (tidegate_rollout_delay_seconds) > 2
            or max by (region) (increase(tidegate_rollouts_late_total[5m])) > 0
        labels:
          severity: warning
        annotations:
          summary: A server took more than 2 s to apply a saved change.
          runbook: docs/monitoring.md#tidegatechangenotapplied

      - alert: TidegateAllocatorDown
        expr: up{job="tidegate-allocators"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Allocator {{ $labels.instance }} does not answer.
          runbook: docs/monitoring.md#tidegateallocatordown

      - alert: TidegateLeaseFlapping
        expr: increase(tidegate_server_leases_lost_total[10m]) > 3
        labels:
          severity: warning
        annotations:
          summary: Server {{ $labels.instance }} keeps losing its lease.
          runbook: docs/monitoring.md#tidegateleaseflapping

      - alert: TidegateServerOverloaded
        expr: |
          sum without (cause) (rate(tidegate_server_lost_packets_total{cause=~"full_socket|not_sent"}[1m]))
            / rate(tidegate_server_received_packets_total[1m]) > 0.001
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Server {{ $labels.instance }} cannot keep up with its packets.
          runbook: docs/monitoring.md#tidegateserveroverloaded

      - alert: TidegateAllocatorOverloaded
        expr: max without (thread) (tidegate_allocator_slice_thread_busy_ratio) > 0.95
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Allocator {{ $labels.instance }} has a slice thread that is nearly full.
          runbook: docs/monitoring.md#tidegateallocatoroverloaded

      - alert: TidegateUsageAtRisk
        expr: |
          increase(tidegate_telemetry_storage_errors_total[5m]) > 0
            or abs(tidegate_region_clock_offset_seconds) > 60
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot store usage, or its wall clock is far from the region's."
          runbook: docs/monitoring.md#tidegateusageatrisk

      - alert: TidegateControlNetworkFailing
        expr: count by (region, network) (tidegate_control_failing_paths > 0)
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} node(s) cannot use the {{ $labels.network }} control network to reach some peer."
          runbook: docs/monitoring.md#tidegatecontrolnetworkfailing

      - alert: TidegateCertificateExpires
        expr: tidegate_api_certificate_expires_soon == 1
        labels:
          severity: warning
        annotations:
          summary: "The API's certificate on {{ $labels.instance }} expires soon."
          runbook: docs/monitoring.md#tidegatecertificateexpires

      # Whatever `tidegate status` names, and so also some of the above.
      - alert: TidegateRegionUnhealthy
        expr: max by (region) (tidegate_status_problems) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "`tidegate status` shows {{ $value }} problem(s)."
          runbook: docs/monitoring.md#tidegateregionunhealthy
