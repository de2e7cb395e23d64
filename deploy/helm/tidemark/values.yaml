# No image is published. Build one from deploy/Dockerfile, push it, and name it here.
image: tidemark:0.6.0-dev
imagePullSecrets: []

# To grow, raise this. To shrink, first see docs/kubernetes.md.
nodes: 3

# Three or more values of topology.kubernetes.io/zone. The nodes are dealt out to them, and no partition then has two
# replicas in one. Without this the loss of a zone can stop partitions. Set it at the installation, and never change it.
zones: []

# The ID that tidemark init has printed. Set it once you have over three nodes, so that the first three find the rest
# again if they lose their volumes together.
clusterID: ""

# The name of a Secret that you have made, with the keys admin-token and cluster-secret.
secret: tidemark

# The name of a kubernetes.io/tls Secret. With one, the nodes serve HTTPS, and pick up a renewed certificate by themselves.
tlsSecret: ""

# The address by which senders and people reach the cluster. Links in pages use it, and the nodes probe it.
# By default it is that of the service, unless there is a tlsSecret. "none" says that senders call the pods directly.
externalURL: ""

# s3://BUCKET/PREFIX, for history. Put its credentials in envFrom, or use the service account.
bucket: ""

# Alertmanagers for the tenants that have no receivers of their own.
alertmanagers: []

# More flags of tidemark serve, and more of its environment.
extraArgs: []
envFrom: []
serviceAccountName: ""

# A node keeps to 80% of the memory limit, which leaves the rest to the kernel's cache.
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}

storage:
  # To raise this later, see docs/kubernetes.md.
  size: 100Gi
  className: ""
  # A second volume, by which a node notices that the first has been rolled back. Never restore it.
  stateSize: 1Gi

service:
  type: ClusterIP
  annotations: {}

# For the Prometheus Operator.
serviceMonitor:
  enabled: false
  # The name of a Secret whose key token has a token with the scope metrics.
  tokenSecret: ""
  interval: 15s
  # Those by which your Prometheus selects its monitors.
  labels: {}
  # With a tlsSecret: how to check the certificate, such as {serverName: tidemark.example}.
  tlsConfig: {}

# Two nodes on one machine fail together. Allow that only to try Tidemark out.
allowSharedMachines: false
nodeSelector: {}
tolerations: []
podAnnotations: {}
