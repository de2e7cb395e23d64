{{- $name := .Release.Name }}
{{- $scheme := ternary "HTTPS" "HTTP" (ne .Values.tlsSecret "") -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ include "tidemark.selector" . }}
spec:
  replicas: {{ .Values.nodes }}
  serviceName: {{ $name }}-peers
  # No node is ready until all have started, and the cluster is founded.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{ include "tidemark.selector" . }}
  template:
    metadata:
      labels: {{ include "tidemark.selector" . }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      terminationGracePeriodSeconds: 60
      serviceAccountName: {{ .Values.serviceAccountName | default "default" }}
      automountServiceAccountToken: false
      # A service named tidemark would otherwise set TIDEMARK_* variables of its own.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 9400
        fsGroup: 9400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if not .Values.allowSharedMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "tidemark.selector" . }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "tidemark.selector" . }}
      containers:
        - name: tidemark
          image: {{ .Values.image | quote }}
          args:
            - serve
            - --data=/data
            - --listen=:9400
            - --peer-listen=:9500
            - --advertise=$(POD).{{ $name }}-peers:9500
            # These three are always there, so a change of nodes restarts no pod.
            - --join={{ $name }}-0.{{ $name }}-peers:9500,{{ $name }}-1.{{ $name }}-peers:9500,{{ $name }}-2.{{ $name }}-peers:9500
            - --cluster-secret-file=/secret/cluster-secret
            {{- if .Values.tlsSecret }}
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            {{- end }}
            - {{ print "--external-url=" (include "tidemark.externalURL" .) | quote }}
            {{- with .Values.bucket }}
            - {{ print "--bucket=" . | quote }}
            {{- end }}
            {{- range .Values.alertmanagers }}
            - {{ print "--alertmanager=" . | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Empty, unless your cluster copies this label from nodes to pods.
            - name: TIDEMARK_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: TIDEMARK_CLUSTER_ID
              valueFrom:
                configMapKeyRef: {name: {{ $name }}-size, key: cluster-id, optional: true}
            - name: TIDEMARK_ADMIN_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ .Values.secret | quote }}, key: admin-token}
            # As a flag, this would stop the last release from starting.
            - {name: TIDEMARK_GRPC_LISTEN, value: ":4317"}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: http, containerPort: 9400}
            - {name: peer, containerPort: 9500}
            - {name: grpc, containerPort: 4317}
          # A stopping node serves for 3 s after it fails this.
          readinessProbe:
            httpGet: {path: /-/ready, port: http, scheme: {{ $scheme }}}
            periodSeconds: 1
            failureThreshold: 2
          livenessProbe:
            httpGet: {path: /-/healthy, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: secret, mountPath: /secret, readOnly: true}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        - name: secret
          secret:
            secretName: {{ .Values.secret | quote }}
            items: [{key: cluster-secret, path: cluster-secret}]
        {{- with .Values.tlsSecret }}
        - name: tls
          secret: {secretName: {{ quote . }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
