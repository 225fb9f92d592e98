# promtool test rules alerts-restart-test.yml. Alerts whose node has restarted, over hours.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
- interval: 1m
  input_series:
  - {series: 'wildhearth_raft_corrupt_disks_total{node="n"}', values: 1+0x70}
  - {series: 'process_start_time_seconds{node="n"}', values: 0+0x70}
  alert_rule_test:
  - alertname: WildhearthDiskRepaired
    eval_time: 20m
    exp_alerts:
    - exp_labels: {severity: ticket, node: "n"}
      exp_annotations: {summary: "n found damage on its disk."}
  - {alertname: WildhearthDiskRepaired, eval_time: 65m}
- interval: 1m
  input_series:
  - {series: 'wildhearth_store_backup_end_timestamp_seconds{node="n"}', values: 0+60x5 0+0x1500}
  alert_rule_test:
  - alertname: WildhearthBackupLagging
    eval_time: 24h20m
    exp_alerts:
    - exp_labels: {severity: ticket}
      exp_annotations: {summary: "The continuous backup lacks over five minutes of edits."}
