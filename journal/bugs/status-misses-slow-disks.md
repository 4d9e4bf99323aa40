# The status misses slow disks, and misdescribes the loss of a zone

**Found by** a tester (a model), in the console of nine nodes. **Status:** all three are open.

| Symptom | Cause | Idea for a fix | Test |
|---|---|---|---|
| With a delay of 20 s on the data disks of two zones, PUTs got 503 and the status was healthy for all 32 s | `watchDisk` fails a disk only when one operation is pending for 30 checks. A heartbeat has nothing between active and failed | Send `StalledFor` in the heartbeat, and report the disks that exceed a request's deadline | `TestKnownIssueStatusNamesNoSlowDisk` |
| After a zone was killed: "6 disks have not been checked since their node started", for up to 2.5 s in virtual time | From the code: a new leader of an extent-table shard has no earlier checks, so `hasRestarted` is true for every disk. The dead zone's disks count until the map marks them unreachable | Word it by its cause, or leave out the disks of nodes without a heartbeat | `TestKnownIssueLostZoneIsReportedAsUncheckedDisks`, which allows either result because it depends on the leaders' zones |
| A page that was opened while two zones were down named the other consoles without links | It learns an admin address only from that node's traffic report | Keep the admin addresses in the cluster map | `TestKnownIssuePageThatIsOpenedWithoutAMajorityHasNoLinks` |
