# SIGHUP killed a node

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** A node died in the middle of a PUT, with no log line and no handover.

**Cause.** The signal's default action.

**Fix.** `tyto server` ignores it. A graceful stop was rejected: the sender is usually a hook that expects a reload, and runs on every machine at once. No cost.

**Test.** `TestServerIgnoresSIGHUP` failed with "signal: hangup".
