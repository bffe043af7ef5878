{{/* The longest derived name, that of the update job, must fit into a label's 63 characters. */}}
{{- define "tierflow.name" -}}
{{- if gt (len .Release.Name) 45 }}{{ fail "The release name must have at most 45 characters" }}{{ end }}
{{- .Release.Name }}
{{- end }}

{{- define "tierflow.image" -}}
{{ required "Set 'image' to the image that you have built from packaging/Dockerfile" .Values.image | quote }}
{{- end }}

{{- define "tierflow.labels" -}}
app.kubernetes.io/name: tierflow
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The jobs' pods must not match it: they would count toward the disruption budget. */}}
{{- define "tierflow.nodeLabels" -}}
{{ include "tierflow.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/* Each pod has a stable name in this domain, which the cluster records as its address. */}}
{{- define "tierflow.podDomain" -}}
{{ include "tierflow.name" . }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The gRPC addresses of all nodes. The client Service has no endpoint while no node is ready. */}}
{{- define "tierflow.grpcAddresses" -}}
{{- range $id := until (int .Values.nodeCount) }}
{{- if $id }},{{ end }}{{ include "tierflow.name" $ }}-{{ $id }}.{{ include "tierflow.podDomain" $ }}:26500
{{- end }}
{{- end }}

{{- define "tierflow.tlsSecret" -}}
{{ .Values.security.tlsSecret | default (printf "%s-security" .Release.Name) }}
{{- end }}

{{- define "tierflow.tokenSecret" -}}
{{ .Values.security.tokenSecret | default (printf "%s-security" .Release.Name) }}
{{- end }}

{{- define "tierflow.httpScheme" -}}
{{ ternary "HTTPS" "HTTP" .Values.security.enabled }}
{{- end }}

{{/* The fields that the pods of the nodes and of the jobs share. */}}
{{- define "tierflow.podFields" -}}
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  runAsNonRoot: true
  {{- with .Values.userId }}
  runAsUser: {{ int . }}
  runAsGroup: {{ int . }}
  fsGroup: {{ int . }}
  {{- end }}
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with pick .Values "imagePullSecrets" "nodeSelector" "tolerations" "priorityClassName" }}
{{ toYaml . }}
{{- end }}
{{- end }}

{{- define "tierflow.containerFields" -}}
image: {{ include "tierflow.image" . }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "tierflow.toolResources" -}}
resources:
  requests: {cpu: 100m, memory: 512Mi}
  limits: {memory: 512Mi}
{{- end }}

{{/* The credentials of the tierflow command, also under 'kubectl exec'. */}}
{{- define "tierflow.operatorEnv" -}}
{{- if .Values.security.enabled -}}
- {name: TIERFLOW_CA_FILE, value: /etc/tierflow/security/ca.crt}
- {name: TIERFLOW_TOKEN_FILE, value: /etc/tierflow/security/operator.token}
{{- end }}
{{- end }}

{{/* A job gets the CA and the operator token, and not the nodes' key. */}}
{{- define "tierflow.operatorVolume" -}}
{{- if .Values.security.enabled -}}
- name: security
  projected:
    defaultMode: 0440
    sources:
      - secret:
          name: {{ include "tierflow.tlsSecret" . }}
          items: [{key: ca.crt, path: ca.crt}]
      - secret:
          name: {{ include "tierflow.tokenSecret" . }}
          items: [{key: operator.token, path: operator.token}]
{{- end }}
{{- end }}

{{- define "tierflow.securityMount" -}}
{{- if .Values.security.enabled -}}
- {name: security, mountPath: /etc/tierflow/security, readOnly: true}
{{- end }}
{{- end }}

{{/* The scripts and their API credentials. A node's own container does not mount it. */}}
{{- define "tierflow.scriptVolume" -}}
- name: scripts
  projected:
    sources:
      - configMap:
          name: {{ include "tierflow.name" . }}-scripts
      - serviceAccountToken: {path: token}
      - configMap:
          name: kube-root-ca.crt
          items: [{key: ca.crt, path: ca.crt}]
{{- end }}
