# Releases 0.1, 0.2 and 0.3 side by side

The methods are those of [One machine with leases](one-machine-with-leases.md).

## 120 machines

"This" is 0.2 (`b42705b`) and "Release" is 0.1 (`b35770d`), both with `--coherence lease`.

| Requests/s | Runs | Version | GET p99, ms | PUT p99, ms | LIST p99, ms | Calls per GET | Packets per request | Busiest node over the mean |
|---|---|---|---|---|---|---|---|---|
| **60,000, within the limits** | 1 | This | 37 | 88 | 56 | 1.69 | 13.8 | 2.8 |
| | 1 | Release | 37 | 78 | 32 | 1.45 | 13.9 | 4.2 |
| 80,000 | 2 | This | 39 to 40 | 99 to 107 | 60 to 62 | 1.46 to 1.49 | 12.4 | 2.7 |
| | 2 | Release | 45 to 137 | 98 to 399 | 39 to 117 | 1.40 to 1.41 | 12.9 to 13.4 | 3.9 to 4.5 |
| 250,000 | 3 | This | 100 to 132 | 274 to 336 | 146 to 164 | 1.07 to 1.08 | 8.4 to 8.6 | 1.5 to 1.9 |
| | 3 | Release | 88 to 100 | 230 to 253 | 84 to 100 | 1.21 to 1.25 | 9.8 to 10.1 | 1.8 to 2.2 |

This version spreads the load better and sends fewer packets, but **it sustains no higher rate within the limits, and is slower at 250,000/s**.
The release was also within the limits at 70,000/s in one run, and had 135 errors in one step in which a machine was lost.

## Nine nodes on one machine

"Current" is 0.3.

| Build and mode | `mixed` peak, requests/s | GET p50 at 20,000/s, ms | `hot-key` peak, requests/s | Its GET p99, ms |
|---|---|---|---|---|
| Current, `quorum` | 97,800 (96,300 to 100,800) | 2.2 (2.1 to 2.3) | 221,200 (216,700 to 226,800) | 80 (77 to 84) |
| Current, `lease` | 121,900 (121,300 to 125,300) | | | |
| `b42705b`, `lease` | 122,700 (92,900 to 129,500; six runs) | 0.9 (0.9 to 1.0) | 276,200 (269,700 to 289,000) | 47 (43 to 47) |

This table gives the cost of the clock probes of `lease`: nine nodes with **disks in memory**, 225,000 objects, 2,048 connections and steps of 4 to 5 s, from `scripts/bench-compare.py`.

| Version | `mixed` peak, requests/s | CPU per request at the peak, µs | GET p99 at 50,000/s, ms | `hot-key` GET p99 with 5,000 connections, ms |
|---|---|---|---|---|
| `b42705b` | 143,300 (119,200 to 155,000) | 150 (141 to 167) | 8.4 (7.6 to 12.9) | 11.5 (10.2 to 24.2) |
| `b42705b` with `--trust-clocks` | 163,000 (138,500 to 172,500) | 138 (130 to 151) | 10.2 (5.8 to 10.6) | 9.5 (9.3 to 23.4) |
| `b35770d` | 167,000 (121,000 to 179,000) | 134 (126 to 184) | 6.4 (5.1 to 9.3) | 14.6 (12.3 to 19.7) |
