# The cluster map keeps each replaced master key, wrapped by its successor

**Problem.** The manual's way to retire a key lost objects in two ways ([bug](../bugs/retired-master-key-loses-objects.md)). Both had one root: the removal of a line was safe only if no record needed it, and nobody could know that.
Secrets of access keys were also [in clear text](../bugs/access-secrets-in-clear-text.md) beside encrypted objects.

The options were compared by reading the code. Only the chosen one was built.

| option | verdict |
|---|---|
| Count the uses of each key, and tell the operator to wait for 0 | It only reports. And 0 is no proof: a 5 GiB PUT that began before the rotation, or a paused gateway, commits the old key later. |
| Count, raise a floor in every shard that refuses the old key, scan, and let a node refuse to start without a key that is not yet released | Sound. It needs a new command, a floor that follows splits, merges and rebuilds, and a field in every commit. It refuses running uploads, an operator must still copy every object and delete every version, and a node that refuses comes too late if the line is already destroyed. |
| Wrap the key of every record again | A sweep that rewrites every row, with the same race at its end. |
| **Store the old key in the map, encrypted with the new one, in the change that activates it** | Chosen. About 100 bytes for each rotation, and no record changes. No order of writes and restarts can lose an object, because nothing depends on a count. |

**The price** is that destroying an old key no longer erases its ciphertext for a holder of the current one. The manual never promised that. Deleting an entry would need the floor of the second option.
An old key still reveals nothing of a later one, which is what a rotation after a leak needs.

## Which key may wrap which

The first rule was "wrap every line of the controller's file under its last". A file with the new key in its first line would then store the new key under the leaked one, for good. So:

- The key in use is wrapped once most nodes propose the same successor. A majority, and not all, so that a rotation which a stopped gateway blocks is safe too.
- A key that has itself been replaced wraps another only if every node proposes it, which also activates it.
- A key that was replaced under release 0.4 is wrapped only when the counts show a record that needs it.

## Counts and listings

They remain for a leaked key and for a lost one. The [usage counters](bucket-usage.md) already follow every written row, so they also sum versions and uploads by key ID; the upload table joined their log. A part has the key of its upload or version.
They are partial until every bucket is covered by reports of this release. `tyto scrub` and `tyto lost` wait up to 30 s for that, and then fail.
A partial count makes the status unhealthy only if a file declares a key lost: otherwise every change of the controller would.

The listing is one query over a snapshot of three tables. Three listings in sequence would miss a version that a deletion promotes between them.

## Access keys

The controller wraps a secret before it stores it, and all of them again in the change that activates a key. The nonce is a MAC of the secret, so a repeated `key create` finds an equal entry.
The ciphertext stays in the field `secret`: an empty one would be a valid secret to a build that ignores the new field. A node unwraps a key once for each map that it uses it with.

A node without the master key can now serve nothing, where it used to serve plain objects and listings. It reports that it is not ready.
