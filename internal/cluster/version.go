package cluster

// Version identifies the protocols between nodes and the formats of their data. Releases with the same Version
// can share a cluster. Increase it with any change that needs all nodes to stop for the upgrade.
const Version = 2

// VersionParameter is the query parameter that carries Version in every internal request.
const VersionParameter = "cluster_version"
