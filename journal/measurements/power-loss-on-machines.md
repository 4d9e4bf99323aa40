# Power loss on separate machines

## The question for a cluster

The write path has changed since power was last cut on separate machines: appends are hedged and relayed, a leader appends the bodies of gateways, and versions and encryption are new.
The promise test shuts down file systems on loop devices, but closes every connection and keeps one kernel. Does every acknowledged write survive when machines drop their unsynced
writes without closing their connections? Nine servers is the smallest cluster with the promised layout.

## Method

`5161b16` on nine virtual machines of 2 vCPUs, with `--encode-after 20s --snapshot-window 0` and a master key. Three generators ran for 270 s on a tenth machine:

```sh
tyto bench --workload steady --objects 10000 --mix 12:6:1 --rate 1500
tyto bench --workload steady --objects 2000 --sizes full --mix 12:6:1 --rate 100 --encrypt
tyto bench --workload hot-key --rate 500 --write-rate 100 --connections 300
```

A power loss killed the server and dropped the unsynced writes of its disk. The kernel did not restart, so the start script deleted the journal's marker. There were 11 within 200 s: five of all nine machines
(one while a zone's disks were limited to 300 operations a second), four of a zone (two of them overlapping), and two of one machine. Most servers started again 3 to 5 s later.

## Result

| | |
|---|---|
| Requests answered; failed | 584,234; 10,509, of which 8,887 were lost connections |
| Wrong answers; lost writes among 15,225 keys read back | 0; 0 |
| Longest gap of a probe key, including the time without power | 7.0 s |
| Afterwards | Healthy without an operator. `tyto scrub` repaired nothing and found no damage |

As a control, a build without fsync and direct I/O lost power once on all machines, and then answered no request in the 40 s that we watched. So the fault does drop data. That control does not show that the generator
detects a single lost write; the mutants of the promise test do.

Not covered: no data was erasure-coded yet when the load ended (the logs show one interrupted attempt), and no bucket was versioned. The fault never tears a 4 KiB block, and keeps direct writes that were not synced.
