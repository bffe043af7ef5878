{{- if .Values.serviceMonitor.enabled -}}
{{- $name := include "tierflow.name" . -}}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ $name }}
  labels: {{- merge (include "tierflow.labels" . | fromYaml) .Values.serviceMonitor.labels | toYaml | nindent 4 }}
spec:
  # The headless Service, which also lists the nodes that are not ready.
  selector:
    matchLabels: {{- include "tierflow.nodeLabels" . | nindent 6 }}
  endpoints:
    - port: http
      path: /metrics
      scheme: {{ include "tierflow.httpScheme" . | lower }}
      {{- if .Values.security.enabled }}
      tlsConfig:
        serverName: {{ $name }}-0.{{ include "tierflow.podDomain" . }}
        ca:
          secret: {name: {{ include "tierflow.tlsSecret" . }}, key: ca.crt}
      authorization:
        credentials: {name: {{ include "tierflow.tokenSecret" . }}, key: monitor.token}
      {{- end }}
      relabelings:
        # The alert rules expect one job per cluster, with a name that starts with "tierflow".
        - {action: replace, targetLabel: job, replacement: tierflow/{{ .Release.Namespace }}/{{ $name }}}
        # A pod's address changes with each replacement.
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
