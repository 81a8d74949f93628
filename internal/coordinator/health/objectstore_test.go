package health

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
)

func TestNodesThatCannotUseTheObjectStoreAreProblems(t *testing.T) {
	newNode := func(id string, role cluster.Role, health *cluster.ObjectStoreHealth) cluster.NodeStatus {
		return cluster.NodeStatus{Node: cluster.Node{ID: id, Role: role, Live: true}, Ready: true, Load: cluster.Load{ObjectStore: health}}
	}
	nodes := []cluster.NodeStatus{
		newNode("a1", cluster.RoleArchive, nil), newNode("r1", cluster.RoleRelay, nil),
		newNode("a2", cluster.RoleArchive, &cluster.ObjectStoreHealth{URL: "s3://one"}),
		newNode("a3", cluster.RoleArchive, &cluster.ObjectStoreHealth{URL: "s3://one", Error: "AccessDenied 1"}),
		newNode("a4", cluster.RoleArchive, &cluster.ObjectStoreHealth{URL: "s3://two"}),
		newNode("c1", cluster.RoleCoordinator, &cluster.ObjectStoreHealth{URL: "s3://one", Error: "AccessDenied 2"}),
	}
	const expected = "[{Object store error: AccessDenied 1 [a3 c1]} {Lacking the --object-store s3://one of a2 [a1 a4]}]"
	problems, isDegraded := listProblems(nodes)
	if actual := fmt.Sprint(problems); !isDegraded || actual != expected || CountObjectStoreProblems(nodes) != 4 {
		t.Errorf("problems = %s, expected %s", actual, expected)
	}
	if problems, _ := listProblems(nodes[:2]); len(problems) > 0 {
		t.Errorf("a cluster without an object store has the problems %v", problems)
	}
}
