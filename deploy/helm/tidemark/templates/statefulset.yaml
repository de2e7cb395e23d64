{{- $name := .Release.Name }}
{{- $scheme := ternary "HTTPS" "HTTP" (ne .Values.tlsSecret "") }}
{{- $zones := .Values.zones | default (list "") }}
{{- if lt (int .Values.nodes) (len $zones) }}{{ fail "nodes must be at least the number of zones" }}{{ end }}
{{- $sets := list }}
{{- range $zones }}{{ $sets = append $sets (join "-" (compact (list $name .))) }}{{ end }}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
{{- $labels := .metadata.labels | default dict }}
{{- if and (eq (get $labels "app.kubernetes.io/name") "tidemark") (eq (get $labels "app.kubernetes.io/instance") $name) (not (has .metadata.name $sets)) }}
{{- fail (printf "this change of zones would delete the nodes of %s; see docs/kubernetes.md" .metadata.name) }}
{{- end }}
{{- end }}
{{- range $i, $zone := $zones }}
{{- $set := index $sets $i }}
{{- $selector := include "tidemark.selector" $ | fromYaml }}
{{- if $zone }}{{ $_ := set $selector "tidemark/zone" $zone }}{{ end }}
{{- /* Kubernetes refuses a new volume for a StatefulSet that exists, so one of the last release goes on without. */}}
{{- $running := lookup "apps/v1" "StatefulSet" $.Release.Namespace $set }}
{{- $hasState := or (not $running) (gt (len (dig "spec" "volumeClaimTemplates" list $running)) 1) }}
{{- /* Kubernetes respells the size in a claim, so the annotation has it as it was given. */}}
{{- $size := toString $.Values.storage.size }}
{{- $formerSize := dig "metadata" "annotations" "tidemark/storage-size" $size $running }}
{{- if ne $formerSize $size }}
{{- fail (printf "Kubernetes cannot change storage.size from %s to %s in a StatefulSet. Grow the volumes, and delete the StatefulSets but not their pods:\n  kubectl --namespace %s get pvc -l app.kubernetes.io/instance=%s,app.kubernetes.io/name=tidemark -o name | grep /data- | xargs kubectl --namespace %[3]s patch -p '{\"spec\": {\"resources\": {\"requests\": {\"storage\": \"%[2]s\"}}}}'\n  kubectl --namespace %[3]s delete statefulset --cascade=orphan %[5]s\nThen upgrade again" $formerSize $size $.Release.Namespace $name (join " " $sets)) }}
{{- end }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set }}
  labels: {{ include "tidemark.selector" . }}
  annotations: {tidemark/storage-size: {{ quote $size }}}
spec:
  replicas: {{ div (sub (add .Values.nodes (len $zones)) (add1 $i)) (len $zones) }}
  serviceName: {{ $name }}-peers
  # No node is ready until all have started, and the cluster is founded.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  {{- if $zone }}
  # Kubernetes would restart a pod in every zone at once, which takes the majority of partitions.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels: {{ toJson $selector }}
  template:
    metadata:
      labels: {{ toJson $selector }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      terminationGracePeriodSeconds: 60
      serviceAccountName: {{ .Values.serviceAccountName | default "default" }}
      automountServiceAccountToken: false
      # A service named tidemark would otherwise set TIDEMARK_* variables of its own.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson (merge (ternary (dict) (dict "topology.kubernetes.io/zone" $zone) (empty $zone)) .Values.nodeSelector) }}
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
            - --join={{ include "tidemark.seeds" . | replace "," (printf ".%s-peers:9500," $name) }}.{{ $name }}-peers:9500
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
            - name: TIDEMARK_ZONE
              {{- if $zone }}
              value: {{ quote $zone }}
              {{- else }}
              # Empty, unless your cluster copies this label from nodes to pods.
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
              {{- end }}
            {{- if $hasState }}
            - {name: XDG_STATE_HOME, value: /state}
            {{- end }}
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
            {{- if $hasState }}
            - {name: state, mountPath: /state}
            {{- end }}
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
    {{- range $claim, $size := dict "data" .Values.storage.size "state" .Values.storage.stateSize }}
    {{- if or $hasState (eq $claim "data") }}
    - metadata: {name: {{ $claim }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $size | default "1Gi" | quote }}}
    {{- end }}
    {{- end }}
{{- end }}
{{- end }}
