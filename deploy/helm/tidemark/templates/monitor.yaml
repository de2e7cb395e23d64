{{- if .Values.serviceMonitor.enabled }}
# It goes by the service of the peers, which also lists the pods that are not ready.
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson (merge (include "tidemark.selector" . | fromYaml) .Values.serviceMonitor.labels) }}
spec:
  selector:
    matchLabels: {{ include "tidemark.peerLabels" . }}
  endpoints:
    - port: http
      scheme: {{ ternary "https" "http" (ne .Values.tlsSecret "") }}
      interval: {{ .Values.serviceMonitor.interval | quote }}
      authorization:
        credentials:
          name: {{ required "set serviceMonitor.tokenSecret to a Secret whose key token has the scope metrics" .Values.serviceMonitor.tokenSecret | quote }}
          key: token
      {{- with .Values.serviceMonitor.tlsConfig }}
      tlsConfig: {{ toJson . }}
      {{- end }}
{{- end }}
