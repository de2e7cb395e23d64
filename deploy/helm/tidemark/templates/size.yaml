# A cluster is founded only when all its nodes have met with empty disks, so a zone that returns empty founds no second one.
# The number is here, and not in the pods' arguments, so that changing it restarts none of them.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-size
  labels: {{ include "tidemark.selector" . }}
data:
  nodes: {{ .Values.nodes | quote }}
