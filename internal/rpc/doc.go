// Package rpc carries protobuf messages between nodes.
//
// Two transports share one connection, in both directions, for the classes of small messages. Each other
// Class has a connection per direction. Connections are dialed on demand, multiplex calls and coalesce
// their writes. Both ends prove knowledge of the cluster's join token with mutual TLS.
// No operation waits for the network while it queues a message: a peer that stops reading fills a
// bounded queue, further calls fail with ErrOverloaded, and the connection is closed as dead.
//
// Messages are serialized before Call, Go, Send or a reply function returns, so the caller may then
// reuse them. The bytes and string fields of a received message alias a buffer that belongs to that
// message alone. It is reused only if the receiver asks for that: see TransientRequest and
// Method.GoWithBuffer.
//
// A call that fails with ErrNotSent did not reach a handler. After any other error the handler may
// have run, or may still run.
package rpc
