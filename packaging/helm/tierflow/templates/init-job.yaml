{{- /* Not a hook: 'helm install --wait' runs post-install hooks only once the pods are ready. */}}
{{- if and .Values.initCluster .Release.IsInstall -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "tierflow.name" . }}-init
  labels: {{- include "tierflow.labels" . | nindent 4 }}
spec:
  # A request that never expired could create a second cluster after a loss of disks.
  activeDeadlineSeconds: 3600
  backoffLimit: 60
  template:
    metadata:
      labels: {{- include "tierflow.labels" . | nindent 8 }}
    spec:
      {{- include "tierflow.podFields" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "tierflow.containerFields" . | nindent 10 }}
          {{- include "tierflow.toolResources" . | nindent 10 }}
          command: [tierflow, cluster, init, --address, {{ include "tierflow.grpcAddresses" . | quote }}]
          env: {{- include "tierflow.operatorEnv" . | nindent 12 }}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            {{- include "tierflow.securityMount" . | nindent 12 }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- include "tierflow.operatorVolume" . | nindent 8 }}
{{- end }}
