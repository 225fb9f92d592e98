# docs/runbook.md says what to do about each alert. The thresholds are starting points.
groups:
- name: wildhearth
  rules:
  - alert: WildhearthNoLeader
    expr: max by (role) (wildhearth_raft_leader) == 0
    for: 15s
    labels: {severity: page}
    annotations: {summary: "The {{ $labels.role }} group has no leader, so no edit is saved."}
  - alert: WildhearthNodeProblem
    expr: wildhearth_node_problems > 0
    for: 15s
    labels: {severity: page}
    annotations: {summary: "{{ $labels.node }} cannot save edits; `cluster status` has the reason."}
  - alert: WildhearthPartitionUnreadable
    expr: count(sum by (partition) (wildhearth_store_unreadable_copy) >= 2)
    for: 30s
    labels: {severity: page}
    annotations: {summary: "Partitions have too few readable copies; `cluster status` names the stores."}
  - alert: WildhearthStoresUnreachable
    expr: wildhearth_node_unreachable_partitions > 0
    for: 30s
    labels: {severity: page}
    annotations: {summary: "{{ $labels.node }} reaches too few stores, so some logins and edits fail."}
  - alert: WildhearthReplicaLinkDown
    expr: wildhearth_node_disconnected_voters > 0
    for: 5m
    labels: {severity: ticket}
    annotations: {summary: "{{ $labels.node }} has no connection from another voter, so redundancy is reduced."}
  - alert: WildhearthStorageNodeDown
    expr: up{job="wildhearth", role=~"lock|commitlog|chunkstore"} == 0
    for: 2m
    labels: {severity: page}
    annotations: {summary: "{{ $labels.node }} does not answer, so redundancy is reduced."}
  - alert: WildhearthStatelessNodeDown
    expr: up{job="wildhearth", role=~"worker|gateway"} == 0
    for: 5m
    labels: {severity: ticket}
    annotations: {summary: "{{ $labels.node }} does not answer."}
  - alert: WildhearthReplicaRecovering
    expr: wildhearth_raft_recovering > 0
    for: 2m
    labels: {severity: page}
    annotations: {summary: "{{ $labels.node }} has not rejoined its group, so redundancy is reduced."}
  - alert: WildhearthDiskWriteFailures
    expr: increase(wildhearth_raft_write_failures_total[5m]) > 0 or increase(wildhearth_store_write_failures_total[5m]) > 0
    labels: {severity: page}
    annotations: {summary: "The disk of {{ $labels.node }} is full or failing."}
  - alert: WildhearthLogRetentionHigh
    expr: wildhearth_log_retained_bytes > 0.4 * wildhearth_log_retention_budget_bytes
    for: 1m
    labels: {severity: page}
    annotations: {summary: "Stores lag behind {{ $labels.node }}, and edits may soon be blocked."}
  - alert: WildhearthEditsSlow
    expr: histogram_quantile(0.99, sum by (le) (rate(wildhearth_gateway_acknowledgement_seconds_bucket[1m]))) > 0.2
    for: 5m
    labels: {severity: page}
    annotations: {summary: "The p99 of edits exceeds 200 ms."}
  - alert: WildhearthEditsRefused
    expr: max(avg_over_time(wildhearth_gateway_degradation{step="edits_refused"}[2m])) > 0.5
    for: 1m
    labels: {severity: page}
    annotations: {summary: "The cluster is overloaded and refuses edits; `cluster status` names the bottleneck."}
  - alert: WildhearthLoginsQueued
    expr: max(avg_over_time(wildhearth_gateway_degradation{step="logins_queued"}[2m])) > 0.5
    for: 5m
    labels: {severity: ticket}
    annotations: {summary: "New players wait in the login queue; `cluster status` names the bottleneck."}
  - alert: WildhearthCapacityLow
    expr: max by (cause) (avg_over_time(wildhearth_gateway_bottleneck[2m])) > 0.5
    for: 5m
    labels: {severity: ticket}
    annotations:
      summary: >-
        {{ if eq $labels.cause "area" }}An area saturates its worker; see `inspect hottest`.
        {{- else }}The {{ $labels.cause }} role needs more machines.{{ end }}
  - alert: WildhearthPartitionStopped
    expr: wildhearth_log_stopped_partitions > 0
    labels: {severity: page}
    annotations: {summary: "Copies of a partition disagree, and it waits for `world choose-branch`."}
  - alert: WildhearthDamagedCopy
    expr: wildhearth_store_damaged_partitions > 0
    for: 2m
    labels: {severity: page}
    annotations: {summary: "A damaged copy on {{ $labels.node }} has not been replaced."}
  - alert: WildhearthUnderReplicated
    expr: wildhearth_log_under_replicated_partitions > 0
    for: 15m
    labels: {severity: ticket}
    annotations: {summary: "Some partitions have too few copies."}
  - alert: WildhearthCopyOutvoted
    expr: increase(wildhearth_store_outvoted_copies_total[1h]) > 0
    labels: {severity: ticket}
    annotations: {summary: "A copy on {{ $labels.node }} differed from its peers; check that disk and memory."}
  - alert: WildhearthComparisonOverdue
    expr: wildhearth_store_comparison_age_seconds > 2 * 86400
    labels: {severity: ticket}
    annotations: {summary: "A copy on {{ $labels.node }} was not compared for two days."}
  - alert: WildhearthDiskRepaired
    # A repair at start-up precedes the first scrape, so it shows no increase.
    expr: >-
      increase(wildhearth_raft_corrupt_disks_total[1h]) > 0 or increase(wildhearth_store_repairs_total[1h]) > 0
      or ((wildhearth_raft_corrupt_disks_total > 0 or wildhearth_store_repairs_total > 0)
      and on (node) time() - process_start_time_seconds < 3600)
    labels: {severity: ticket}
    annotations: {summary: "{{ $labels.node }} found damage on its disk."}
  - alert: WildhearthSessionsExpired
    expr: sum(increase(wildhearth_lock_expired_sessions_total[1h])) > 0
    labels: {severity: ticket}
    annotations: {summary: "A worker crashed, paused or was cut off."}
  - alert: WildhearthNodeSlow
    expr: wildhearth_node_slow > 0
    for: 10m
    labels: {severity: ticket}
    annotations: {summary: "{{ $labels.node }} is slower than its peers, and work avoids it."}
  - alert: WildhearthNodeWarning
    expr: wildhearth_node_warnings > 0
    for: 10m
    labels: {severity: ticket}
    annotations: {summary: "{{ $labels.node }} has a warning, such as a failed reload or an expiring certificate."}
  - alert: WildhearthUndoUnfinished
    expr: max(wildhearth_worker_undo_idle_seconds) > 300
    labels: {severity: ticket}
    annotations: {summary: "An unfinished undo pauses machines; run it again, or run undo --abort."}
  - alert: WildhearthGatewayNearlyFull
    expr: wildhearth_gateway_connections > 16000
    for: 10m
    labels: {severity: ticket}
    annotations: {summary: "{{ $labels.node }} has 80% of the default gateway.max_connections."}
  # A store forgets the time when it restarts, so this series keeps its own last value.
  - record: wildhearth:backup_end_timestamp_seconds
    expr: >-
      max(max_over_time(wildhearth_store_backup_end_timestamp_seconds[5m]) > 0)
      or max(last_over_time(wildhearth:backup_end_timestamp_seconds[12h]))
  - alert: WildhearthBackupLagging
    expr: time() - wildhearth:backup_end_timestamp_seconds > 300
    labels: {severity: ticket}
    annotations: {summary: "The continuous backup lacks over five minutes of edits."}
