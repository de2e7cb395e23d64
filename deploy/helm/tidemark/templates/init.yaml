{{- if and .Release.IsInstall (not .Values.clusterID) }}
{{- $name := .Release.Name }}
# Founds the cluster, at the installation only. It is no hook, because "helm install --wait" would run a hook only once
# the pods are ready, which they cannot be before this has run.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-init
  labels: {{ include "tidemark.selector" . }}
spec:
  # Exit code 3 says that the volumes have a cluster already. Another attempt could only do harm.
  podFailurePolicy:
    rules:
      - action: FailJob
        onExitCodes: {operator: In, values: [3]}
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 9400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: {{ .Values.image | quote }}
          args:
            - init
            - --url=http{{ if .Values.tlsSecret }}s{{ end }}://{{ $name }}-0.{{ $name }}-peers:9400
            - --nodes=$(NODES)
            - --wait=30m
            {{- if .Values.tlsSecret }}
            - --tls-cert=/tls/tls.crt
            {{- end }}
          env:
            - name: NODES
              valueFrom:
                configMapKeyRef: {name: {{ $name }}-size, key: nodes}
            - name: TIDEMARK_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ .Values.secret | quote }}, key: admin-token}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      {{- with .Values.tlsSecret }}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - name: tls
          secret:
            secretName: {{ quote . }}
            items: [{key: tls.crt, path: tls.crt}]
      {{- end }}
{{- end }}
