# The password of the read-only console could change the cluster

**Found by** a comparison of the documents with the code (a model).

**Symptom.** The password that `tyto console` printed could create keys, decommission nodes and run `recover`. A browser sent it in clear text every second.

**Cause.** The admin port had one user.

**Fix.** `tyto console` prints the password of a second user, `console`, who may load only the console, the status and the traffic counters. The commands keep the `admin` password, which nothing prints.

**Limit.** The port still has no TLS, so a command sent over a network exposes the `admin` password.

**Cost.** A node of an older build refuses the new password. A script that took the printed password for other routes gets 403.

**Test.** `TestConsolePasswordOnlyReadsTheConsole`.
