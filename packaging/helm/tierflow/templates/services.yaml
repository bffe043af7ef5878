apiVersion: v1
kind: Service
metadata:
  name: {{ include "tierflow.name" . }}
  labels: {{- include "tierflow.labels" . | nindent 4 }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "tierflow.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 26500, targetPort: grpc}
    - {name: http, port: 26501, targetPort: http}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "tierflow.name" . }}-nodes
  labels: {{- include "tierflow.nodeLabels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers have dialled it, and hands over while it terminates.
  publishNotReadyAddresses: true
  selector: {{- include "tierflow.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 26500, targetPort: grpc}
    - {name: http, port: 26501, targetPort: http}
    - {name: cluster, port: 26502, targetPort: cluster}
