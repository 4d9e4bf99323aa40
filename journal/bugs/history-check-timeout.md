# A linearizability check that timed out

The promise test failed once in four runs with `--coherence lease` and `-encode`: the search for an order of one manifest's 1,081 operations gave no result in two minutes.
A timeout could also hide a violation, since refuting a history takes longest.

At the end of an outage, 31 operations on that key were concurrent. The first to commit was a PUT with `If-Match`, which had been called after several unconditional ones.
The search tries operations in the order of their calls. So it first let an unconditional PUT replace the value, and then tried every subset of the rest before it went back.

A value never returns. If a write with `If-Match` on it has succeeded, no other write can have replaced it, so the model now refuses such a step at once. That only
removes orders, so it cannot accept a history that was refused before. With it, the saved history of all manifests is linearizable, and the check takes under a second.
