# A node kept the cluster map of a history that a rollback had lost

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After two zones were restored and the third zone's stores were set aside, the third zone accepted a revoked key and refused a new one, for good. A controller in that zone committed its map.

**Cause.** A map was identified only by its version, and both histories used the same numbers. Deltas were applied to the wrong base, a higher version spread through discovery, and a controller
preferred its view to the stored row.

**Fix.** Each version gets a random nonce, and a map lists the last 16, which shows whether it descends from another.

- A delta needs the base's nonce. Otherwise the node gets the whole map.
- If a heartbeat or the controller's own view has a map that is as new as the stored one and is foreign to it, the controller commits the stored content with a higher version. It skips IDs
  and epochs, as after a rebuild. A view that descends from the row is still adopted, and after a rebuild the newest map still wins.
- A node with a valid key lease takes only a descendant of its map from a node that is not the controller, and a foreign map renews no lease.

**Cost.** 130 bytes in each map and delta, and one more read of the map's row after each change. A node that joined in the lost history is refused. Older builds drop the nonces, and versions alone are compared then.

**Test.** `TestMapOfALostHistoryIsReplaced`.
