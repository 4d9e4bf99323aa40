# One silent DNS server kept a node from all its peers

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** A restarted node sent 1,800 queries to the first, silent server and none to the second, and did not serve.

**Cause.** The dial's timeout of 1 s covered the lookup, and the system's resolver tries the second server after 5 s.

**Fix.** A longer timeout would slow the detection of dead peers, and the liveness check ends a dial after 3 s anyway. Each host now has at most one
lookup, which outlasts the dial that started it and stores its result. Every dial starts a lookup, since addresses may change at a restart, and uses the stored
addresses if that takes over 250 ms. Only "no such host" erases them.

**Cost.** While DNS is slow, a dial takes 250 ms longer, and can go to an old address, where the handshake refuses a wrong peer. The addresses of a name
are tried in turn within the 1 s, no longer in parallel.

**Tests.** `TestLookupOutlastsTheDialThatStartsIt` and `TestDialTriesEveryAddressOfAHost` cover the new code. The report's script, with two mock DNS servers in a network
namespace, shows the bug on `b42705b` and not after the fix.
