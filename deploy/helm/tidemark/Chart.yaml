apiVersion: v2
name: tidemark
description: A Prometheus-compatible time-series database that never pages anyone for data that is only late
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.27.0-0"
