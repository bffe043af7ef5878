{{- $name := include "tierflow.name" . }}
{{- /* A job cannot be changed or run again, so other values or another chart need another name. */}}
{{- $inputs := list .Values .Chart.Version (include (print .Template.BasePath "/statefulset.yaml") .) -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-update-{{ toJson $inputs | sha256sum | trunc 10 }}
  labels:
    {{- include "tierflow.labels" . | nindent 4 }}
    app.kubernetes.io/component: update
spec:
  template:
    metadata:
      labels:
        {{- include "tierflow.labels" . | nindent 8 }}
        app.kubernetes.io/component: update
    spec:
      {{- include "tierflow.podFields" . | nindent 6 }}
      serviceAccountName: {{ $name }}-update
      restartPolicy: OnFailure
      containers:
        - name: update
          {{- include "tierflow.containerFields" . | nindent 10 }}
          {{- include "tierflow.toolResources" . | nindent 10 }}
          command: [bash, /scripts/update-pods.sh]
          env:
            - {name: NAMESPACE, value: {{ .Release.Namespace | quote }}}
            - {name: STATEFUL_SET, value: {{ $name }}}
            - {name: GRPC_ADDRESSES, value: {{ include "tierflow.grpcAddresses" . | quote }}}
            {{- include "tierflow.operatorEnv" . | nindent 12 }}
          volumeMounts:
            - {name: scripts, mountPath: /scripts, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- include "tierflow.securityMount" . | nindent 12 }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- include "tierflow.scriptVolume" . | nindent 8 }}
        {{- include "tierflow.operatorVolume" . | nindent 8 }}
