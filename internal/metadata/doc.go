// Package metadata defines buckets, object records, multipart uploads and system rows: their stored
// formats, the commands that change them, and the calls that carry those commands. Package state applies
// commands to a shard, package server handles the calls, and package client sends them.
//
// Every write is applied exactly once (I2), and every read is linearizable. docs/metadata.md
// describes the formats.
package metadata
