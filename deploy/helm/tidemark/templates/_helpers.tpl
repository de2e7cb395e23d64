{{- define "tidemark.selector" -}}
{app.kubernetes.io/name: tidemark, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
{{- end }}

{{- /* The service is a load balancer too. But a certificate may not be valid for its name, so TLS has no default. */}}
{{- define "tidemark.externalURL" -}}
{{- if .Values.tlsSecret -}}
{{ required "with tlsSecret, set externalURL to the address that senders use, or to none" .Values.externalURL }}
{{- else -}}
{{ .Values.externalURL | default (printf "http://%s.%s.svc:9400" .Release.Name .Release.Namespace) }}
{{- end }}
{{- end }}
