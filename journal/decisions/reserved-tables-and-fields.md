# Tables and field numbers for versioning, lifecycle, encryption and erasure coding

**Problem.** A shard has eight tables, and five are used. `journal.TableCount` is part of the snapshot and of every split and deletion,
so a ninth needs a protocol version. Four features are planned, and would each take the next free table or field number.

## Tables

| table | owner | key | why |
|---|---|---|---|
| 5 | versioning | object's key, `00`, a sequence number that sorts the newest first | Noncurrent versions and delete markers. In table 0 they would slow every listing. The current version stays there. |
| 6 | versioning | object's key, `00`, write ID, part index | The layouts of a versioned bucket. The keys of table 3 have no version, so a second long object would overwrite the rows of the first. |
| 7 | [results of calls](call-results.md) | object's key, `00`, call ID | It was kept free at first, with a change feed as the likeliest user. |

Lifecycle rules, the versioning state and the default encryption are in `Bucket.configuration` ([bucket-configuration.md](bucket-configuration.md)). A sweep's cursor is a shard-local row.
A wrapped data key belongs in its `Part`, and a coded layout in its `extent.Row`. So the other three features need no table.

## Numbers

The same range belongs to a feature in every message and enum of `internal/metadata` and `internal/extent`. Other changes take the next number below 32.

| numbers | feature | also, for a tag of one byte in a frequent record |
|---|---|---|
| 32 to 39 | versioning | `Object` 15, the version ID |
| 40 to 47 | lifecycle | |
| 48 to 55 | encryption | `Part` 10, the wrapped key |
| 56 to 63 | erasure coding | |

The `.proto` files have no `reserved` statements for them: by convention those mark numbers that must never be used again.

## What a new operation or table must touch

- An operation is one row of `operations` (`state/operations.go`), with the protocol version of its `topology.Feature`. Before, it was listed in five places,
  and an omission from `MayChangeObject` gave stale reads. A new field of an old operation is not covered by the row: it needs `Command.protocol_version`, which the leader checks in the same way.
- An unknown operation used to return `STATUS_INVALID_REQUEST`, while a newer replica applied it. It now fails the store. That alone would let one bad request stop every replica, so the leader refuses
  it first. An operation that is known but not supported by the leader's map gets `STATUS_NOT_LEADER`, because the gateway's map may be newer. Releases up to 0.3 send only operations 1 to 13; operation 0 still replays as a refusal.
- A table whose rows can hold segments is one row of `referenceTables` (`state/reference_tables.go`). A test finds such row types by reflection, fills every field that can hold a segment,
  and requires liveness, the reference scan and a move to see each.

Versioning broke three assumptions that the registry does not hide; [versioning.md](versioning.md) has the result:

1. Readers open the tables in the order in which segments pass between them. Deleting the newest version passes them back from table 5 to table 0, so a reader then needs one snapshot of both.
2. `readLayout` assumes that a version never returns.
3. A page of the reference scan ends only between keys, which is unbounded for a key with many versions.
