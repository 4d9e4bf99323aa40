# Where the time goes on 120 machines

## The question for a cluster

On one machine, 120 processes share 24 cores, a message costs a loopback write, and no packet queues. So one machine cannot say where
the time of the main job goes at its full size: whether the default read path (`quorum`, never run on separate machines) is limited there by
the servers' CPU, by a few busy leaders, or by waiting for the network. The answer orders the speed work. The full size is 120 servers, so
that is the smallest cluster that answers it.
