package health

import (
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

// listObjectStoreProblems returns one problem for each node that cannot use the object store, or lacks the others'.
// Nodes that fail together share the summary of the first, because their errors differ in ports and request IDs.
func listObjectStoreProblems(nodes []cluster.NodeStatus) []cluster.NodeProblem {
	first := slices.IndexFunc(nodes, func(node cluster.NodeStatus) bool { return node.Load.ObjectStore != nil })
	if first < 0 {
		return nil
	}
	var failing, differing []cluster.NodeProblem
	for _, node := range nodes {
		switch health, expected := node.Load.ObjectStore, nodes[first].Load.ObjectStore.URL; {
		case !node.Live || !node.Ready || node.Stale || node.Role != cluster.RoleCoordinator && node.Role != cluster.RoleArchive:
		case health == nil || health.URL != expected:
			summary := "Lacking the --object-store " + expected + " of " + nodes[first].ID
			differing = append(differing, cluster.NodeProblem{Summary: summary, Nodes: []string{node.ID}})
		case health.Error != "":
			summary := "Object store error: " + health.Error
			if len(failing) > 0 {
				summary = failing[0].Summary
			}
			failing = append(failing, cluster.NodeProblem{Summary: summary, Nodes: []string{node.ID}})
		}
	}
	return append(failing, differing...)
}

// CountObjectStoreProblems returns the number of nodes for which AssessCluster reports one.
func CountObjectStoreProblems(nodes []cluster.NodeStatus) int {
	return len(listObjectStoreProblems(nodes))
}
