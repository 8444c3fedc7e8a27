# A Prometheus configuration for the cluster of docs/deployment.md. Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The rules expect this job name, and one cluster per Prometheus.
  - job_name: serafin
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: operator-token # From `serafin token --operator --read-only`.
    static_configs:
      - targets:
          - 10.0.1.1:7100
          - 10.0.1.2:7100
          - 10.0.1.3:7100
          - 10.0.2.1:7100
          - 10.0.2.2:7100
          - 10.0.2.3:7100
