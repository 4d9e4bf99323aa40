#!/bin/bash
# Builds bin/tyto with two switches in the Go scheduler, which bound the gain of fewer wake-ups.
set -e
R=$(go env GOROOT)/src/runtime/proc.go; mkdir -p bin
sed -e '1138s/wakep()/xpWake()/; 4016s/wakep()/xpWake()/; 5305s/wakep()/xpWake()/' \
 -e '3754s/^/if xpPause != 0 \&\& (delay < 0 || delay > 600000) { usleep(xpPause); if delay > 0 { delay -= 300000 } }\n/' \
 -e 's/^\tpp := getg().m.p.ptr()\n\tif pp == nil//' \
 -e '4088s/^/if pp != nil \&\& xpLazy != 0 \&\& gcphase == _GCoff \&\& q.size < 8 \&\& pp.runqtail-pp.runqhead < 8 { if q = runqputbatchXP(pp, q); q.empty() { return } }\n/' $R > bin/proc.txt
cat >> bin/proc.txt <<'X'
var xpLazy, xpPause uint32
func XPSet(lazy, pause uint32) { xpLazy, xpPause = lazy, pause }
func runqputbatchXP(pp *p, q gQueue) gQueue { runqputbatch(pp, &q); return q }
func xpWake() {
	if pp := getg().m.p.ptr(); xpLazy == 0 || pp == nil || gcphase != _GCoff || pp.runqtail-pp.runqhead >= 8 {
		wakep()
	}
}
X
echo "{\"Replace\":{\"$R\":\"$PWD/bin/proc.txt\"}}" > bin/overlay.json
go build -tags overlay -overlay bin/overlay.json -o bin/tyto ./cmd/tyto
go build -o bin/xpreport ./scripts/xpreport
