# Review of the structure

A model that wrote none of the code compared the tree with the style rules and the package layers.

## What was checked

| Check | Result |
|---|---|
| Package layers | The linter's import rules match the table in `docs/architecture.md`. Every package outside `test/` has a doc comment. |
| `deadcode -test ./...`, with all build tags | Nothing. From `cmd/tyto` alone, only code for tests is unreachable: the in-memory disk, network and clock, the history checker, `AddNode` and `Presign`. |
| Runs of five or more equal lines, without generated code and imports | Two pairs: the setup of two rebuild tests, and the head of two retry loops in `object`. Both stay, since a helper would be longer. |
| Functions over 70 lines | One, which started every service of a node. It is now four. |
| Every distinct word in the identifiers | See below. |
| The commands of the README, and a sample from the operations, security and testing pages | All work as typed, run with another base port and the AWS CLI from conda-forge. |
| Words of a diary in the manual and the comments | None found by a search for their usual forms. |

## What changed

| Before | After |
|---|---|
| `metadata/format.go` held encodings and row access. | Row access is in `state_rows.go`. |
| `metadata/state_reclaim.go` held fences, liveness and moves. | Fences are in `state_fence.go`. |
| `metadata/client_rows.go` held versioned rows, the extent table and the led shards. | `client_extent.go` and `led_shards.go`. |
| `node/disks.go` held labels and a file format that the map also uses. | `checksummed_file.go`. |
| `devcluster/cluster.go` held the life cycle and the admin clients. | `admin.go`. |
| storekeeper, victim, witness, founder, blackout, inflict, stranded, hoisted | journal store, target or loss zone, node, first seed, cluster crash, inject, isolated, presigned |

## What stays

- Getters without a verb, such as `Snapshot`, `Status` and `Replicas`, follow Go's convention.
- A send to a channel that must not block is a five-line function in `journal`, `extent` and `repair`. Sharing it
  would need a package below all three for one `select`.
- Each package that has counters wraps one call of the Prometheus client with its own name prefix.
