import json, os, sys, collections, statistics as st
steps = json.load(open(sys.argv[1]))['steps']; names = os.environ['XP_STEPS'].split(','); groups = collections.defaultdict(list)
for i, s in enumerate(steps):
    if i >= int(sys.argv[2]): groups[names[i % len(names)]].append(s)
for name, g in groups.items():
    def each(f, d=0): return '/'.join(f'{f(s):.{d}f}' for s in g)
    def mean(f): return st.mean(f(s) for s in g)
    def x(s, k): return s['counts']['counters_per_second'].get('xp_total{s="%s"}' % k, 0)
    def stage(k): return f"{k[0]}{mean(lambda s: x(s, k + '_us') / max(x(s, k), 1)) / 1000:.1f}:{mean(lambda s: 100 * x(s, k + '_slow') / max(x(s, 'lookup'), 1)):.1f}%"
    print(name, each(lambda s: s['requests_per_second'] / 1000, 1) + 'k' if sys.argv[3:] else '', f"{mean(lambda s: s['server_cpu_us_per_request']):.0f}us G{mean(lambda s: s['latencies']['GET']['p50_ms']):.1f}", each(lambda s: s['latencies']['GET']['p99_ms'], 1),
      'P' + each(lambda s: s['latencies']['PUT']['p99_ms']), f"c{mean(lambda s: s['counts']['calls_per_request']):.2f} s{g[-1]['counts']['shards']}", *map(stage, ['lookup', 'round', 'fetch', 'disk']), *(['ERRORS'] if any(s['errors'] for s in g) else []))
