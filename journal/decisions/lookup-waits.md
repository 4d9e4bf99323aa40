# Why a lookup waits longer than a call

The first evidence is in [where-the-time-goes.md](../measurements/where-the-time-goes.md).
