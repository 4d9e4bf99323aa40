# Restarts behind a load balancer

**Problem.** Behind HAProxy, restarting three nodes of release 0.3 in turn failed 2 of 1,152 pairs of PUT and GET. The S3 port closed in the same 10 ms in which
`/readyz` failed, and a starting node answered 503 until it had joined.

| Moment | Option | Result |
|---|---|---|
| Stop | **Fail the health check, serve on for a fixed delay, and close each connection after its response** | Chosen. 7 s covers HAProxy's default of three failed checks, 2 s apart. A node that is not ready skips the delay |
| Stop | Wait until no request has arrived for a while | Not built. A client that uses DNS never stops sending, and an idle balancer looks like one that has noticed |
| Start | Open the port only when the node is ready | Not built. A node that cannot join would refuse connections without a reason, and a port conflict would show late |
| Start | **Leave connections in the listener's queue until the node is ready, for at most 3 s** | Chosen. It needs no state in the request path. A longer start still gives 503, but then the health check has failed too |

The health check is `/_health`, because no bucket name has an underscore. It is not counted in the S3 metrics, where its 503s would raise the error alert.
The certificate's files are read once a second. A signal was not used: SIGHUP stays ignored, and certificate managers in containers send none.

**Measured** (one run, nine nodes on loopback): HAProxy 2.6 with `retries 0`, `option httpchk GET /_health` and TLS to the nodes, and `mixed` at 500 requests/s. One node of each zone
was stopped and started, and the certificate was replaced. None of 24,246 requests failed, and the new certificate was served 2 s later.
