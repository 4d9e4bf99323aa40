// Package client reads and writes metadata from any node. It batches requests, routes them to the voters of
// each shard, retries them through failovers and splits, and caches object records.
package client
