# Example configuration. docs/operations.md describes the two credential files.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tuvalo
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tuvalo-ca.crt
      server_name: node.tuvalo.internal
    authorization:
      credentials_file: /etc/prometheus/tuvalo-token
    static_configs:
      - targets: ["10.0.0.1:9400", "10.0.1.1:9401", "10.0.2.1:9402", "10.0.3.1:9403", "10.0.4.1:9404"]
