// Package simulation tests the product's pure logic on virtual time. It has only tests.
//
// The fault simulation runs the real fan-out sessions, scheduler, clients, upstream,
// ingest, topology and grants through seeded fault schedules. Processes, event loops,
// TCP, etcd and the archive are models. To repeat one seed with its event log:
//
//	go test ./internal/testing/simulation -run TestFaultSchedules -seed 17 -v
//
// The scale simulation runs placement, trees, node selection and membership at
// the target size, or at a multiple of it:
//
//	go test ./internal/testing/simulation -run TestPlacementAtScale -scale 10 -v
package simulation
