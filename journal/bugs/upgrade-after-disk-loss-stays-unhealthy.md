# An upgrade from b35770d stayed unhealthy if a crashed node had lost its disks

**Found by** an independent tester (a model), with processes.

**Symptom.** On `b35770d`, a node crashed with open extents, and returned with empty disks or was decommissioned. Midway through the rolling upgrade,
the status reported open extents that had lost their writer or a copy, so the documented procedure could not continue.

**Cause.** The sealed rows list the lost disks as unexamined. An upgraded leader counted them as unsealed until a reference scan, which a leader of protocol version 1 refuses.

**Fix.** A pending scan that follows only from the state of the disks counts once every node has version 2. A scan that the row itself requests still counts at once,
because it stands for damaged frames or an outdated result. A length that is not final, and the loss of all replicas, are reported as before.

**Cost.** Until then, the status does not cover references beyond the length of those rows, as on `b35770d`. Compaction and a decommission still wait for the scan.

**Tests.** `TestScanForALostUnexaminedDiskIsNoProblemWhileANodeHasProtocolVersion1`, which failed before. With the tester's script, the status was healthy
after each node's upgrade, in one run for each trigger.
