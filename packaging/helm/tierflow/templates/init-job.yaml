{{- /* Not a hook: 'helm install --wait' runs post-install hooks only once the pods are ready. */}}
{{- /* 'helm template' reports every render as an installation. Its lookups return no list. */}}
{{- if and .Values.initCluster .Release.IsInstall (lookup "v1" "ConfigMap" .Release.Namespace "") -}}
{{- $timeoutSeconds := 3600 -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "tierflow.name" . }}-init
  labels: {{- include "tierflow.labels" . | nindent 4 }}
spec:
  # A request that never expired could create a second cluster after a loss of disks.
  activeDeadlineSeconds: {{ $timeoutSeconds }}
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
          # A rollback to the first revision creates this job again, with a new activeDeadlineSeconds.
          command:
            - bash
            - -c
            - |
              if ((EPOCHSECONDS < DEADLINE_EPOCH_SECONDS)); then
                exec tierflow cluster init --address "$GRPC_ADDRESSES"
              fi
              echo "The installation is over {{ $timeoutSeconds }} s old. If it has no cluster yet, run 'tierflow cluster init'"
          env:
            - {name: DEADLINE_EPOCH_SECONDS, value: {{ add (now | unixEpoch) $timeoutSeconds | quote }}}
            - {name: GRPC_ADDRESSES, value: {{ include "tierflow.grpcAddresses" . | quote }}}
            {{- include "tierflow.operatorEnv" . | nindent 12 }}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            {{- include "tierflow.securityMount" . | nindent 12 }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- include "tierflow.operatorVolume" . | nindent 8 }}
{{- end }}
