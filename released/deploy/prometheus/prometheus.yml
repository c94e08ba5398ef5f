# Scrapes a cluster's gateways, which report on the whole run. /etc/tickgrid is the folder that `tickgrid init` wrote,
# of which Prometheus needs only the files named here.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tickgrid
    scheme: https
    tls_config:
      ca_file: /etc/tickgrid/credentials/authority.pem
    authorization:
      credentials_file: /etc/tickgrid/credentials/read.token
    file_sd_configs:
      - files: [/etc/tickgrid/prometheus/gateways.json]

  # Each process's own metrics. This list is empty unless `init` was given --open-metrics.
  - job_name: tickgrid-roles
    file_sd_configs:
      - files: [/etc/tickgrid/prometheus/roles.json]
