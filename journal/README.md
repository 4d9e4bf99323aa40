# Journal

Each entry records what was known when it was written: the problem, the options with their numbers, and the failures.
[The manual](../README.md#documentation) describes the product of today. An entry whose design was reverted or replaced starts with
"Not in the product", and is marked so here. `go test ./test/docs -update` rewrites this index.

## Decisions

- [Abandoned writes: probe the connection instead of judging its age](decisions/abandoned-writes.md)
- [Policies are checked against cached state, and confirmed by the shards' replies](decisions/access-policies.md)
- [Batching and syncing small appends](decisions/append-batching.md)
- [Sending a written byte to each other zone once](decisions/append-relay.md)
- [Several appends in flight on one extent](decisions/append-window.md) **(not in the product)**
- [Making the moves end](decisions/balancing-at-rest.md)
- [A ballast keeps a full disk in service](decisions/ballast.md)
- [Eviction in the caches of blocks and records](decisions/block-cache.md)
- [Blocks from leaders](decisions/blocks-from-leaders.md)
- [Binding votes and acknowledgments to boots](decisions/boot-ids.md)
- [A bucket's configuration changes only while the bucket is closed](decisions/bucket-configuration.md)
- [Deleting a bucket: closed markers instead of open markers](decisions/bucket-deletion.md)
- [Storage classes, bucket tags, CORS and access settings](decisions/bucket-settings.md)
- [Only a shard's leader counts its usage, from two pinned states](decisions/bucket-usage.md)
- [Downloads on saturated disks, and clients that stall](decisions/busy-disks.md)
- [The cost of a large byte](decisions/bytes-per-byte.md)
- [The first attempt to reach the journal decides a conditional call](decisions/call-results.md)
- [Checking every answer at full speed](decisions/checking-answers.md)
- [Running CI side by side](decisions/ci-runner.md)
- [Defects of clients: which a server can prevent](decisions/client-defects.md)
- [Packets between client and server](decisions/client-packets.md)
- [Forming a cluster, and knowing whose disk is whose](decisions/cluster-formation.md)
- [The size of the cluster map](decisions/cluster-map-size.md)
- [The default coherence mode](decisions/coherence-modes.md)
- [The coherence protocol: what differs from the starting design](decisions/coherence-protocol.md)
- [Reads of encoded data, and the pace of encoding](decisions/cold-reads.md)
- [A console that says what is wrong](decisions/console-headline.md)
- [Mutants that failed CI on correct code](decisions/deterministic-mutants.md)
- [Keeping and reporting a diverged history](decisions/divergence.md)
- [Refusing a downgrade](decisions/downgrade-refusal.md)
- [Downloads that outlast their version](decisions/download-pins.md)
- [Erasure coding under the full load](decisions/encoding-under-load.md)
- [Encryption at rest: a derived key for each write, and sealed chunks inside ordinary blocks](decisions/encryption-at-rest.md)
- [Removing the cost of encryption and of sessions](decisions/encryption-cost.md)
- [Erasure coding by default](decisions/erasure-coding-by-default.md)
- [Erasure coding of cold extents](decisions/erasure-coding.md)
- [Exactly-once commits without a row per write](decisions/exactly-once-sessions.md)
- [Which zones take the four synchronous copies](decisions/extent-placement.md)
- [Two wrong answers that need a fact from outside the cluster](decisions/facts-from-outside.md)
- [Waiting for the fifth copy](decisions/fifth-copy.md)
- [File descriptors](decisions/file-descriptors.md)
- [Forced recovery excludes the absent journal stores](decisions/forced-recovery-by-exclusion.md)
- [Forwarded bodies: one append and one entry for all gateways](decisions/forwarded-bodies.md)
- [Forwarded lookups](decisions/forwarded-lookups.md) **(not in the product)**
- [Finding garbage without counting it](decisions/garbage-estimation.md)
- [A guaranteed rate for repair](decisions/guaranteed-repair-rate.md)
- [No proof ends the deletion hold of a lost journal store](decisions/hold-of-a-lost-store.md)
- [The hot manifest](decisions/hot-key.md)
- [The HTTP server](decisions/http-server.md)
- [What a commit costs, and how entries are batched](decisions/journal-batching.md)
- [Elections, leases and restart recovery](decisions/journal-elections.md)
- [The journal's messages on a network that queues](decisions/journal-messages.md)
- [Returning a journal store to the journal disk](decisions/journal-store-return.md)
- [Large objects: memory, copies and the disk queue](decisions/large-objects.md)
- [A disk with sectors above 4 KiB is refused](decisions/large-sectors.md)
- [Keys with very many segments](decisions/largest-objects.md)
- [Replicas that return after a seal](decisions/late-replicas.md)
- [A row selects its layout](decisions/layout-interface.md)
- [Leaving a silent leader](decisions/leader-discovery.md)
- [Expiry is a stateless sweep of conditional deletes](decisions/lifecycle-expiry.md)
- [Four admitted limits that stay](decisions/limits-that-stay.md)
- [Levelling the leaders by load](decisions/load-levelling.md)
- [Relays for a popular key](decisions/lookup-relays.md)
- [Why a lookup waits longer than a call](decisions/lookup-waits.md)
- [Our own MD5 lanes stay: the one library is slower and shares one thread](decisions/md5-library.md)
- [Following a load that moves to new prefixes](decisions/moving-load.md)
- [Naming the objects behind a loss](decisions/naming-lost-objects.md)
- [Spreading a new bucket](decisions/new-bucket.md)
- [Running beside one release, and opening the disks of all](decisions/old-releases.md)
- [One account of space](decisions/one-account-of-space.md)
- [The admin API, the console and the config file](decisions/operator-interfaces.md)
- [Deleting a replica needs a proof](decisions/orphan-proofs.md)
- [Shedding overload](decisions/overload.md)
- [Partial partitions](decisions/partial-partitions.md)
- [Pauses of splits and moves](decisions/pauses-of-shard-changes.md)
- [The identity of a peer](decisions/peer-identity.md)
- [Refusing statements that cannot match](decisions/policy-validation.md)
- [Checking the promises from outside](decisions/promise-test.md)
- [Quiescent shards, election storms and failover](decisions/quiescence.md)
- [Read paths for 120 nodes](decisions/read-designs.md)
- [Read rounds, read indexes and the record cache](decisions/read-rounds.md)
- [Moving existing extents to emptier disks](decisions/rebalancing.md)
- [Fencing a shard before its rebuild](decisions/rebuild-fence.md)
- [One plan for a forced recovery, with ranges from the replicas](decisions/recovery-plan.md)
- [Admitted limits of redundancy and of reports](decisions/redundancy-limits.md)
- [A deletion proof that does not parse the file](decisions/reference-scan.md)
- [Repair and decommission make progress without a full placement](decisions/repair-progress.md)
- [The rate of repair](decisions/repair-rate.md)
- [Deadlines without a timer per request](decisions/request-deadlines.md)
- [Tables and field numbers for versioning, lifecycle, encryption and erasure coding](decisions/reserved-tables-and-fields.md)
- [Restarts behind a load balancer](decisions/restarts-behind-a-load-balancer.md)
- [Unreferenced bytes stay while they may be all that is left of an object](decisions/retention-after-a-loss.md)
- [A retried conditional write gets the result of its first attempt](decisions/retried-conditional-writes.md)
- [A revocation floor in every shard](decisions/revocation-floor.md)
- [A later membership yields to the earlier ones](decisions/rival-memberships.md)
- [A term gap after every recovery that cannot exclude a rollback](decisions/rollback-term-gaps.md)
- [Error fields, listed times and probes](decisions/s3-answers.md)
- [One scheduler for each disk and link](decisions/scheduler.md)
- [Scrub keeps its progress](decisions/scrub-progress.md)
- [One connection for a pair of nodes](decisions/shared-connection.md)
- [Disks of one node that share a device count as one](decisions/shared-devices.md)
- [The whole-cluster simulation](decisions/simulation.md)
- [One slow disk or node](decisions/slow-nodes.md)
- [Reading only what a small range needs](decisions/small-ranges.md)
- [Small writes: hedge early, and share messages](decisions/small-writes.md)
- [Packets on sparse connections](decisions/sparse-connections.md) **(not in the product)**
- [Splits, merges and the rebuild of a lost shard](decisions/splits-and-merges.md)
- [Leaders and stolen CPU](decisions/stolen-cpu.md)
- [Leases when a clock stops](decisions/stopped-clocks.md)
- [Reclamation when a clock has stopped](decisions/stopped-writer.md)
- [When a node may give up its journal store](decisions/store-replacement.md)
- [The transport](decisions/transport.md)
- [Rollbacks that cannot be detected](decisions/undetectable-rollbacks.md)
- [Refusing the S3 requests that are not built](decisions/unknown-s3-requests.md)
- [An unreadable sector is damage to one file](decisions/unreadable-sectors.md)
- [A self-copy and a restore depend on fingerprints of versions](decisions/version-fingerprints.md)
- [Deciding a version's time in journal order](decisions/version-times.md)
- [Versions: the newest stays where it was, and older ones share rows that never move](decisions/versioning.md)
- [Leases that end by a change of view](decisions/views.md) **(not in the product)**
- [Wake-ups, and the cost of a request below saturation](decisions/wake-ups.md)
- [Widening the random fault checks](decisions/wider-fault-checks.md)
- [The cluster map keeps each replaced master key, wrapped by its successor](decisions/wrapped-master-keys.md)
- [Pacing the writes of shared connections](decisions/write-pacing.md)
- [Keeping small writes off machines with stolen CPU](decisions/writes-and-stolen-cpu.md)
- [Recovery after a whole zone is rolled back](decisions/zone-rollback.md)

## Measurements

- [Allocations of the main job](measurements/allocations-of-the-main-job.md)
- [Balancing on 60 processes](measurements/balancing-on-60-processes.md)
- [What the fixes since b42705b cost together](measurements/cost-of-all-fixes.md)
- [What the fixes since release 0.4 cost the main job](measurements/cost-of-the-fixes-since-0.4.md)
- [What a bucket pays for features that it does not use](measurements/cost-of-unused-features.md)
- [The cost of a request outside the read protocol](measurements/cost-per-request.md)
- [The default path against 0.3](measurements/default-path-against-0.3.md)
- [The default path with versioning, lifecycle, policies and encryption](measurements/default-path-with-features.md)
- [The disk as the limit](measurements/disk-limit.md)
- [The targets for failures and scale](measurements/failure-and-scale-targets.md)
- [The main job on 120 machines, after the bug fixes](measurements/main-job-on-120-machines.md)
- [Measuring builds against each other](measurements/measurement.md)
- [The cost of applying and listing](measurements/metadata-costs.md)
- [The default path on 36 machines](measurements/on-36-machines.md)
- [One machine: `15e5a0d4` against release 0.4](measurements/one-machine-against-0.4.md)
- [One machine: `a4bd7454` against 0.3, the baseline and SeaweedFS](measurements/one-machine-final.md)
- [One machine with leases](measurements/one-machine-with-leases.md)
- [503s on 120 nodes without a fault](measurements/planned-changes-at-scale.md)
- [Power loss on separate machines](measurements/power-loss-on-machines.md)
- [The speed of the read path](measurements/read-path-speed.md)
- [The read targets: profiles, limits and attempts](measurements/read-targets.md)
- [The runs behind the figures of release `b35770d`](measurements/release-measurements.md)
- [Releases 0.1, 0.2 and 0.3 side by side](measurements/releases-compared.md)
- [Scale-out to 120 machines](measurements/scale-out.md)
- [Where the time goes on 120 machines](measurements/where-the-time-goes.md)
- [Where a small PUT spends its time](measurements/write-path-speed.md)
- [The targets for writes, large objects and repair](measurements/write-targets.md)
- [The main job through a zone's loss, before and after protocol version 4](measurements/zone-loss-on-36-nodes.md)

## Reviews

- [Independent test of policies, tokens, the audit log and encryption](reviews/access-and-encryption.md)
- [Independent test of the caches, the memory shares and the bucket settings](reviews/caches-shares-and-bucket-settings.md)
- [Changed tests, and the reproductions of fixed bugs](reviews/changed-tests-and-old-reproductions.md)
- [Clients, connectors and S3 semantics at 8b3806e7](reviews/clients-of-release-0.4.md)
- [Twenty contradictions in the documents](reviews/contradictions.md)
- [Independent test of the core of release 0.4](reviews/core-of-release-0.4.md)
- [Independent test of erasure coding](reviews/erasure-coding.md)
- [Independent test of the fixes to policies, web identity keys, the audit log and response headers](reviews/fixes-of-access.md)
- [Independent test of the ballast](reviews/fixes-of-full-disks.md)
- [Test of the fixes to master keys, migration, failover and balancing](reviews/fixes-of-keys-and-failover.md)
- [Repair, decommission, space, the fifth copy and the advice on disks](reviews/fixes-of-repair-and-the-fifth-copy.md)
- [Independent test of the fixes to restores](reviews/fixes-of-restores.md)
- [Test of the fixes for conditional calls, self-copies, sessions and idle uploads](reviews/fixes-of-retries-and-sessions.md)
- [Independent test of the account of space](reviews/fixes-of-space.md)
- [Review of forced recovery by exclusion](reviews/forced-recovery-design.md)
- [Forced recovery on real processes](reviews/forced-recovery-on-real-processes.md)
- [Three extent faults that had been fixed on an inferred cause](reviews/inferred-extent-faults.md)
- [Four faults that the first reviews left open](reviews/known-faults.md)
- [A long record with every feature in use](reviews/long-record-of-all-features.md)
- [Independent test of the operator's tools and the stored bytes of release 0.4](reviews/operator-tools-of-release-0.4.md)
- [The fixes for ordinary use, tested on real processes](reviews/plain-use-fixes-on-real-processes.md)
- [Faults that only repetition found](reviews/rare-faults.md)
- [Review of the read leases](reviews/read-leases-review.md)
- [Review of read rounds and views](reviews/read-rounds-and-views.md)
- [Four observations about deleted extents](reviews/reclamation-faults.md)
- [Independent test of relays, forwarded bodies and default erasure coding](reviews/relays-and-forwarded-bodies.md)
- [Restoring the strictness of the tests](reviews/restored-test-strictness.md)
- [Review of the consensus and coherence code](reviews/review-consensus.md)
- [Review of the data path](reviews/review-data-path.md)
- [Review against the specifications](reviews/review-specifications.md)
- [Review of the structure](reviews/review-structure.md)
- [Review of the speed changes for 120 machines](reviews/speed-changes-for-120-machines.md)
- [The tests that changed since `c1215da`](reviews/tests-changed-since-c1215da.md)
- [Failures that earlier runs left unexplained, and a long record](reviews/unexplained-failures.md)
- [Independent test of versioning, lifecycle rules, usage and quotas](reviews/versioning-and-lifecycle.md)
- [Independent test of the write and byte paths](reviews/write-and-byte-paths.md)

## Bugs

- [An extent that its writer could not close was not repaired](bugs/abandoned-open-extent-not-repaired.md)
- [A resumed node committed a write whose client had long given up](bugs/abandoned-write-after-pause.md)
- [Over TLS, a resumed node committed the writes of a client that had closed its connections](bugs/abandoned-write-over-tls.md)
- [Over TLS, an abandoned DELETE with an empty chunked body was committed](bugs/abandoned-write-with-an-unused-body.md)
- [After a zone's rollback across a merge, the merged shard never elected a leader](bugs/absorbed-replicas-block-the-merged-shard.md)
- [A merged shard revived, and its new writes were deleted](bugs/absorbed-shard-revives.md)
- [A disk showed every secret access key, also with a master key](bugs/access-secrets-in-clear-text.md)
- [An operator's command could act on another cluster with the same token](bugs/admin-command-on-other-cluster.md)
- [The status advised replacing the disks that had the only copies](bugs/advice-to-erase-the-only-copies.md)
- [No alert covered a disk without inodes, or a node that had not joined](bugs/alerts-miss-inodes-and-unjoined-nodes.md)
- [A disk under a second path made its node delete live replicas](bugs/aliased-disk-deletes-replicas.md)
- [A node's first request after a change got an answer from the old settings](bugs/answers-from-replaced-permissions.md)
- [Anonymous requests filled the audit log, and a sweep displaced its lines](bugs/audit-log-floods.md)
- [The manual's backup and migration omitted keys and changes, and every check exited with 0](bugs/backup-commands-omit-keys-and-changes.md)
- [A sector that stayed unreadable blocked the seal of an extent](bugs/bad-sector-blocks-seal.md)
- [Under a constant load, leaders, voters and the controller moved without end](bugs/balancing-never-ends.md)
- [The controller returned shards to a node that had handed them over as slow](bugs/balancing-refills-slow-node.md)
- [On a full XFS disk the ballast drained, and every request got 503](bugs/ballast-drains-on-xfs.md)
- [DeleteObjects did not report that a removed version `null` was a marker](bugs/batch-omitted-a-removed-null-marker.md)
- [A blocked log hung the cluster](bugs/blocked-log-hangs-cluster.md)
- [Changes to one bucket make the other buckets of its shard answer 503](bugs/bucket-floor-locks-out-other-buckets.md)
- [A node kept a bucket of a superseded rebuild (partly open)](bugs/bucket-of-superseded-rebuild-stays-cached.md)
- [A cancelled scrub repaired a replica without counting it](bugs/cancelled-scrub-does-not-count-a-repair.md)
- [`tyto bench` missed a deleted object that returned, where DELETEs overlapped](bugs/checker-overlapping-deletes.md)
- [An aws-chunked body without a streaming payload mode was stored with its framing](bugs/chunk-framing-stored.md)
- [Two tests failed on a slower CI machine](bugs/ci-on-a-slower-machine.md)
- [Three finds whose cause is in a client](bugs/client-limits.md)
- [pyarrow and Polars return a truncated or mixed object during an overwrite](bugs/clients-read-partial-overwritten-manifest.md)
- [One write through a clock far ahead dated the key in the future](bugs/clock-ahead-dates-key.md)
- [After a write through a clock an hour ahead and a DELETE, a newer version got 304](bugs/clock-ahead-wrong-304.md)
- [A closed log killed the node](bugs/closed-log-kills-node.md)
- [A closed store with a term gap of its own hid its divergence](bugs/closed-store-with-own-term-gap.md)
- [`--cluster-id` was ignored if it was blank, or if the node ran an older release](bugs/cluster-id-ignored.md)
- [A read of the committed map missed a page](bugs/committed-map-read-misses-page.md)
- [A seed that missed a change of addresses refused the moved members](bugs/common-seed-refuses-moved-members.md)
- [A decommission takes the remaining disks of its zone to their reserves](bugs/concurrent-moves-pass-the-move-reserve.md)
- [A conditional write was applied twice](bugs/conditional-call-applied-twice.md)
- [Concurrent conditional DeleteObjects left their outcomes in every voter's memory](bugs/conditional-delete-memory-leak.md)
- [The console and the alerts understated faults](bugs/console-and-alerts.md)
- [The console mislabelled two figures, and left sections empty](bugs/console-labels-and-empty-sections.md)
- [The password of the read-only console could change the cluster](bugs/console-password-changes-cluster.md)
- [A control character in a tag made all tags of the object unreadable](bugs/control-character-in-tag.md)
- [A process on a copy of a running node's disks was admitted](bugs/copied-node-admitted.md)
- [Two kinds of copy got 503 during a rolling upgrade (one is open)](bugs/copy-503-during-upgrade.md)
- [CopyObject's LastModified was earlier than the key's previous time](bugs/copy-result-time-goes-back.md)
- [A copy with its own seed and seeds of the original replaces its stopped original (a limit)](bugs/copy-with-mixed-seeds-replaces-original.md)
- [In a full cluster, a corrupt fragment was never repaired](bugs/corrupt-fragment-on-a-full-disk.md)
- [Checksums of SSE-C plaintext were returned without the key](bugs/customer-key-checksums.md)
- [A seal took referenced, damaged batches for a torn write](bugs/damaged-first-batch-seals-empty.md)
- [A date with a zone name such as `CET` was read as UTC](bugs/date-zone-read-as-utc.md)
- [A dead extent with a lost header repeated the scan of all records](bugs/dead-extent-repeats-reference-scan.md)
- [After a reboot, five dead former voters stop shards whose nine voters run](bugs/dead-former-voters-stop-reboot.md)
- [Without a majority, a copy took over 7 s to get its 503](bugs/deadline-exceeded-without-majority.md)
- [A running decommission undid its cancellation](bugs/decommission-cancel-ignored.md)
- [A decommission removed the nodes with the only copies of objects](bugs/decommission-drops-last-copy.md)
- [A node that decommissioned itself reported an outage](bugs/decommission-false-failure.md)
- [A decommission removed a node that was becoming a voter](bugs/decommission-leaves-voter.md)
- [A decommission waited without end, and gave no reason](bugs/decommission-never-ends.md)
- [A disk without free inodes blocked the decommission of any node](bugs/decommission-waits-for-inode.md)
- [A decommission waited for an extent that a live writer had abandoned](bugs/decommission-waits-for-live-writer.md)
- [A decommission waited for ever where it should have been refused](bugs/decommission-waits-for-unverified-copy.md)
- [A decommission waited without a reason](bugs/decommission-waits-without-a-reason.md)
- [A new node at a reused address got another node's name](bugs/default-name-takes-over-node.md)
- [A delayed read grant was accepted after a resigned leader's snapshot](bugs/delayed-read-grant-after-snapshot.md)
- [A delayed attempt of a write applied again in a rebuilt shard](bugs/delayed-write-after-rebuild.md)
- [A delayed attempt of a write applies again after a rollback](bugs/delayed-write-after-rollback.md)
- [One reader kept DeleteBucket of an empty bucket with many shards from finishing](bugs/delete-bucket-livelock.md)
- [DeleteObjects answered 404 NoSuchBucket after it had deleted a key](bugs/delete-objects-404-after-deleting.md)
- [s3fs's `rm` succeeded and deleted nothing](bugs/delete-objects-hides-outage.md)
- [An extent with a lost block was never freed](bugs/deleted-damaged-object-stays-unhealthy.md)
- [Readers of a deleted hot key in a versioned bucket overload the shard's leader](bugs/deleted-hot-key-overloads-leader.md)
- [A returning node deleted bytes before it had found its divergence](bugs/deletion-before-divergence-is-found.md)
- [A deletion hold stopped rebalancing in the simulation](bugs/deletion-hold-stops-simulated-growth.md)
- [A deletion that overlapped a rebuild escaped the record check](bugs/deletion-overlaps-a-rebuild.md)
- [Deletions filled an encoded cluster, and writes did not resume](bugs/deletions-expand-encoded-data.md)
- [Journals that fill their own disks stop, and deletions use up the ballast](bugs/deletions-stop-journals-that-filled-their-disks.md)
- [A stored `Deny` denied nothing](bugs/deny-that-never-matches.md)
- [A node refused the documented minimum of descriptors](bugs/descriptor-limit-off-by-one.md)
- [`tyto dev` could not reopen its directory after a decommission](bugs/dev-cannot-reopen.md)
- [A disk without free inodes kept the cluster unhealthy](bugs/disk-without-inodes-stays-unhealthy.md)
- [A diverged learner kept a rebuilt shard read-only](bugs/diverged-learner-keeps-shard-read-only.md)
- [A diverged node deleted the bytes of its own history](bugs/diverged-node-deletes-its-bytes.md)
- [A node kept the cluster map of a history that a rollback had lost](bugs/diverged-node-keeps-lost-map.md)
- [A diverged replica was removed after a crash](bugs/diverged-replica-is-removed.md)
- [A rebuild after a restart deleted keys of a diverged replica](bugs/divergence-forgotten-at-restart.md)
- [Keeping the returning history deleted it, if the serving history had split the shard](bugs/divergence-procedure-deletes-split-range.md)
- [The procedure for the returning history kept the serving one](bugs/divergence-procedure-keeps-wrong-history.md)
- [Upper case in `--domain` sent virtual-hosted requests to another bucket](bugs/domain-case-wrong-bucket.md)
- [A node that was downgraded as the last one upgraded could receive new commands](bugs/downgrade-during-last-upgrade.md)
- [A download kept a stopping node running](bugs/download-delays-shutdown.md)
- [A serving node skipped its drain, and a restarted one could stay unready](bugs/drain-skipped-without-leader.md)
- [DuckDB reads files twice after an interrupted listing](bugs/duckdb-cut-listing-double-counts.md)
- [A write with an empty condition was unconditional](bugs/empty-if-match-unconditional.md)
- [Seeds that had all lost their disks never rejoined](bugs/empty-seeds-never-rejoin.md)
- [The epoch never advanced while every controller was under ten minutes old](bugs/epoch-stalls-during-restarts.md)
- [Compaction and encoding could both claim one extent](bugs/extent-claimed-twice.md)
- [On disks of a few GB, a full cluster could not compact](bugs/extents-exceed-the-reserves-of-small-disks.md)
- [`mc mv` deleted the sources of copies that had failed](bugs/failed-copy-deletes-move-source.md)
- [Extents with lost data kept a full cluster from freeing space](bugs/failing-evacuations-starve-others.md)
- [A burst of requests during a failover got `SlowDown`](bugs/failover-refuses-a-burst.md)
- [`tyto fault restart` returned before the nodes had opened their disks](bugs/fault-restart-returns-early.md)
- [One read-only, unreadable or stalled disk stopped a node from starting](bugs/faulty-disk-stops-start.md)
- [Fifth copies and repair filled the reserve of full disks, which stopped their journals](bugs/fifth-copies-fill-reserve.md)
- [Two restarts with a zone down stop the shards during an upgrade from `b35770d`](bugs/first-release-upgrade-with-zone-down.md)
- [After deletions of other keys, a key's only version failed a condition on its own date](bugs/first-version-fails-own-date.md)
- [After deletions in a full cluster, compaction exhausted the reserve and freed nothing](bugs/full-cluster-compaction-deadlock.md)
- [A corrupt replica on a full disk was not repaired](bugs/full-disk-replica-not-repaired.md)
- [On disks without a free byte, GET, LIST and DELETE got 503](bugs/full-disks-refuse-reads-and-deletions.md)
- [A PUT that full queues refused got ServiceUnavailable](bugs/full-queues-give-service-unavailable.md)
- [A node that had not joined accepted connections and never answered](bugs/gateway-accepts-and-never-answers.md)
- [A node without a map joined another cluster through one reused address](bugs/gateway-joins-other-cluster.md)
- [A gateway that restarted promptly at a new address exited with 78](bugs/gateway-restart-exits-78.md)
- [A GET got 503 while versions with long layouts replaced each other](bugs/get-503-during-overwrites.md)
- [`tyto key create` accepted grants that can never match](bugs/grant-never-matches.md)
- [The status was healthy after a restore, while objects were unreadable](bugs/healthy-after-restore.md)
- [Status was healthy while restored nodes lacked their copies of an open extent](bugs/healthy-with-rolled-back-open-extent.md)
- [Two histories with equal terms passed as one](bugs/histories-with-equal-terms.md)
- [A linearizability check that timed out](bugs/history-check-timeout.md)
- [Idle shards merged all at once](bugs/idle-shards-merge-at-once.md)
- [An idle upload was deleted after 7 days, although its rule and `x-amz-abort-date` promised 30](bugs/idle-upload-aborted-despite-rule.md)
- [Two independent rebuilds both acknowledged writes](bugs/independent-rebuilds-both-serve.md)
- [`tyto inspect` exited with 0 for an object without an intact replica](bugs/inspect-exits-0-without-intact-replica.md)
- [An `If-Match` that is no ETag matched a delete marker](bugs/invalid-etag-matched-a-delete-marker.md)
- [An isolated node stayed ready](bugs/isolated-node-stays-ready.md)
- [An isolated node suggested `tyto recover`](bugs/isolated-node-suggests-recover.md)
- [Concurrent listings of long keys took memory past its bound](bugs/large-listings-memory.md)
- [A test of repair freed the disks during a copy](bugs/last-batch-test-races-with-repair.md)
- [A leader whose disk turned slow during a split or a merge stayed](bugs/leader-slows-after-range-change-sync.md)
- [A lifecycle rule with neither a filter nor a prefix emptied the bucket](bugs/lifecycle-rule-without-filter.md)
- [Every listing of a deleted prefix scanned its tombstones again](bugs/listing-deleted-keys.md)
- [A listing page that crossed hundreds of shards got 503 on every retry](bugs/listing-many-shards.md)
- [/livez did not answer while a disk was stalled at the start](bugs/livez-silent-during-stalled-disk.md)
- [Many rows with long keys stalled a shard](bugs/long-keys-stall-a-shard.md)
- [After a node lost a disk in a crash, deleted bytes stayed for seven days](bugs/lost-disk-keeps-deleted-bytes.md)
- [An extent on five failed disks was neither reported as lost nor reclaimed](bugs/lost-extent-never-cleared.md)
- [`tyto lost` omitted a copy onto itself that only diverged nodes held](bugs/lost-omitted-diverged-attributes.md)
- [Status was healthy and `tyto scrub` exited with 0 after the loss of a crashed writer's extent](bugs/lost-open-extent-not-reported.md)
- [After a restore, one lost object kept the moved objects of its extent unreadable](bugs/lost-tail-blocks-recovery-of-moved-objects.md)
- [After the loss of a zone and a disk, extents stayed open and decommissions never ended](bugs/lost-zone-cannot-be-decommissioned.md)
- [A shard above a low split load did not split](bugs/low-split-load-ignored.md)
- [Malformed XML was applied in part](bugs/malformed-tagging-deletes-tags.md)
- [One unreadable sector at the end of the manifest failed the whole disk](bugs/manifest-sector-fails-disk.md)
- [The cluster map kept the old free space of a disk that had none](bugs/map-ignores-zero-free-bytes.md)
- [After a second rebuild, the status listed the voters of the first](bugs/map-of-earlier-rebuild-keeps-its-voters.md)
- [Five faults of the marker](bugs/marker-faults.md)
- [Markers from before a downgrade vouched for a rolled-back zone](bugs/marker-outlives-downgrade.md)
- [`mc mirror -a` dropped the tags of objects that it copied out of Tyto](bugs/mc-mirror-drops-tags.md)
- [An extent with a misleading sample could wait for its measurement for ever](bugs/measurements-starve.md)
- [A merge made a replaced journal store count as diverged](bugs/merge-marks-replaced-store-diverged.md)
- [After a merge, a key's only version could fail a condition on its own date](bugs/merge-raises-tombstone-floor.md)
- [Encodings of merged small objects used up the reserves of a full zone](bugs/merged-encodings-exhaust-a-full-zone.md)
- [One SSE-C object failed a listing with metadata, and ended `mc mirror` with exit code 0](bugs/metadata-listing-fails-on-sse-c-object.md)
- [A voter that missed 18 generations of splits could not complete a majority](bugs/missed-ancestor-splits.md)
- [New shards stopped when a second zone failed just after the first returned](bugs/missed-split-then-second-zone.md)
- [A node without its diverged store deleted the bytes of that history](bugs/missing-store-hides-divergence.md)
- [After a restore, objects stayed unreadable although their bytes existed](bugs/mostly-live-source-of-lost-move.md)
- [A moved journal store lost its marker](bugs/moved-store-loses-marker.md)
- [A disk could lie in a directory that its node deletes](bugs/nested-disk.md)
- [Writes got 503 in a split or a failover, because their new session counted as evicted](bugs/new-sessions-expire.md)
- [A cluster without free inodes answered PUT with 503](bugs/no-inodes-gives-503.md)
- [Objects that only the excluded side had moved gave 500 after the rejoin](bugs/object-moved-by-excluded-side.md)
- [A former leader deleted an extent that a download had pinned](bugs/old-leader-deletes-pinned-extent.md)
- [An upgraded gateway could not join through one seed of b42705b](bugs/old-seed-closes-probe.md)
- [On an overloaded node, one access key held every slot](bugs/one-key-holds-every-slot.md)
- [Stalled requests of one access key made a node refuse every other key](bugs/one-key-starves-others.md)
- [One returning node of a later rebuild stopped every shard, and nothing named it](bugs/one-returning-node-stops-cluster.md)
- [The clocks of one zone that were behind made correct nodes date objects in the past](bugs/one-slow-zone-dates-objects.md)
- [Status stayed healthy after a replica of an open extent was deleted](bugs/open-replica-lost-under-running-node.md)
- [Operations needed fewer actions than in S3](bugs/operations-lacked-actions.md)
- [512 ordinary generations resemble a rebuild](bugs/ordinary-generations-resemble-rebuild.md)
- [A majority of an outdated map kept a revoked key](bugs/outdated-majority-keeps-revoked-key.md)
- [A reference scan that preceded a rebuild justified a deletion](bugs/outdated-scan-deletes-referenced-extent.md)
- [On 120 machines, an overload queued requests until their deadline](bugs/overload-queues-until-the-deadline.md)
- [Overload gave `ServiceUnavailable` on a node with too little CPU](bugs/overload-with-too-little-cpu.md)
- [A measurement of truncated replicas hid a lost move](bugs/partial-measurement-hides-lost-move.md)
- [Listings stayed stale after a rebuild of a shard that the absent nodes had merged](bugs/partial-rebuild-lists-stale-keys.md)
- [A link delay that had ended made the next failover take 4.7 s](bugs/past-link-delay-slows-failover.md)
- [A pause extended an election deadline that had already been renewed](bugs/pause-extends-a-renewed-deadline.md)
- [A paused gateway answered uploads with RequestTimeout](bugs/paused-gateway-times-out-uploads.md)
- [A completion and a large self-copy committed plaintext under a default encryption](bugs/plaintext-upload-completes-under-default.md)
- [A header that a presigned URL repeats in its query counted twice, or was refused](bugs/presigned-header-doubled.md)
- [A payload hash in a presigned URL was ignored in most spellings](bugs/presigned-payload-hash-ignored.md)
- [A queued mark outlived the discard of its marker](bugs/queued-restored-mark.md)
- [A slow node kept its quiescent shards, and the p99 stayed at 105 ms](bugs/quiescent-slow-leader-stays.md)
- [A raised generation made a voter delete the writes that a rollback had lost](bugs/raised-generation-deletes-newer-replica.md)
- [Reads never used the copies that had replaced failed disks](bugs/read-ignores-rebuilt-copies.md)
- [After a reboot with eight voters, shards that a zone has missed serve late](bugs/reboot-waits-for-missed-splits.md)
- [A further rebuild adopted the access keys of a superseded one](bugs/rebuild-adopts-superseded-map.md)
- [A rebuild ignored the epochs of absent nodes](bugs/rebuild-ignores-epochs-of-absent-nodes.md)
- [A rebuild of the majority took a revoked key from an earlier rebuild's map](bugs/rebuild-of-majority-reverts-revocation.md)
- [One zone of a rebuilt shard acknowledged writes alone](bugs/rebuilt-shard-commits-in-one-zone.md)
- [The first write to each rebuilt shard needs the root shard](bugs/rebuilt-shards-need-root-for-writes.md)
- [The rollback of one zone silently lost a write of a rebuilt shard](bugs/rebuilt-zone-rollback.md)
- [Nothing reported a record whose extent was reclaimed](bugs/reclaimed-extent-is-not-reported.md)
- [The long record could not decide ten histories](bugs/record-concurrent-reads.md)
- [The long record reported extents that wait for a lost disk](bugs/record-deleted-fences.md)
- [A restore left lost objects that no request could delete](bugs/records-without-a-bucket.md)
- [A rebuild made a diverged store a voter](bugs/recover-chooses-diverged-voter.md)
- [`tyto recover` chooses voters that have merged the shard](bugs/recover-chooses-tombstoned-voters.md)
- [`tyto recover --confirm` claimed that nothing is lost, and lost a write](bugs/recover-confirm-loses-write.md)
- [`--assume-intact-disks` accepted disks that were known to be rolled back](bugs/recover-ignores-detected-rollback.md)
- [The new `tyto recover` failed against a node of the previous release](bugs/recover-refused-by-older-node.md)
- [`tyto recover` deleted the keys that only a leaderless absorbing shard had](bugs/recover-truncates-leaderless-absorber.md)
- [After a bucket was created again, the date of a deleted version gave 304](bugs/recreated-bucket-304.md)
- [After a restore, a moved object stayed unreadable although its source was intact](bugs/reference-scan-hides-lost-relocation.md)
- [A reference scan started over after each restart](bugs/reference-scan-restart.md)
- [A refused recovery named no store to set aside](bugs/refusal-names-no-diverged-store.md)
- [A refusal showed that a bucket exists](bugs/refusal-reveals-bucket-existence.md)
- [A decommissioned gateway committed uploads](bugs/removed-gateway-commits.md)
- [A repair of 2 s was estimated at 52,786,892 s](bugs/repair-estimate.md)
- [Repair retried a destination that refused writes, and chose no other](bugs/repair-retries-failing-destination.md)
- [The repair of an extent stopped for good once its row had many entries](bugs/repair-stops-at-a-limit-of-entries.md)
- [A repeated completion was not verified](bugs/repeated-completion-unverified.md)
- [Repeated deletions of one key stopped every write to its shard](bugs/repeated-delete-stalls-shard.md)
- [The procedure that keeps the returning history failed after a store was replaced](bugs/replaced-store-defeats-returning-history.md)
- [An access key lost its reserve during another key's overload](bugs/reserve-refuses-other-keys.md)
- [Responses lacked version IDs, or had headers that clients cannot parse](bugs/responses-lacked-version-ids.md)
- [A restart during a split stopped the new shard while a zone was down](bugs/restart-during-split-stops-new-shard.md)
- [The polls of 1,500 recovering shards kept them from recovering](bugs/restart-poll-storm.md)
- [A node used access keys of any age](bugs/restarted-node-accepts-revoked-key.md)
- [After a restore across a merge and voter moves, some keys have no leader in either history](bugs/restore-across-merge-leaves-no-leader.md)
- [`tyto restore` missed differences, and failed under a policy that requires encryption](bugs/restore-compared-too-little.md)
- [After a restore across voter moves, two groups led one shard](bugs/restore-forks-shard.md)
- [`tyto restore` removed versions, or replaced concurrent writes, and exited with 0](bugs/restore-ignored-concurrent-changes.md)
- [The restore procedure omitted the step after a lost split](bugs/restore-procedure-omits-lost-split.md)
- [A rollback of more than 64 epochs could stop all writes](bugs/restore-reuses-epochs.md)
- [A restore over the original exited with 0 and restored no lost object](bugs/restore-skipped-lost-objects.md)
- [After a restore, one newer journal made the cluster delete intact objects](bugs/restore-with-a-newer-node-deletes-objects.md)
- [A restored copy of a cluster merged with its original](bugs/restored-copy-joins-original.md)
- [After a restore, a newer saved map kept voters that the shards had lost](bugs/restored-map-keeps-lost-voters.md)
- [A restore of disks of b42705b was briefly healthy, and an old gateway prevented the record check](bugs/restored-old-release-is-briefly-healthy.md)
- [The status said "unrecoverable" for an extent whose nodes were only down](bugs/restored-row-unrecoverable-while-nodes-are-down.md)
- [After a restore, the status reported a loss for the whole snapshot window](bugs/retained-extent-reports-false-loss.md)
- [A rule that retains versions stalls a shard after the newest ones were deleted](bugs/retained-version-count-stalls-shard.md)
- [Retiring a master key as the manual said lost objects, and nothing reported it](bugs/retired-master-key-loses-objects.md)
- [The retry of a map change undid a later change](bugs/retried-map-change-undoes-a-later-one.md)
- [Retries got 503 on a healthy cluster, or an incomplete result](bugs/retry-got-503-or-an-incomplete-result.md)
- [A retry had another request ID than its first attempt, or none](bugs/retry-had-another-request-id.md)
- [Tyto refused metadata that it had returned itself](bugs/returned-metadata-could-not-be-stored.md)
- [A node that was cut off from the controller kept serving a revoked key](bugs/revoked-key-works-on-cut-off-node.md)
- [The holders of a recent write discarded it after a rollback](bugs/rollback-drops-recent-write-silently.md)
- [Two rolled-back nodes and a paused zone lost a write](bugs/rollback-of-two-nodes-with-zone-paused.md)
- [A timeout is no proof that no write is missing](bugs/rollback-timeout-serves-old-value.md)
- [A split that a rollback had lost stayed in the map](bugs/rolled-back-split-stays-in-map.md)
- [A split that a rollback had lost stayed in the routes](bugs/rolled-back-split-stays-in-routes.md)
- [A gateway that ran through a restore wrote into a bucket that no longer existed](bugs/running-gateway-after-restore.md)
- [An s3fs `glob` still omitted files, and `mc ilm` got 501](bugs/s3fs-glob-and-mc-ilm.md)
- [A glob of s3fs omits directories whose listing fails](bugs/s3fs-glob-omits-failed-listing.md)
- [A recursive `mv` of s3fs raises `FileNotFoundError`](bugs/s3fs-recursive-move-fails.md)
- [`s5cmd sync --delete` empties its destination after a failed listing](bugs/s5cmd-sync-deletes-after-failed-listing.md)
- [A sixth of the extents that were 66% dead were never freed](bugs/sample-underestimates-dead-bytes.md)
- [A scrub right after a writer's crash missed the loss of its open extent](bugs/scrub-exits-0-right-after-writer-crash.md)
- [`tyto scrub` exited with 0 although an object had no intact copy](bugs/scrub-exits-0-with-lost-data.md)
- [A scrub counted a correctly refused deletion as a failure](bugs/scrub-fails-on-a-relisted-replica.md)
- [A scrub counted a failed deletion of an orphan as skipped](bugs/scrub-hides-a-failed-deletion.md)
- [A scrub did not count damage behind a read that timed out](bugs/scrub-misses-damage-behind-timeout.md)
- [A seal kept a torn write, and the status reported lost data for good](bugs/seal-keeps-torn-write-after-live-frame.md)
- [The seal of a destination made its evacuated source live again](bugs/seal-restores-evacuated-extent.md)
- [No extent could be sealed on disks without free inodes](bugs/seal-waits-for-inode.md)
- [A crashed writer's extent exhausted the reserves of small, full disks](bugs/sealed-extent-exhausts-reserves.md)
- [A second rebuild deleted the replicas of the first](bugs/second-rebuild-deletes-superseded-replicas.md)
- [A second rebuild overwrote the committed writes of the first](bugs/second-rebuild-overwrites-first.md)
- [A second restore erased a detected rollback](bugs/second-restore-erases-rollback.md)
- [A metadata self-copy got 503 while its key was overwritten](bugs/self-copy-503.md)
- [A copy onto itself committed plaintext after PutBucketEncryption had returned](bugs/self-copy-committed-plaintext-under-a-default.md)
- [A copy of the noncurrent version `null` onto its key reverted a concurrent write](bugs/self-copy-of-a-noncurrent-version-ignored-changes.md)
- [A self-copy with a checksum algorithm reverted an acknowledged write](bugs/self-copy-reverts-write.md)
- [Separate failovers added up to an overload](bugs/separate-failovers-add-up-to-an-overload.md)
- [After two concurrent rebuilds, a key that both groups had written gave 404](bugs/shards-keep-different-rebuilds.md)
- [Encoded extents stayed under-replicated once disks came to share a device](bugs/shared-devices-leave-a-code-too-wide.md)
- [SIGHUP killed a node](bugs/sighup-kills-node.md)
- [`Transfer-Encoding` lifted a signed `Content-Length`](bugs/signed-length-ignored.md)
- [An unsigned `If-Range` lifted a signed `Range`](bugs/signed-range-ignored.md)
- [One silent DNS server kept a node from all its peers](bugs/silent-dns-server-fails-dials.md)
- [At a high request rate, one shard without a majority blocked a node's other shards](bugs/silent-shard-fills-admission.md)
- [A leader with a slow disk stopped its shard during a split or a merge](bugs/slow-leader-during-split.md)
- [A leader with a round trip just over 700 ms kept its shard](bugs/slow-leader-never-hands-over.md)
- [A follower with a slow disk became the leader while it applied splits, and its keys got 503 for up to 25 s](bugs/slow-successor-applies-split.md)
- [One slow upload kept other clients' dead bytes on disk for as long as it lasted](bugs/slow-upload-blocks-reclamation.md)
- [A burst of listings that returned one key each got SlowDown](bugs/small-listings-refused.md)
- [Overwrites got 507 while live data used an eighth of the disks](bugs/snapshot-window-fills-small-disks.md)
- [CI ran tests with timeouts of 200 ms at idle priority](bugs/socket-tests-at-idle-priority.md)
- [A shard with one voter elected no leader after that voter restarted](bugs/sole-voter-never-restarts.md)
- [A shard that a superseded majority split off after a merge kept its leader](bugs/split-after-superseded-merge-serves.md)
- [A shard that was split off a superseded rebuild kept serving](bugs/split-of-superseded-rebuild-serves.md)
- [A shard that the winning rebuild had split off got no further voters](bugs/split-shard-waits-for-diverged-node.md)
- [The holder of a presigned PUT could drop signed tags](bugs/split-signed-header.md)
- [A saved lineage outlived a restore and caused a false divergence](bugs/stale-lineage-reports-false-divergence.md)
- [A blocked statfs call stopped a node's heartbeats](bugs/stalled-journal-disk-stops-heartbeats.md)
- [A leader whose disk stalled during a split kept the shard](bugs/stalled-leader-during-split.md)
- [Fenced standbys outnumber a write's attempts](bugs/standbys-outnumber-attempts.md)
- [The status did not show an unfinished upgrade](bugs/status-hides-unfinished-upgrade.md)
- [The status misses slow disks, and misdescribes the loss of a zone](bugs/status-misses-slow-disks.md)
- [Status omitted a failed journal disk](bugs/status-omits-failed-journal-disk.md)
- [The status reported a leader's move as an outage, and partial sums as totals](bugs/status-reports-leader-move-as-outage.md)
- [A node with a stopped clock accepts a revoked key (open)](bugs/stopped-clock-keeps-revoked-key.md)
- [A node with a stopped clock reported a new key as unknown](bugs/stopped-clock-reports-new-key-unknown.md)
- [A gateway with stopped clocks wrote plaintext after PutBucketEncryption](bugs/stopped-clock-writes-plaintext-under-default.md)
- [Four stores that return to their markers hide a write](bugs/stores-restored-with-their-markers.md)
- [A superseded rebuild served again while the winner was down](bugs/superseded-rebuild-resumes.md)
- [DeleteObjects with a reference to a surrogate deleted another key](bugs/surrogate-reference-deletes-other-key.md)
- [A learner applied the log of one rebuild to the data of another](bugs/tentative-learner-keeps-other-data.md)
- [Two histories passed as one when their term gaps were dropped or overlapped](bugs/term-gaps-forgotten.md)
- [A timeout made a dead duplicate live again](bugs/timeout-restores-hedged-duplicate.md)
- [A slow upload over TLS timed out above the documented rate](bugs/tls-slow-upload-times-out.md)
- ["Extent has 3 files": a torn first batch, not a missing copy](bugs/torn-first-batch-fails-the-repair-test.md)
- [Two clocks that were behind made correct nodes date objects in the past](bugs/two-slow-clocks-date-objects.md)
- [Two stopped clocks gave stale reads](bugs/two-stopped-clocks-stale-read.md)
- [A raised boot ID was used before a majority knew it](bugs/unannounced-boot-id.md)
- [`tyto recover` did not list a shard that waited for an unelectable voter](bugs/unelectable-voter.md)
- [`key revoke` said that it had stored the revocation of an unknown key](bugs/unknown-key-reported-revoked.md)
- [A disk that was not yet measured showed "0 B free"](bugs/unmeasured-disk-shown-as-full.md)
- [An unmounted disk stayed active](bugs/unmounted-disk-never-rebuilt.md)
- [The source of a lost move was still deleted in three cases](bugs/unprotected-source-of-lost-move.md)
- [A node that could not be dialed blocked the replacement of lost voters](bugs/unreachable-node-blocks-voter-replacement.md)
- [An unreadable `row-scan-progress` stays after a scrub: no bug](bugs/unreadable-scan-progress.md)
- [The status said that reads fail, for an extent that no record references](bugs/unreferenced-extent-reported-as-unreadable.md)
- [A sector that stayed unreadable after a write counted as repaired](bugs/unremapped-sector-counts-as-repaired.md)
- [An upgrade from b35770d stayed unhealthy if a crashed node had lost its disks](bugs/upgrade-after-disk-loss-stays-unhealthy.md)
- [An upgrade from b35770d stayed unhealthy if the cluster was ever rebuilt](bugs/upgrade-after-recover-stays-unhealthy.md)
- [An upgrade during the divergence procedure forgot the divergence](bugs/upgrade-forgets-divergence.md)
- [A node that was upgraded on a full disk could not return to release 0.4](bugs/upgrade-of-full-cluster-takes-the-reserve.md)
- [The clean-up of multipart uploads made every voter panic at every start](bugs/upload-cleanup-crash-loop.md)
- [Listings of versions and of buckets take a gateway to twice its memory limit](bugs/version-and-bucket-listings-exceed-memory-limit.md)
- [ListObjectVersions gets 503 if its page spans hundreds of shards](bugs/version-listing-reads-shards-in-sequence.md)
- [A burst of calls was verified with a key that the issuer had withdrawn](bugs/withdrawn-issuer-key.md)
- [The witnessed clock could overflow](bugs/witness-clock-overflow.md)
- [A gateway repeated a refused PUT into the same fenced extent](bugs/writer-retries-fenced-extent.md)
- [One restart stopped a shard that had five voters left](bugs/zone-and-journal-disk-then-restart.md)
- [A gateway's crash, a zone and two disks lost an acknowledged object](bugs/zone-and-two-disks-lose-recent-put.md)
- [With a zone down, the reboot of two machines stops the cluster](bugs/zone-down-and-two-reboots-stop-cluster.md)
