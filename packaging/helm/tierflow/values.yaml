# docs/kubernetes.md explains the procedures that change these values.

# Required: the image that you have built from packaging/Dockerfile, with a tag or a digest.
image: ""
imagePullSecrets: []

# Raising it needs 'tierflow node add' afterwards. Lowering it needs 'tierflow node remove' first.
nodeCount: 3

# Runs 'tierflow cluster init' at 'helm install'. The output of 'helm template', which Argo CD
# applies, never has that job: run the command once through 'kubectl exec'.
initCluster: true

# Node settings by their keys in docs/configuration.md.
settings:
  partitions: 6
javaOptions: ""
# Further variables of the nodes, such as the credentials of a backup store.
extraEnv: []

security:
  # With false, there is no TLS and no token: whoever reaches a pod controls the cluster.
  enabled: true
  # The Secret with ca.crt, tls.crt and tls.key. Default: RELEASE-security.
  tlsSecret: ""
  # The Secret with client.token, monitor.token, operator.token and optionally reader.token.
  # Default: RELEASE-security.
  tokenSecret: ""

zones:
  # Spreads the pods over zones, and gives each node the zone of its machine. It creates a
  # ClusterRole that may get nodes. A machine without the label gets no pod.
  enabled: true
  label: topology.kubernetes.io/zone

# With false, the loss of one machine can stop a group. Only for trials.
onePodPerMachine: true

# Without a CPU limit, a node sizes its event loops from the request. A limit throttles all threads
# at once, which delays heartbeats.
resources:
  requests: {cpu: 4, memory: 4Gi}
  limits: {memory: 4Gi}

# Kubernetes refuses to change these after the installation.
storage:
  className: ""
  size: 50Gi

# It must exceed the setting shutdown-grace (20s) by 25 s: for preStop, a pending demotion and the
# handover.
terminationGracePeriodSeconds: 60

service:
  type: ClusterIP
  annotations: {}

# For the Prometheus Operator.
serviceMonitor:
  enabled: false
  labels: {}

clusterDomain: cluster.local
# Changing one restarts the nodes, as after the renewal of a certificate.
podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
# The user, the group and the volume's group. With null, the platform assigns them.
userId: 10001
