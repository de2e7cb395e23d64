{{- define "tidemark.selector" -}}
{app.kubernetes.io/name: tidemark, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
{{- end }}

{{- define "tidemark.peerLabels" -}}
{{ toJson (set (include "tidemark.selector" . | fromYaml) "tidemark/service" "peers") }}
{{- end }}

{{- /* The service is a load balancer too. But a certificate may not be valid for its name, so TLS has no default. */}}
{{- define "tidemark.externalURL" -}}
{{- if .Values.tlsSecret -}}
{{ required "with tlsSecret, set externalURL to the address that senders use, or to none" .Values.externalURL }}
{{- else -}}
{{ .Values.externalURL | default (printf "http://%s.%s.svc:9400" .Release.Name .Release.Namespace) }}
{{- end }}
{{- end }}

{{- /* The pods that every node joins through. They are always there, so a change of nodes restarts no pod. */}}
{{- define "tidemark.seeds" -}}
{{- range $i := until 3 }}
{{- if $i }},{{ end }}{{ $.Release.Name }}-{{ if $.Values.zones }}{{ index $.Values.zones $i }}-0{{ else }}{{ $i }}{{ end }}
{{- end }}
{{- end }}
