image:
  repository: tuvalo
  tag: "" # by default the chart's appVersion
  pullSecrets: []

# Required. Clients reach a pod at NAME.DOMAIN, which must resolve to the public address of the pod's machine.
domain: ""
# NAME is the name of the pod's Kubernetes node (spec.nodeName), or that of the pod (metadata.name).
publicNameField: spec.nodeName
# A Secret of type kubernetes.io/tls for DOMAIN and *.DOMAIN. Without it, only clients with the cluster's ca.crt connect.
publicCertificateSecret: ""

# Variables for all nodes, each of which sets a flag of docs/cli.md. A role's own env takes precedence.
env: {}

# Every role also takes env, nodeSelector and tolerations. A node sizes its buffers from its memory limit.
coordinator:
  replicas: 3 # cannot be changed after the installation
  port: 8080
  storage: {size: 10Gi, className: ""}
  resources: {requests: {cpu: 1}, limits: {memory: 4Gi}}
origin:
  replicas: 2
  port: 8081
  resources: {requests: {cpu: 1}, limits: {memory: 4Gi}}
archive:
  replicas: 3
  storage: {size: 500Gi, className: ""}
  resources: {requests: {cpu: 1}, limits: {memory: 4Gi}}
ingest:
  replicas: 2
  port: 1935
  service: {type: LoadBalancer, annotations: {}}
  resources: {requests: {cpu: 1}, limits: {memory: 2Gi}}
  env: {TUVALO_REQUIRE_TLS: "true"}
relay:
  replicas: 3 # the minimum, with autoscaling
  port: 443
  service: {type: LoadBalancer, annotations: {}} # point DOMAIN itself at it
  resources: {requests: {cpu: 3}, limits: {memory: 2Gi}}
  # The device for the acknowledgement filter. With "", relays run without it.
  env: {TUVALO_PUBLIC_DEVICE: eth0}
  # Applies deploy/sysctl.conf to each relay's machine, in a privileged init container.
  configureHost: true
  autoscaling:
    enabled: true
    maxReplicas: 30
    # The mean of the relays' tuvalo_relay_utilization. Three relays at 0.6 have room for the failure of one.
    targetUtilization: 0.6
