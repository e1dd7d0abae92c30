# Alert rules for Prometheus. Add this file to `rule_files`, and give each fabric a job of its own.
# docs/health.md says what to do about each. Alert on your job's `up` too.
groups:
  - name: selvedge
    rules:
      - alert: SelvedgeDataUnavailable
        expr: max by (job) (selvedge_fabric_slots_unavailable) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} slots can't be served. `selvedge status` names the peers that they wait for."
      - alert: SelvedgeNoMajority
        expr: max by (job) (selvedge_majority) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No peer that answers has a majority in reach, so the fabric's health is unknown. See `selvedge status`."
      - alert: SelvedgeChunksLost
        expr: max by (job) (selvedge_fabric_lost_chunks) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have no good copy. See `selvedge lost-chunks`."
      - alert: SelvedgeRolesBlocked
        expr: max by (job) (selvedge_fabric_blocked_roles) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} roles refuse calls, or have parked some. `selvedge status` names them."
      - alert: SelvedgeEffectsRefused
        expr: max by (job) (selvedge_fabric_refused_effects) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An outside resource is down, or holds a role off."
      - alert: SelvedgeMirrorStale
        expr: max by (job) (selvedge_fabric_stale_mirrors) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} mirrors are behind their origins. See `selvedge mirror list`."
      - alert: SelvedgeRolloutHalted
        expr: max by (job) (selvedge_fabric_halted_rollouts) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A rollout has halted. See `selvedge rollout status`."
      - alert: SelvedgeUnhealthy
        expr: min by (job) (selvedge_fabric_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some data is short of a copy, or that can't be ruled out, or a role is blocked."
      - alert: SelvedgePeerInTrouble
        expr: max by (job, peer, cause) (selvedge_fabric_trouble_slots) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} leaves {{ $value }} slots short, with the cause {{ $labels.cause }}."
      - alert: SelvedgeCopiesTogether
        expr: max by (job) (selvedge_fabric_slots_at_risk) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "One site or host has every copy of {{ $value }} slots."
      # A method's counts begin with its first run, so a new series counts whole. A missed scrape makes none new.
      - alert: SelvedgeMethodFailing
        expr: |
          sum by (job, build, kind, method) (
            (selvedge_method_runs_total{outcome=~"crashed|set_aside"} unless last_over_time(selvedge_method_runs_total[1h] offset 5m))
            or increase(selvedge_method_runs_total{outcome=~"crashed|set_aside"}[5m])
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.method }} of {{ $labels.kind }} panics or runs away in the build {{ $labels.build }}. See `selvedge role show`."
      - alert: SelvedgePeerNotReady
        expr: selvedge_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't serve, or is refilling. Its /readyz says why."
      - alert: SelvedgeDiskFilling
        expr: selvedge_disk_room_bytes / selvedge_disk_total_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its room left."
      - alert: SelvedgeLinksOverflowing
        expr: rate(selvedge_dropped_frames_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops frames, since its links are full."
      - alert: SelvedgeRequestsFailing
        expr: |
          sum by (job, instance) (rate(selvedge_http_exchange_seconds_count{outcome="failed", route!="health"}[5m]))
          / sum by (job, instance) (rate(selvedge_http_exchange_seconds_count{route!="health"}[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails over 1% of its HTTP requests. See `selvedge slow`."
