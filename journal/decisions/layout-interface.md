# A row selects its layout

## Problem

Repair, sealing, the reader, the store and compaction each assumed that `Row.disks` are equal replicas, and nothing read `Row.format_version`.
A build that met a row with erasure-coded fragments would have taken them for short replicas, or for orphans.

## Design

`Row.GetLayout` returns a `Layout`, selected by the new field `layout_kind`. A later implementation can be built from the row, so the methods take no fragment indexes.

| Question | Method | Asked by | For a code with k data fragments |
|---|---|---|---|
| How long is this disk's file? | `GetFileLength` | length checks, deletions, rebalancing | A k-th of the extent |
| How many losses do these disks survive? | `CountCopies` | the status, the order of repairs, compaction | Their number, less k, plus 1 |
| Is the placement complete, and which disk is next? | `IsFullyPlaced`, `ChooseRepairDisk` | repair, the orphan check | By fragments in each zone |
| Which files have the bytes at their own offsets? | `ListReplicas` | the reader, sealing, the check of moves | None, or the replicas not yet dropped |
| How are the bytes read in sequence? | `OpenSources` | compaction | One source that decodes |
| May this file be deleted? | `NeedsFile` | the store | Also the fragments being written |

Redundancy is expressed in copies for every layout, so the status and the priorities of repair need no second scale.

The table's `GetExtent` and `UpdateExtent` return `ErrUnknownFormat` for an unknown version or layout, which stops every deletion and change in one place. The two scans skip
such a row, and the status counts it. `GetLayout` returns no error, because the planner calls it in pure functions. For an unknown row it returns a layout that supplies nothing and needs every file.

## What erasure coding still needs

- The writer, the rules of a seal and the hints in segments stay those of replicas, since extents are always written that way.
- A restore copies verified units at equal offsets, and the store lists only files that are named as replicas. Fragments need their own request and names.
- The reader needs a path for a row without replicas, and the check of moves one that confirms fragments. Until then both fail safely: a read gives an error, and a source counts as live.
- Release 0.3 checks neither field, so a second layout needs a feature gate.
