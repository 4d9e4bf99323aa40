// Command xpstalls sums the intervals of over 1.5 ms in which one goroutine held a thread or waited for a mutex.
package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/exp/trace"
)

func describe(s trace.Stack) (top, root string) {
	for f := range s.Frames() {
		name := f.Func[strings.LastIndex(f.Func, "/")+1:]
		if top == "" && strings.Contains(f.Func, "/") && !strings.HasPrefix(f.Func, "internal") {
			top = name
		}
		if !strings.HasPrefix(name, "sync.") && !strings.HasPrefix(name, "pprof.") {
			root = name
		}
	}
	return strings.NewReplacer("(*", "", ")", "").Replace(top), strings.NewReplacer("(*", "", ")", "").Replace(root)
}

func main() {
	type sum struct {
		count      int
		total, max time.Duration
	}
	sums := map[string]*sum{}
	add := func(key string, d time.Duration) {
		if d > 1500*time.Microsecond {
			if sums[key] == nil {
				sums[key] = &sum{}
			}
			s := sums[key]
			s.count, s.total, s.max = s.count+1, s.total+d, max(s.max, d)
		}
	}
	for _, path := range os.Args[1:] {
		file, _ := os.Open(path)
		reader, err := trace.NewReader(file)
		if err != nil {
			continue
		}
		since, label, ranges := map[trace.GoID]trace.Time{}, map[trace.GoID]string{}, map[string]trace.Time{}
		var last trace.Time
		for {
			e, err := reader.ReadEvent()
			if err != nil {
				break
			}
			if last != 0 {
				add("NO EVENT", e.Time().Sub(last))
			}
			last = e.Time()
			switch e.Kind() {
			case trace.EventRangeBegin:
				ranges[e.Range().Name] = e.Time()
			case trace.EventRangeEnd:
				if start := ranges[e.Range().Name]; start != 0 {
					add(e.Range().Name, e.Time().Sub(start))
				}
			case trace.EventStateTransition:
				t := e.StateTransition()
				if t.Resource.Kind != trace.ResourceGoroutine {
					continue
				}
				id := t.Resource.Goroutine()
				from, to := t.Goroutine()
				if from == to {
					continue
				}
				top, root := describe(t.Stack)
				if d := e.Time().Sub(since[id]); since[id] != 0 {
					switch {
					case from == trace.GoRunning:
						add("run "+root, d)
					case label[id] != "":
						add(label[id], d)
					}
				}
				since[id], label[id] = e.Time(), ""
				if to == trace.GoSyscall {
					label[id] = "sys " + top
				} else if t.Reason == "sync" {
					label[id] = "lock " + top + " " + root
				}
			}
		}
	}
	keys := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Compare(sums[b].total, sums[a].total) })
	for _, key := range keys[:min(14, len(keys))] {
		fmt.Printf("%d %dms max%d %.70s\n", sums[key].count, sums[key].total.Milliseconds(), sums[key].max.Milliseconds(), key)
	}
}
