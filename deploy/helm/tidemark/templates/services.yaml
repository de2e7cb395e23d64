apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "tidemark.selector" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "tidemark.selector" . }}
  ports:
    - {name: http, port: 9400}
    - {name: grpc, port: 4317}
---
# This gives each pod a name by which the others reach it, also before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{ include "tidemark.peerLabels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "tidemark.selector" . }}
  ports:
    - {name: peer, port: 9500}
    - {name: http, port: 9400}
