# The equivalent of prometheus.yml for the pods of the Helm chart. The autoscaler needs the labels namespace and pod.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tuvalo
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tuvalo-ca.crt
      server_name: node.tuvalo.internal
    authorization:
      credentials_file: /etc/prometheus/tuvalo-token
    kubernetes_sd_configs:
      - role: pod
        selectors: [{role: pod, label: app.kubernetes.io/name=tuvalo}]
    relabel_configs:
      - {source_labels: [__meta_kubernetes_pod_container_port_name], regex: admin, action: keep}
      - {source_labels: [__meta_kubernetes_namespace], target_label: namespace}
      - {source_labels: [__meta_kubernetes_pod_name], target_label: pod}
