# A closed log killed the node

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** After the readers of their standard error had exited, eight nodes died of SIGPIPE at the next election.

**Cause.** The Go runtime ends a process that gets EPIPE on descriptor 1 or 2, unless it handles the signal.

**Fix.** `tyto server` ignores SIGPIPE. Other commands keep the default, so that `tyto status | head` ends quietly.
The systemd unit has `Restart=always`, since systemd takes several signals for a clean exit. No cost.

**Test.** `TestServerOutlastsTheReaderOfItsLog/closed` failed with "signal: broken pipe".
