# Beside this file, put the output of `cluster targets` as targets.json, and keys/ca.crt and keys/monitor.pem of the cluster.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
- job_name: wildhearth
  scheme: https
  tls_config: {ca_file: keys/ca.crt, cert_file: keys/monitor.pem, key_file: keys/monitor.pem}
  file_sd_configs:
  - files: [targets.json]
