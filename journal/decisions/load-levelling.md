# Levelling the leaders by load

## Problem

On 120 nodes the busiest used ten times the mean CPU, and a new bucket took 60 to 90 s to spread. The code showed four causes.

| cause | change |
|---|---|
| The load meter counted only reads from storage. A validated read costs the leader the same message and round. | Every key that a leader answers counts. |
| The split load was absolute, 10,000 on 120 nodes, so 30,000 requests a second had three leaders. | It is twice the cluster's load per node, between a floor and the former value. |
| A split halved the shard, and each half needed three more intervals of 1 s. | One decision makes up to eight parts. |
| The planner counted hot shards, whatever their load, and moved one shard per six nodes in 1.2 s. | It levels their loads, the hottest first, and moves small shards three times as fast. |
