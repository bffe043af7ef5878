"""Tests of the Helm chart; see bin/kubernetes-scenarios."""
