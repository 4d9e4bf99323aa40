# Refusing a downgrade

## Problem

After a complete upgrade, `b35770d` passed its checks at start on the upgraded disks. It cannot decode the paged map, and it ignores
the new fields of journal commands, so its replicas would differ from the others. Its registration also lowered the cluster's
protocol version again, which turned off every protection that needs version 2. This was found by reading.

## Options

The release cannot be changed, so only checks that it already makes can stop it.

| Option | Result |
|---|---|
| Raise the label's format version when the new build starts | Rejected: no node could return to the release during an upgrade |
| Raise it when the upgrade completes | Rejected: a second writer of the labels, which `keepLabelIntact` rewrites too |
| Raise the format version of the saved map when the upgrade completes | Chosen. That file is written then anyway, and the release reads it before it opens any store |
| The controller refuses a protocol version below that of all nodes | Chosen. It covers empty disks and gateways, and makes the cluster's version monotonic |
| Refuse every connection of protocol version 1 | Rejected: the release would retry forever instead of exiting with the reason |
| Stop calling peers of protocol version 1, but answer them | Chosen |

The last rule is for a node that was upgraded, was down when the upgrade completed, and returns with the release. Its disks have no mark,
and it opens its store before a controller refuses it. Raft messages are one-way calls, so it now receives neither entries nor votes.

## What remains

Each node applies the first and last rule when it receives the map that completes the upgrade, which takes a heartbeat. A node that is
downgraded just as the last one is upgraded can receive a new command from a leader that does not have that map yet.

Tests: `TestDowngradeIsRefusedOnlyAfterACompleteUpgrade` runs the real release, and `TestDowngradeRules` removes each rule.
