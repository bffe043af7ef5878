{{- $name := include "tierflow.name" . }}
{{- range $key := list "id" "data-dir" "token-dir" "host" "advertised-host" "grpc-port" "http-port" "cluster-port" "members" "security-dir" "insecure" "zone" }}
{{- if hasKey $.Values.settings $key }}{{ fail (printf "Remove 'settings.%s': the chart sets it" $key) }}{{ end }}
{{- end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tierflow.labels" . | nindent 4 }}
spec:
  replicas: {{ int .Values.nodeCount }}
  serviceName: {{ $name }}-nodes
  # No node becomes ready alone.
  podManagementPolicy: Parallel
  # The update job replaces the pods. RollingUpdate would ignore quorums and the disruption budget.
  updateStrategy: {type: OnDelete}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {{- include "tierflow.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tierflow.nodeLabels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      {{- include "tierflow.podFields" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: {{ int .Values.terminationGracePeriodSeconds }}
      {{- if .Values.onePodPerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tierflow.nodeLabels" . | nindent 18 }}
      {{- end }}
      {{- if .Values.zones.enabled }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zones.label }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # Otherwise a lost zone counts as empty, and no survivor's pod can be scheduled again.
          # minDomains would have the same effect.
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- include "tierflow.nodeLabels" . | nindent 14 }}
      initContainers:
        - name: read-zone
          {{- include "tierflow.containerFields" . | nindent 10 }}
          {{- include "tierflow.toolResources" . | nindent 10 }}
          command: [bash, /scripts/read-zone.sh]
          env:
            - {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE_LABEL, value: {{ .Values.zones.label | quote }}}
            - {name: CONFIG_FILE, value: /tmp/zone.yaml}
          volumeMounts:
            - {name: scripts, mountPath: /scripts, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      {{- end }}
      containers:
        - name: node
          {{- include "tierflow.containerFields" . | nindent 10 }}
          command: [tierflow, node, start{{ if .Values.zones.enabled }}, --config, /tmp/zone.yaml{{ end }}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: TIERFLOW_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: TIERFLOW_NODE_MEMBERS
              valueFrom: {configMapKeyRef: {name: {{ $name }}-members, key: members}}
            - {name: TIERFLOW_NODE_HOST, value: 0.0.0.0}
            - {name: TIERFLOW_NODE_ADVERTISED_HOST, value: "$(POD_NAME).{{ include "tierflow.podDomain" . }}"}
            - {name: TIERFLOW_NODE_DATA_DIR, value: /var/lib/tierflow/data}
            - {name: TIERFLOW_NODE_TOKEN_DIR, value: /run/tierflow}
            {{- if .Values.security.enabled }}
            - {name: TIERFLOW_NODE_SECURITY_DIR, value: /etc/tierflow/security}
            {{- else }}
            - {name: TIERFLOW_NODE_INSECURE, value: "true"}
            {{- end }}
            {{- include "tierflow.operatorEnv" . | nindent 12 }}
            {{- range $key, $value := .Values.settings }}
            - name: TIERFLOW_NODE_{{ $key | replace "-" "_" | upper }}
              # A number from a values file is a float, which would be printed as 3e+06.
              value: {{ ternary (int64 $value) $value (kindIs "float64" $value) | quote }}
            {{- end }}
            {{- $javaOptions := .Values.javaOptions }}
            {{- if and (dig "requests" "cpu" "" .Values.resources) (not (dig "limits" "cpu" "" .Values.resources)) }}
            # The JVM derives its processor count from a limit, but not from a request.
            - {name: CPU_REQUEST, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            {{- $javaOptions = printf "-XX:ActiveProcessorCount=$(CPU_REQUEST) %s" $javaOptions }}
            {{- end }}
            - {name: TIERFLOW_JAVA_OPTIONS, value: {{ trim $javaOptions | quote }}}
            {{- with .Values.extraEnv }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          ports:
            - {name: grpc, containerPort: 26500}
            - {name: http, containerPort: 26501}
            - {name: cluster, containerPort: 26502}
          resources: {{- toYaml .Values.resources | nindent 12 }}
          # The ports open after the recovery of the log, which a slow volume can delay for minutes.
          startupProbe:
            httpGet: {path: /health/live, port: http, scheme: {{ include "tierflow.httpScheme" . }}}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /health/live, port: http, scheme: {{ include "tierflow.httpScheme" . }}}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: http, scheme: {{ include "tierflow.httpScheme" . }}}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 3
          # The node accepts connections until the proxies have removed it from the Service.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tierflow}
            - {name: freshness-token, mountPath: /run/tierflow}
            - {name: tmp, mountPath: /tmp}
            {{- include "tierflow.securityMount" . | nindent 12 }}
      volumes:
        # It outlives a container and ends with the pod, so a moved or restored volume has no token.
        - name: freshness-token
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tmp
          emptyDir: {}
        {{- if .Values.zones.enabled }}
        {{- include "tierflow.scriptVolume" . | nindent 8 }}
        {{- end }}
        {{- if .Values.security.enabled }}
        - name: security
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ include "tierflow.tlsSecret" . }}
                  items:
                    - {key: ca.crt, path: ca.crt}
                    - {key: tls.crt, path: tls.crt}
                    - {key: tls.key, path: tls.key}
              - secret:
                  name: {{ include "tierflow.tokenSecret" . }}
                  items:
                    - {key: client.token, path: client.token}
                    - {key: monitor.token, path: monitor.token}
                    - {key: operator.token, path: operator.token}
              - secret:
                  name: {{ include "tierflow.tokenSecret" . }}
                  optional: true
                  items: [{key: reader.token, path: reader.token}]
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}
