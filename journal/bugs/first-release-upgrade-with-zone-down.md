# Two restarts with a zone down stop the shards during an upgrade from `b35770d`

Open. The documents now require the upgrade through `b42705b`.

**Found by** an independent tester (a model), on real processes. Two nodes were upgraded from `b35770d`, zone c was stopped, and the two were restarted one at a time.
Neither voted again, and every request got 503 until zone c returned. No data was lost.

**Cause.** A restarted voter needs four others that report `IsRestored` or `IsIntact` to confirm its marker, or five restored ones for a floor, or at most one silent voter.
Protocol version 1 has neither field, and a zone is three silent voters.

**Options.** They were examined in the code, and none was built, because each drops a proof.

| Option | Why it is unsafe |
|---|---|
| Count a report of version 1 as restored | A rolled-back voter sends the same report. This is the mutant `recovery-trusts-five-reports` |
| Trust the marker alone | The node may have run `b35770d` since, which keeps no marker, and a voter of that release records no boot IDs |
| Outwait the zone while such a voter exists | The silent voters may hold the only copies of a write. This is the mutant `outwait-several-voters` |

**The upgrade that avoids it.** The tester's script, one run each:

| Upgrade in progress when zone c stops | After both restarts |
|---|---|
| `b35770d` to this version | 503 |
| `b35770d` to `b42705b` | Six live voters; PUT succeeds |
| `b42705b` to this version, after a complete rolling upgrade from `b35770d` | Six live voters; PUT succeeds, and all objects are readable |

**Cost.** An operator of `b35770d` makes two rolling upgrades. Its disks still open directly.

**Test.** It had scripted peers that sent the reports of protocol version 1, and was deleted when such peers came to be refused.
