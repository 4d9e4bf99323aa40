# Erasure coding of cold extents

## Problem

Five copies of 2 PB are 10 PB. Writes must keep their replicas, so only a background step can lower that. The step deletes copies,
and the extent table that records it can be lost or reverted by a forced recovery. [The manual](../../docs/erasure-coding.md) has the rules; this entry has the reasons.

Encoding is off by default until a test by someone who did not write it has tried to lose data with it.
