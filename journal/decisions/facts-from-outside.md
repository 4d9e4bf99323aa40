# Two wrong answers that need a fact from outside the cluster

Both were known issues. Neither can be prevented by a server, because the right and the wrong case send it the same bytes. So each gets a way to
supply the missing fact, and a limit in the manual.

## A command for one of two clusters that share a token

An operator runs `tyto key create --admin HOST --token-file FILE`, and a node of another cluster with the same token has taken that address.
An operator who means that other cluster types the same command, and the node receives the same request. Whatever refuses the first refuses the second.

| Option | Result |
|---|---|
| Require `--cluster-id` | Breaks every script, for a case that a token for each cluster already excludes. |
| Record the ID at the first use, as SSH does | Breaks scripts that use one token file for several clusters, or create a cluster again. The first use is still unchecked, and the token's directory is often read-only. |
| **Take the default from `TYTO_CLUSTER_ID` or `TOKEN_FILE.cluster-id`** | Chosen. The operator states the ID once. A blank value is an error, since a failed `jq` would otherwise turn the check off. |

## A majority of wrong clocks

In one run, six of nine clocks jump ahead by 1,000 hours. In another, 1,000 hours pass while every machine is suspended, and three clocks miss that.
Each node reads the same values in both runs, and the correct date differs. Clients' signatures are no reference: a node accepts only those within
15 minutes of its own clock. What can be kept is kept: the times of one key stay ordered, so no date condition gives a wrong 304.

The fault was that nothing showed the skew.

| Option | Result |
|---|---|
| The status compares each heartbeat's time with the median | Built. It names the minority, which may be the correct clocks. It is a warning, because the cluster's redundancy is intact and a rolling restart waits for `healthy`. |
| An alert compares each node with the clock of Prometheus | Built. That is a reference from outside, so it also fires when all nodes agree. Its threshold is 10 minutes, before signatures fail at 15. |
