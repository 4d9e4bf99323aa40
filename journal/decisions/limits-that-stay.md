# Four admitted limits that stay

The project's own records listed them. Each was compared with the requirements and the code.

| Limit | Decision | Reason |
|---|---|---|
| A flood of new connections evicts clients during their handshake | Known issue, `TestKnownIssueConnectionFloodEvictsAClientBeforeItAuthenticates` | Before it authenticates, a client differs from the flood only by its address. Eviction by address fails behind a load balancer, and against several hosts. Established clients and storage are unaffected |
| With 1,024 descriptors, a cluster of 38 nodes leaves none for S3 | Known issue, `TestKnownIssueMinimumLimitLeavesNoS3ConnectionWith38Nodes` | The peers need those descriptors. A higher minimum would stop small clusters that run today. The log, `/readyz` and the status name the limit that is needed |
| No access log; secret keys in clear on disk | Stated limits | The first is a feature. Signature Version 4 needs the secret, and a key that is stored beside it protects nothing |
| The RPC port allows offline guesses of the token | Stated limit | `tyto token` writes 260 random bits. A slow derivation would change the handshake and the admin password of every running cluster |
