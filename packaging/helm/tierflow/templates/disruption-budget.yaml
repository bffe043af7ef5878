apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "tierflow.name" . }}
  labels: {{- include "tierflow.labels" . | nindent 4 }}
spec:
  # Any two nodes may hold the majority of a group.
  maxUnavailable: 1
  # A node that is not ready may still be a voter that a quorum needs.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {{- include "tierflow.nodeLabels" . | nindent 6 }}
