# promtool test rules alerts-test.yml. Each input is healthy for 15 s, and then has its fault.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
- interval: 5s
  input_series:
  - {series: 'wildhearth_raft_leader{role="lock",node="lock-0"}', values: 1 1 1 1 0+0x500}
  - {series: 'wildhearth_raft_leader{role="commitlog",node="commitlog-0"}', values: 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthNoLeader, eval_time: 15s}
  - alertname: WildhearthNoLeader
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, role: lock}
      exp_annotations: {summary: "The lock group has no leader, so no edit is saved."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_node_problems{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthNodeProblem, eval_time: 15s}
  - alertname: WildhearthNodeProblem
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "n cannot save edits; `cluster status` has the reason."}
- interval: 5s
  input_series:
  - {series: 'up{job="wildhearth",role="lock",node="n"}', values: 1 1 1 1 0+0x500}
  - {series: 'up{job="wildhearth",role="worker",node="w"}', values: 0+0x500}
  alert_rule_test:
  - {alertname: WildhearthStorageNodeDown, eval_time: 15s}
  - alertname: WildhearthStorageNodeDown
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, job: wildhearth, role: lock, node: "n"}
      exp_annotations: {summary: "n does not answer, so redundancy is reduced."}
- interval: 5s
  input_series:
  - {series: 'up{job="wildhearth",role="worker",node="n"}', values: 1 1 1 1 0+0x500}
  alert_rule_test:
  - {alertname: WildhearthStatelessNodeDown, eval_time: 15s}
  - alertname: WildhearthStatelessNodeDown
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, job: wildhearth, role: worker, node: "n"}
      exp_annotations: {summary: "n does not answer."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_raft_recovering{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthReplicaRecovering, eval_time: 15s}
  - alertname: WildhearthReplicaRecovering
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "n has not rejoined its group, so redundancy is reduced."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_write_failures_total{node="n"}', values: 0 0 0 0 1+1x500}
  alert_rule_test:
  - {alertname: WildhearthDiskWriteFailures, eval_time: 15s}
  - alertname: WildhearthDiskWriteFailures
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "The disk of n is full or failing."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_log_retained_bytes{node="n"}', values: 10 10 10 10 50+0x500}
  - {series: 'wildhearth_log_retention_budget_bytes{node="n"}', values: 100+0x500}
  alert_rule_test:
  - {alertname: WildhearthLogRetentionHigh, eval_time: 15s}
  - alertname: WildhearthLogRetentionHigh
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "Stores lag behind n, and edits may soon be blocked."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_gateway_acknowledgement_seconds_bucket{le="0.1"}', values: 0 100 200 300 390+90x500}
  - {series: 'wildhearth_gateway_acknowledgement_seconds_bucket{le="1"}', values: 0+100x500}
  - {series: 'wildhearth_gateway_acknowledgement_seconds_bucket{le="+Inf"}', values: 0+100x500}
  alert_rule_test:
  - {alertname: WildhearthEditsSlow, eval_time: 15s}
  - alertname: WildhearthEditsSlow
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page}
      exp_annotations: {summary: "The p99 of edits exceeds 200 ms."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_log_stopped_partitions{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthPartitionStopped, eval_time: 15s}
  - alertname: WildhearthPartitionStopped
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "Copies of a partition disagree, and it waits for `world choose-branch`."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_damaged_partitions{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthDamagedCopy, eval_time: 15s}
  - alertname: WildhearthDamagedCopy
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "A damaged copy on n has not been replaced."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_log_under_replicated_partitions{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthUnderReplicated, eval_time: 15s}
  - alertname: WildhearthUnderReplicated
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "Some partitions have too few copies."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_outvoted_copies_total{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthCopyOutvoted, eval_time: 15s}
  - alertname: WildhearthCopyOutvoted
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "A copy on n differed from its peers; check that disk and memory."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_comparison_age_seconds{node="n"}', values: 90000 90000 90000 90000 200000+0x500}
  alert_rule_test:
  - {alertname: WildhearthComparisonOverdue, eval_time: 15s}
  - alertname: WildhearthComparisonOverdue
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "A copy on n was not compared for two days."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_repairs_total{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthDiskRepaired, eval_time: 15s}
  - alertname: WildhearthDiskRepaired
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "n found damage on its disk."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_lock_expired_sessions_total{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthSessionsExpired, eval_time: 15s}
  - alertname: WildhearthSessionsExpired
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket}
      exp_annotations: {summary: "A worker crashed, paused or was cut off."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_node_slow{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthNodeSlow, eval_time: 15s}
  - alertname: WildhearthNodeSlow
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "n is slower than its peers, and work avoids it."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_node_warnings{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthNodeWarning, eval_time: 15s}
  - alertname: WildhearthNodeWarning
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "n has a warning, such as a failed reload or an expiring certificate."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_gateway_connections{node="n"}', values: 9000 9000 9000 9000 17000+0x500}
  alert_rule_test:
  - {alertname: WildhearthGatewayNearlyFull, eval_time: 15s}
  - alertname: WildhearthGatewayNearlyFull
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "n has 80% of the default gateway.max_connections."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_backup_end_timestamp_seconds{node="n"}', values: 0+5x100}
  alert_rule_test:
  - {alertname: WildhearthBackupLagging, eval_time: 10m}
  - alertname: WildhearthBackupLagging
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket}
      exp_annotations: {summary: "The continuous backup lacks over five minutes of edits."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_worker_undo_idle_seconds{node="n"}', values: 0+5x200}
  alert_rule_test:
  - {alertname: WildhearthUndoUnfinished, eval_time: 4m}
  - alertname: WildhearthUndoUnfinished
    eval_time: 10m
    exp_alerts:
    - exp_labels: {severity: ticket}
      exp_annotations: {summary: "An unfinished undo pauses machines; run it again, or run undo --abort."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_gateway_degradation{node="g",step="logins_queued"}', values: 0 0 0 0 1+0x115 0+0x400}
  - {series: 'wildhearth_gateway_degradation{node="g",step="edits_refused"}', values: 0+0x119 1+0x120 0+0x300}
  - {series: 'wildhearth_gateway_bottleneck{node="g",cause="gateway"}', values: 0+0x540}
  - {series: 'wildhearth_gateway_bottleneck{node="g",cause="worker"}', values: 0 0 0 0 1+0x115 0+0x400}
  - {series: 'wildhearth_gateway_bottleneck{node="g",cause="area"}', values: 0+0x119 1+0x120 0+0x300}
  alert_rule_test:
  - {alertname: WildhearthLoginsQueued, eval_time: 15s}
  - {alertname: WildhearthCapacityLow, eval_time: 15s}
  - {alertname: WildhearthEditsRefused, eval_time: 9m}
  - alertname: WildhearthLoginsQueued
    eval_time: 9m
    exp_alerts:
    - exp_labels: {severity: ticket}
      exp_annotations: {summary: "New players wait in the login queue; `cluster status` names the bottleneck."}
  - alertname: WildhearthCapacityLow
    eval_time: 9m
    exp_alerts:
    - exp_labels: {severity: ticket, cause: worker}
      exp_annotations: {summary: "The worker role needs more machines."}
  - alertname: WildhearthEditsRefused
    eval_time: 19m
    exp_alerts:
    - exp_labels: {severity: page}
      exp_annotations: {summary: "The cluster is overloaded and refuses edits; `cluster status` names the bottleneck."}
  - alertname: WildhearthCapacityLow
    eval_time: 19m
    exp_alerts:
    - exp_labels: {severity: ticket, cause: area}
      exp_annotations: {summary: "An area saturates its worker; see `inspect hottest`."}
  - {alertname: WildhearthEditsRefused, eval_time: 23m}
  - {alertname: WildhearthCapacityLow, eval_time: 23m}
- interval: 5s
  input_series:
  - {series: 'wildhearth_store_unreadable_copy{node="a",partition="0"}', values: 1+0x500}
  - {series: 'wildhearth_store_unreadable_copy{node="b",partition="1"}', values: 1+0x500}
  - {series: 'wildhearth_store_unreadable_copy{node="b",partition="0"}', values: 0+0x24 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthPartitionUnreadable, eval_time: 110s}
  - alertname: WildhearthPartitionUnreadable
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page}
      exp_annotations: {summary: "Partitions have too few readable copies; `cluster status` names the stores."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_node_unreachable_partitions{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthStoresUnreachable, eval_time: 15s}
  - alertname: WildhearthStoresUnreachable
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: page, node: "n"}
      exp_annotations: {summary: "n reaches too few stores, so some logins and edits fail."}
- interval: 5s
  input_series:
  - {series: 'wildhearth_node_disconnected_voters{node="n"}', values: 0 0 0 0 1+0x500}
  alert_rule_test:
  - {alertname: WildhearthReplicaLinkDown, eval_time: 15s}
  - alertname: WildhearthReplicaLinkDown
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "n has no connection from another voter, so redundancy is reduced."}
