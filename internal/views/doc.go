// Package views ends leases without a clock. journal/decisions/views.md has the argument, and spec/views the model.
//
// Every node is a Witness: it counts the requests to close views that its process has received. A gateway uses one
// Group of witnesses. Its View is that group and their counts, and ends when any count changes. Its leases count
// only in the view in which it asked for them.
//
//   - V1: a read uses a lease only after every witness has confirmed the view, in answer to a probe that was sent
//     after the read arrived.
//   - V2: a gateway gets a leader's lease ID only from a quorum read that it sent during the view.
//   - V3: a leader gives its lease ID only to the groups that its shard has logged. It closes a group, after it has
//     stopped giving it the ID, before it removes the group from the log.
//   - V4: a new leader serves nothing until one witness of each logged group has counted its request, unless its
//     predecessor has revoked all leases.
//   - V5: a write waits until each holder of the key has acknowledged the invalidation, or one witness of the holder's
//     newest group has counted a request that was sent after the invalidation.
package views
