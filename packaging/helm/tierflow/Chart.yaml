apiVersion: v2
name: tierflow
description: A Tierflow cluster, spread over zones. See docs/kubernetes.md.
type: application
version: 0.5.0
appVersion: 0.5.0
# For the label apps.kubernetes.io/pod-index and the sleep action of preStop.
kubeVersion: ">=1.30.0-0"
