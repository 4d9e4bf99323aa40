// Package simulation runs whole clusters of production nodes on a virtual clock, an in-memory network
// and in-memory disks, injects faults, and checks what the clients saw. docs/testing.md describes it.
//
// A seed fixes the cluster's shape, the workload and the faults. It does not fix Go's scheduler or the
// nodes' own random choices, so a failure also saves its history and the nodes' logs.
package simulation
