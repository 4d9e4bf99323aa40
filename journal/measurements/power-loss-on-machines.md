# Power loss on separate machines

## The question for a cluster

The write path has changed since power was last cut on separate machines: appends are hedged and relayed, a leader appends the bodies of gateways, and versions and encryption are new.
The promise test shuts down file systems on loop devices, but closes every connection and keeps one kernel. Does every acknowledged write survive when machines drop their unsynced
writes without closing their connections? Nine servers is the smallest cluster with the promised layout.
