// Package metadata stores buckets, object records, multipart uploads and system rows in the
// journal's shards. Server is the state machine of every shard and answers for the shards that its
// node leads. Client routes requests to the leaders and retries them through failovers and splits.
//
// Every write is applied exactly once (I2), and every read is linearizable. docs/metadata.md
// describes the formats.
package metadata
