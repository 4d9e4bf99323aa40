// Package witness keeps leases safe when clocks stop (I14). A hypervisor can stop a guest's clock during a
// pause, and the guest then resumes with leases that look valid. So a read counts a lease as valid only
// if clocks in two zones agree:
//
//   - Clock measures the age of leases on a gateway. It catches up with a witness, a node in another zone,
//     whenever that node answers a probe. A Confirmation waits for a probe that is sent after a read arrived.
//   - Peer converts the start of a server's lease to the gateway's Clock, so that the gateway can check
//     the lease without trusting that the server's clock has kept running.
//
// Both rely only on clocks never running fast by more than clock.MaxDrift.
package witness
