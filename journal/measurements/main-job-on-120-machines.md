# The main job on 120 machines, after the bug fixes

## The questions for a cluster

Written before each run. On one machine a packet costs a loopback write and never queues, so it can answer none of them.

1. Where does the time of the fixed code go at 120,000 and 445,000 requests/s? Does it help if small messages to one peer wait to share a packet, and for how long should they wait?
2. (Nine servers.) A third of the kernel's time in that run belonged to no process that was sampled. Is it one thread, and so the network's bottleneck?
3. (24 servers, at the same rate for each.) A bare echo takes 5 ms at those packet rates, and Tyto's calls 20. Is the difference in the network, the kernel's scheduler, the congestion control or Tyto's own batching?
4. With paced writes, fewer envelopes, and leaders and copies kept off machines with stolen CPU: which interval and how many shards are best at full size? And what do a new partition, an overload and a repair do there?
5. With the chosen defaults: five minutes of 445,000/s on moving partitions, twice the peak, the repair of a zone and two disks, and erasure coding beside the load.
6. The final code against release 0.4, alternating on the same machines; and the overload again, after a change of its errors.
