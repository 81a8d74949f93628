apiVersion: v2
name: tuvalo
description: Live video spectator service. See docs/containers.md.
version: 1.1.0
appVersion: 1.1.0
kubeVersion: ">=1.30.0-0" # for the sleep action of preStop
