# Packets between client and server

## Problem

On the 120 machines a packet costs 51 µs of CPU, and a small request took about four with its client, where two carry data.

## Counts

A Go client and `httpserver` on loopback (MTU 65,536), with responses of 4 to 16 KiB after a sleep. The figures are segments for a request, from
`TCP_INFO` over 16 requests of one connection, in one run. Small PUTs in place of a quarter of the GETs changed nothing.

| Response times, in turn | Idle for 5 ms: before, after | Idle for 50 or 500 ms: before, after |
|---|---|---|
| 10 ms | 2.0, 2.1 | 3.0, 3.0 |
| 10, 10, 10, 60 ms | 2.5, **2.25** | 3.5, **3.25** |
| 10, 60 ms | 3.0, **2.6** | 4.0, **3.5** |
| 60 or 150 ms | 3.0, 3.0 | 4.0, 4.0 |

## What the other two packets are

| Packet | When | What the server can do |
|---|---|---|
| The server's ACK, from the delayed-ACK timer | The response takes over 40 ms | Answer sooner. Linux has no option for a longer delay. |
| The server's immediate ACK | The **previous** response of the connection took over 40 ms, because the timer ends delayed-ACK mode | **Removed:** a response of 10 ms or more is followed by clearing `TCP_QUICKACK` |
| The client's ACK of the response | The connection then idles for over 40 ms | Nothing. A pool that reuses its most recent connection avoids it. `tyto bench` reuses the least recent one. |

The change saves `p × (1 − p)` packets for a request, where `p` is the share of responses over 40 ms, so at most a quarter with independent latencies.
It costs one clock reading for each request, and one system call after a slow response.

## Wrong guesses

- **Quick-ACK mode after an idle period.** Linux grants the quick ACKs, but a connection in delayed-ACK mode does not use them: 500 ms of idleness cost the server no packet.
- **A header and a body in two packets.** They were in one already.
- **TCP keepalives.** By arithmetic, 1,000 idle connections cost a server 133 packets a second, under 1% of its limit, and a connection in use costs none. They are unchanged.
