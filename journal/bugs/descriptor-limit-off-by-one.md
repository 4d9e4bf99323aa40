# A node refused the documented minimum of descriptors

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** With a hard limit of 1,024 and a lower soft limit, the node exited and reported a limit of 1,023.

**Cause.** The code assumed that the Go runtime raises the soft limit to the hard limit. It stops one short.

**Fix.** The server raises it itself, and budgets for the old value if the system refuses. No cost.

**Test.** `TestServerAcceptsTheMinimumHardDescriptorLimit` failed with that message.
