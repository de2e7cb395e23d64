apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "tidemark.selector" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "tidemark.selector" . }}
