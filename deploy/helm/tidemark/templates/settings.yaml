# This is here, and not in the pods' arguments, so that changing it restarts no pod.
apiVersion: v1
kind: ConfigMap
metadata:
  # Pods of the last release refer to this name until they are replaced.
  name: {{ .Release.Name }}-size
  labels: {{ include "tidemark.selector" . }}
data:
  cluster-id: {{ .Values.clusterID | quote }}
