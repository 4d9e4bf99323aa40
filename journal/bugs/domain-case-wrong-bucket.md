# Upper case in `--domain` sent virtual-hosted requests to another bucket

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** With `--domain S3.Example.test`, `PUT /archive/report` for the host of bucket `uploads` overwrote `report` in bucket `archive`.

**Cause.** The Host was converted to lower case and the flag was not, so the request was read as path style. A port in the flag, or a final
dot in either, had the same effect.

**Fix.** One function normalizes both. The signature still uses the Host as sent.

**Cost.** A node refuses to start with a `--domain` that is no host name, such as a URL or a wildcard. Such a value never matched.

**Test.** `TestDomainAndHostAreNormalized`.
