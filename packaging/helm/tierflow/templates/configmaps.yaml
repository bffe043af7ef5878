# Outside of the pod template, so that a change of nodeCount restarts no pod. Each container reads
# it when it starts.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "tierflow.name" . }}-members
  labels: {{- include "tierflow.labels" . | nindent 4 }}
data:
  members: "
    {{- range $id := until (int .Values.nodeCount) }}
    {{- if $id }},{{ end }}{{ $id }}={{ include "tierflow.name" $ }}-{{ $id }}.{{ include "tierflow.podDomain" $ }}:26502
    {{- end }}"
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "tierflow.name" . }}-scripts
  labels: {{- include "tierflow.labels" . | nindent 4 }}
data: {{- (.Files.Glob "scripts/*").AsConfig | nindent 2 }}
