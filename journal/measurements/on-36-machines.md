# The default path on 36 machines

## The question for a cluster

With 36 processes on one machine, the default path holds about twice the rate of 0.3 within the limits. There a message costs a loopback write, and all nodes are equally fast.
Does the gain hold when packets and stolen CPU set the latency? And which of the changes that cut messages on one machine also cut the latency there?
The figure to confirm is of 36 nodes, so 36 servers is the smallest cluster that answers it.
