# A long record with every feature in use

A model that wrote none of the server listed the promises of the brief and the manual, and extended `test/record`, which had no feature newer than release 0.3.
[Guarantees](../../docs/guarantees.md#the-long-record) has the counts of the final run.

## The promises, and their checks

| Source | Promise | Check |
|---|---|---|
| Brief | A GET, HEAD or LIST reflects every acknowledged write, and never an older version or a deleted object. Each key has one order | An exhaustive search for a linear order of each key's writes, reads, listing entries, 304s, 404s and 412s |
| Brief | Hot manifests, and caches across a failover, serve nothing stale | The same search, on keys with overlapping readers. The metrics must show relayed reads and elections |
| Brief | Returned bytes match the write. Corrupt replicas are never served, and are repaired | Every byte is compared. A second scrub at the end must find nothing |
| Brief | An acknowledged write survives a zone plus a disk | Zones are wiped, rolled back and corrupted. At the end every key and version is read, and the read joins its history |
| Brief | With a zone down, reads and writes continue | In a tolerated fault, no request to another node fails or takes 6 s |
| Brief | Without a majority, requests fail | No request gets a definite answer, from 1 s after two zones have stopped |
| Guarantees | Five copies, or a full placement of fragments | The inspection of 5,000 objects at the end |
| Guarantees | The cluster recovers unattended | After each fault, all nodes serve within 30 s and the voters return. The status ends healthy |
| Guarantees, S3 API | A retried conditional write gets its first result | A sole writer repeats a PUT, copy, completion or DELETE through other nodes, also after an overwrite |
| Guarantees, S3 API | A wrong signature, checksum or length changes nothing. A download outlasts a DELETE | Such requests are part of each key's history |
| Consistency | Times never decrease. No node answers from a deleted bucket. Listings are sorted | Each read's time and each page; buckets that are deleted during a PUT and created again |
| Versioning | Each version stays readable, in its order, until it is removed | Porcupine, with the list of a key's versions as the state |
| Versioning | `tyto restore` returns bytes and headers, and removes no version | Three listings and the reads of each round |
| Lifecycle | Rules delete what they select, and nothing else or earlier, also if an object changes during the sweep | Objects, versions, markers and uploads are polled. Others are overwritten or lose their tag as the sweep is due |
| Lifecycle | Usage lags by at most 5 s. A quota refuses uploads 2 s later, refuses nothing else, and is raised at once | The admin API against known contents; a request to every node |
| Policies, security | A change of a policy or of grants, a revocation and an expiry hold on every node, for sessions and presigned URLs too | Each value permits one object. Every node is probed at once after each change |
| Versioning, encryption, S3 API | So do changes of versioning, default encryption, CORS rules, tags and lifecycle rules | The same. Four settings of a bucket change concurrently |
| Policies | A session stays within each policy of its chain. Only a valid web identity gets a role | Nested sessions, a foreign token, and JWTs of an issuer on loopback |
| Security | The audit log has every change and refusal, and no secret | Each such response's request ID is looked up, unless its node was killed or paused within 1 s |
| Encryption | An object keeps its encryption, also across a rotation. SSE-C needs its key. No disk has the plaintext | Half of all bodies are encrypted and begin with a marker, for which changed files are searched every 20 s |
| S3 API | An object keeps its storage class | Each read |
| Erasure coding | Encoded data stays readable, also without a zone and two disks | Reads of objects that an inspection has shown without replicas |
| Deployment | A draining node fails its health check and no request. Memory stays within its bound | Requests in the second after SIGTERM; each process's peak RSS |
| Compaction | Dead bytes are freed | After the deletion of all buckets, no fragment and no large extent remains |

## What such a record cannot check

| Promise | Why | Checked by |
|---|---|---|
| Bytes are on four disks, and the entry on five voters, before the acknowledgment | A client sees only the consequence, and a killed process loses no unsynced write | The promise test with `-power-loss` |
| The brief's rates and sizes, latency under repair, bounded invalidations, behaviour under overload | One machine, at about 2,000 requests a second | [Performance](../../docs/performance.md) |
| Reboots, `tyto recover`, divergence, restores of all nodes, the snapshot window | They exceed the tolerated faults, or need an operator. The run sets `--snapshot-window 0` | The tests that [Guarantees](../../docs/guarantees.md) names |
| Upgrades and downgrades | One binary | `test/cluster` |
| `--coherence lease` and `validate` | The run uses the default | `-coherence mixed`, the simulation |
| The expiry of sessions and presigned URLs, the scrub period, abandoned uploads, fence files | They take from 15 minutes to 14 days | Tests in virtual time |
| The API's limits and error fields, the policy language, the public access block, the clients' behaviour | They do not depend on faults | `test/s3api`, `test/clients` |
| Descriptor limits, mutual TLS, foreign disks and clusters, a missing master key, alerts, the console, the deployment files | They need other configurations | Their own tests |

The record checks these only in part:

- A quota's refusal is required only if no fault overlaps it, since the manual lets a gateway lack the figures then.
- A suspended bucket is checked for its version IDs, and not for the replacement of the version `null`.
- No metric counts decoded reads. The reads without a zone and two disks need them for about half of the ranges.
