# A node with a stopped clock reported a new key as unknown

The long record found it after 249 s, on `a4bd7454`. A node was paused for 6 s with its clock stopped, and a key was created meanwhile. After it resumed, it answered `403 InvalidAccessKeyId` for that key,
and `400 MalformedPolicy` for a policy that named it. SDKs retry neither.

The node trusted the absence of a key for 1 s after a confirmation, by its own clock, and the creation waits that second for a silent node. Revocations had been made independent of clocks; additions had not.

| Option | Cost | Result |
|---|---|---|
| Document it as a limit of stopped clocks | None | Rejected: it is a wrong answer |
| Ask the controller for each unknown key | A client without credentials causes messages to one node | Rejected |
| **Wait for a confirmation that was requested after the request arrived** | No message. The 403 takes up to one heartbeat interval, 0.4 s, before admission | Chosen |

The comparison of the two instants needs only a clock that never goes back. If the clock stays stopped, the answer is 503. A revoked ID cannot be used again, so it is still refused at once.
`TestNodeWithAStoppedClockDoesNotReportANewKeyAsUnknown` got 403 before the change (`575b48c9`).

The same second of trust protects [the default encryption](../decisions/encryption-at-rest.md) from a gateway's outdated cache. There the proof would precede every PUT to a plain bucket, so that case remains a known issue.
