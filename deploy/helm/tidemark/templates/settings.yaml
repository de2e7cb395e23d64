# These are here, and not in the pods' arguments, so that changing them restarts no pod.
apiVersion: v1
kind: ConfigMap
metadata:
  # Pods of the last release refer to this name until they are replaced.
  name: {{ .Release.Name }}-size
  labels: {{ include "tidemark.selector" . }}
data:
  nodes: {{ .Values.nodes | quote }}
  cluster-id: {{ .Values.clusterID | quote }}
