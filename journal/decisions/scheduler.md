# One scheduler for each disk and link

Small requests queued behind large ones. `scripts/bench-limits.sh` measures that on disks and links of limited rate.

| Disks of 50 MB/s, beside saturating PUTs | Small PUT p50 / p99, ms |
|---|---|
| Three queues of operations | 496 / 1,262 |
| Pieces through a delay window | 18 / 82 |
