"""Sums the periods of internal/xp: xp.py LOG TIMES ACCUMULATOR NODE_COUNT."""
import json, os, sys
log, times, accumulator, node_count = sys.argv[1:]
times = [int(line) for line in open(times)]
sums = json.load(open(accumulator)) if os.path.exists(accumulator) else {}
for line in open(log):
    start, variant, is_leader, run, wait, histograms = json.loads(line)
    for step in range(len(times) - 1):
        if times[step] + 1500 < start < times[step + 1] - 900:
            s = sums.setdefault(f"{step} {variant}", {"n": 0, "run": 0, "wait": 0, "ln": 0, "lrun": 0, "lwait": 0, "h": [[0] * 128 for _ in histograms]})
            s["n"] += 1; s["run"] += run; s["wait"] += wait
            if is_leader:
                s["ln"] += 1; s["lrun"] += run; s["lwait"] += wait
            s["h"] = [[a + b for a, b in zip(x, y)] for x, y in zip(s["h"], histograms)]
json.dump(sums, open(accumulator, "w"))
def get_percentile(h, share):
    total = 0
    for index, count in enumerate(h):
        total += count
        if total >= share * sum(h):
            return 0.02 * 2 ** ((index + .5) / 8)
for key, s in sorted(sums.items()):
    h = s["h"]; requests = max(1, sum(h[0]) + sum(h[5])); leader = max(1, s["ln"]) * 350e6
    pair = lambda m: f"{get_percentile(h[m], .5):.1f}/{get_percentile(h[m], .99):.1f}"
    print(key, f"{requests / s['n'] * int(node_count) / 350:.0f}k {s['run'] / requests / 1e3:.0f}us G{pair(0)} q{pair(1)} c{pair(2)} r{pair(3)} p{pair(4)}",
          f"l{sum(h[2]) / requests:.2f} p{sum(h[4]) / requests:.2f} L{s['lrun'] / leader:.1f}")
