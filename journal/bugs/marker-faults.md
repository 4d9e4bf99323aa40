# Five faults of the marker

**Found** as leads by a model, in a review of [the marker](rollback-timeout-serves-old-value.md). Each test failed before its fix.

| symptom | cause | fix | test |
|---|---|---|---|
| A shard served without an acknowledged write. | A move links the marker to both directories. If a start lacked the disk of one, that link stayed, with the boot IDs still in use. A later start from that directory passed for intact. | A store deletes the other links before it uses its marker. | `TestMarkerOfTheUnusedCopyOfAMovedStoreIsNoProof` |
| Five intact voters elected no leader. | SIGKILL can end an append between two pages, and the whole marker was then discarded. The test builds that file; no real kill was seen to tear one. | An incomplete last mark at a page boundary is ignored. Its promise was never sent. | `TestMarkerWithATornAppendIsStillProof` |
| With a read-only runtime directory, the store failed at every opening (also with real processes). | The marker could be neither written nor deleted. | Such a start counts as a reboot, and its new boot IDs outdate the marker. A running store still fails once, and is opened again. | `TestStoreRunsWithAReadOnlyMarkerDirectoryAndOutdatesItsMarker` |
| The status was healthy, although the next restart would count as a reboot. | A failed write was only logged, and never repeated. | Surveys carry the error, and each tick repeats the write. | `TestStatusReportsAMarkerUntilItCanBeWrittenAgain` |
| A new pod or a restarted Docker container counted as a reboot (by reading). | Each has a new `/dev/shm`. | `kubernetes.yaml` mounts a part of the host's, and `Dockerfile` names the option. | None: neither file has been run. |

**Cost.** One listing of the runtime directory at each start, and one field in a survey. The Kubernetes namespace must allow `hostPath`; an `emptyDir` ends with its pod.
