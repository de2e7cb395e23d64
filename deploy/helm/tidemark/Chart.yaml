apiVersion: v2
name: tidemark
description: A Prometheus-compatible time-series database that never pages anyone for data that is only late
version: 0.6.0-dev
appVersion: 0.6.0-dev
kubeVersion: ">=1.27.0-0"
