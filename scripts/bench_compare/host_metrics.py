"""Serves the CPU, packet and disk counters of this host, under the names of the Prometheus node exporter.

They come from the kernel, so they mean the same for every build.
"""

import contextlib
import fcntl
import http.server
import os
import socket
import socketserver
import struct
import threading
from pathlib import Path

from .supervisor import BenchError

SIOCGIFADDR = 0x8915
SECTOR_BYTES = 512
CPU_MODES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def find_interface(peer_host: str) -> str:
    """Returns the interface that reaches peer_host. A sum over all would count a tunnel's packets twice."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((peer_host, 1))  # This selects a route and sends nothing.
        own_address = probe.getsockname()[0]
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # The interface has no IPv4 address.
                if (
                    socket.inet_ntoa(
                        fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))[20:24]
                    )
                    == own_address
                ):
                    return name
    raise BenchError(f"no network interface has {own_address} as its primary address")


def format_counters(interface: str, device: int) -> str:
    cpu_ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_MODES)]
    lines = [
        f'node_cpu_seconds_total{{mode="{mode}"}} {int(ticks) / os.sysconf("SC_CLK_TCK")}\n'
        for mode, ticks in zip(CPU_MODES, cpu_ticks, strict=True)
    ]
    for name, *fields in map(str.split, Path("/proc/net/dev").read_text().replace(":", " ").splitlines()):
        if name == interface:
            lines += [
                f"node_network_receive_packets_total {fields[1]}\n",
                f"node_network_transmit_packets_total {fields[9]}\n",
            ]
    for major, minor, _, *fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(major), int(minor)) == device:
            lines.append(f"node_disk_written_bytes_total {int(fields[6]) * SECTOR_BYTES}\n")
            lines.append(f"node_disk_io_time_seconds_total {int(fields[9]) / 1000}\n")
    return "".join(lines)


def serve_host_metrics(address: tuple[str, int], peer_host: str, data_directory: str) -> None:
    interface, device = find_interface(peer_host), os.stat(data_directory).st_dev

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(format_counters(interface, device).encode())

    # http.server.HTTPServer would wait for a reverse DNS lookup.
    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    threading.Thread(target=Server(address, Handler).serve_forever, daemon=True).start()
