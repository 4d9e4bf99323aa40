# Disks of one node that share a device count as one

## Problem

A write goes to two nodes in each of two zones. If no two zones have two usable nodes, two disks of one node serve. Nothing checked
that those were two devices: with `--disk /data/a --disk /data/b` on one file system, a PUT was acknowledged with one real copy in that zone.
The status counted both files as copies, and so did the rule that repairs at once below three reachable copies.

## Design

At its start a node resolves each directory to the devices below it: `st_dev`, then `/sys/dev/block`, from a partition to its device and from a
device-mapper or md device to its slaves. Btrfs subvolumes and ZFS datasets have numbers of their own, so their mount's source decides.
The result is a set, and two disks of one node share a device if their sets intersect. One ID for each disk would miss a logical
volume that spans two drives beside a partition of one of them.

The map has the sets. The writer plans no such pair, and leaves an open extent or a standby whose pair turns out to be one.
Repair always counted one copy for each node, so existing extents with such a pair get a copy on another node as soon as one is usable.

A node of release 0.3 reports no devices, and its disks count as before until it is upgraded. A controller of 0.3 drops the report; the next
controller finds the map outdated and commits it. So no feature gate is needed.

## Options

| Option | Why not |
|---|---|
| Refuse the start | It stops `tyto dev` and running clusters, although the fallback is rarely used. |
| Drop the fallback | It would refuse writes on separate disks, which the promise allows. |
| Also count nodes on one device as one | Several nodes on one machine are how Tyto is tried and tested, and such a cluster could never write. |
| The same, unless a zone has only one device | It needs an identity of the machine. The boot ID changes at a reboot, so a one-machine zone with a node still down would look like two devices and refuse writes. `/etc/machine-id` is equal in cloned machines and absent in containers. |

So the assignment of nodes to machines and of machines to zones stays the operator's statement. Where the boot ID and the device's name show that
nodes share a device, `tyto status` prints a warning. A wrong match, as between machines that were resumed from one memory snapshot, costs only that line.

## Limit

Two virtual disks, loop devices, logical units of a RAID controller or network volumes can be stored on one physical disk. Their
guest sees the same as with two physical disks, so no program in it can tell. The same holds in a container without `/sys`, where only file systems are told apart.
