# docs/kubernetes.md shows how to make the image and the Secrets.

# The image's name and tag or digest, such as registry.example.com/lately:v1. Required.
image: ""
imagePullSecrets: []

# The first schema's text. "helm install" creates the cluster with it, and nothing else does, not even "helm template".
# Without one the nodes wait, as they must for a restore.
schema: ""
# The number of shards of a new cluster; see docs/doubling.md to raise it. 0 is the default of "lately init".
shards: 0

# A Secret with ca.crt, and either node.pem or tls.crt and tls.key.
tlsSecret: lately-tls
# A Secret with first-tokens.json, admin.token for the chart's Jobs, and read.token for Prometheus.
tokensSecret: lately-tokens

clusterDomain: cluster.local

# For every pod. Where the platform assigns users, set runAsUser, runAsGroup and fsGroup to null.
podSecurityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
podAnnotations: {}

node:
  # At least 3, and best a multiple of the number of zones. Each needs a machine of its own.
  replicas: 3
  # A node takes its memory budget from the limit: three quarters of this one. A CPU limit would make checks time out.
  resources:
    requests: {cpu: "4"}
    limits: {memory: 8Gi}
  # Three times the budget, and 4 GiB more.
  storage: 24Gi
  storageClassName: ""
  # A directory in each machine's memory that the pods' user may write, such as /dev/shm. The disk mark then outlives the pod, so a
  # new pod on the same machine serves even if a peer has just died. It is off because Pod Security "baseline" forbids a hostPath;
  # turn it on where that is allowed. See journal/the-disk-mark-in-a-pod.md.
  markHostPath: ""
  # How long a pod that is deleted goes on serving while a shard needs it.
  safeStopWaitSeconds: 600
  # The pause between two pods of a rolling restart. A new release that fails within it reaches no second node.
  minReadySeconds: 15
  # More flags of "lately node".
  args: []
  # Fields that are added to the pod's spec, or replace the chart's: nodeSelector, tolerations, affinity and so on.
  podSpec: {}

# See docs/archive.md.
archive:
  # Such as s3://fraud-west/lately?region=us-west-2. Without one, the cluster has no archive.
  location: ""
  # A Secret with archive.key.
  keySecret: lately-archive
  retention: 168h
  # Variables for the nodes and the standby, such as AWS_ACCESS_KEY_ID from a Secret.
  # For a role instead, put a serviceAccountName in their podSpec.
  env: []

# Makes this release a standby of the cluster that writes the archive. Leave schema out.
standby:
  enabled: false
  resources:
    requests: {cpu: "1"}
    limits: {memory: 1Gi}
  podSpec: {}

gateway:
  replicas: 0
  # A Secret with tls.crt and tls.key, for the name by which callers reach the gateways, and ca.crt for Prometheus. Never the nodes' Secret.
  tlsSecret: lately-gateway-tls
  resources:
    requests: {cpu: "2"}
    limits: {memory: 1Gi}
  args: []
  podSpec: {}

# One Deployment for each entry. An entry takes the fields of consumerDefaults.
#
#   consumers:
#     payments:
#       args: [--brokers=kafka:9092, --topic=payments, --dead-letter=rejected]
consumers: {}

consumerDefaults:
  replicas: 2
  # The flags of "lately consume".
  args: []
  # The text of its --mapping file.
  mapping: ""
  # A Secret whose key "token" has the stream right.
  tokenSecret: lately-stream-token
  # A Secret that is mounted at /etc/lately/kafka, for flags such as --kafka-ca.
  filesSecret: ""
  # More variables, such as LATELY_SASL_PASSWORD from a Secret.
  env: []
  resources:
    requests: {cpu: "1"}
    limits: {memory: 1Gi}
  podSpec: {}

# The Jobs that create the cluster and remove nodes.
jobs:
  resources:
    requests: {cpu: 100m}
    limits: {memory: 256Mi}
  podSpec: {}

monitoring:
  # A PodMonitor and a PrometheusRule with the alerts. They need the Prometheus Operator.
  enabled: false
  # Labels by which your Prometheus selects the two.
  labels: {}
  # A ConfigMap with the dashboard, labelled for Grafana's sidecar.
  dashboard: false
