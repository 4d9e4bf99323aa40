// Command xpreport summarizes the logs of package xp.
package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

type interval struct {
	kind                        byte
	start, duration, peer, node int
}
type period struct {
	start  int
	name   string
	node   int
	values []int
}

func readLines(path string) (lines [][]string) {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			lines = append(lines, fields)
		}
	}
	return lines
}
func toInt(text string) int { value, _ := strconv.Atoi(text); return value }

func main() {
	directory := os.Args[1]
	paths, _ := filepath.Glob(directory + "/*.xp")
	var intervals []interval
	var periods []period
	collections := map[int][]interval{}
	for _, path := range paths {
		lines := readLines(path)
		node, first := 0, len(intervals)
		for _, f := range lines[1:] {
			if f[0] == "P" && len(f) == 72 {
				p := period{start: toInt(f[1]), name: f[2], node: toInt(f[3])}
				for _, text := range f[4:] {
					p.values = append(p.values, toInt(text))
				}
				periods, node = append(periods, p), toInt(f[3])
			} else if len(f) == 4 {
				intervals = append(intervals, interval{f[0][0], toInt(f[1]), toInt(f[2]), toInt(f[3]), 0})
			}
		}
		for i := first; i < len(intervals); i++ {
			intervals[i].node = node
		}
		for _, f := range readLines(lines[0][2]) {
			if f[0] == "gc" && len(f) > 5 {
				var at, a, b, c float64
				fmt.Sscanf(f[2]+" "+f[4], "@%fs %f+%f+%f", &at, &a, &b, &c)
				collections[node] = append(collections[node], interval{start: toInt(lines[0][1]) + int(at*1e6) - 3000, duration: int((a+b+c)*1e3) + 3000})
			}
		}
	}
	var report struct {
		Wrong int `json:"wrong_answers"`
		Steps []struct {
			Rate      float64 `json:"requests_per_second"`
			CPU       float64 `json:"server_cpu_us_per_request"`
			Latencies map[string]map[string]float64
			Counts    struct {
				Shards int
				Calls  map[string]float64 `json:"calls_per_request_by_method"`
			}
		}
	}
	content, _ := os.ReadFile(directory + "/report.json")
	_ = json.Unmarshal(content, &report)
	var windows [][2]int
	for _, f := range readLines(directory + "/progress") {
		if f[1] == "1s" {
			windows = append(windows, [2]int{toInt(f[0]) - 1e6, 0})
		}
		if len(f) > 3 && f[3] == "req/s" && len(windows) > 0 {
			windows[len(windows)-1][1] = toInt(f[0]) - 320e3
		}
	}
	for index, step := range report.Steps {
		w := windows[index]
		fmt.Printf("# %.0f/s %.0fus p50 %.1f p99 %.1f sh %d rd %.2f lk %.2f wrong %d\n", step.Rate, step.CPU, step.Latencies["GET"]["p50_ms"], step.Latencies["GET"]["p99_ms"], step.Counts.Shards,
			step.Counts.Calls["extent.Read/0x0202"], step.Counts.Calls["metadata.Lookup/0x0380"], report.Wrong)
		sums, counts := map[string]*[68]int{}, map[string]int{}
		for _, p := range periods {
			if p.start >= w[0] && p.start <= w[1] {
				if sums[p.name] == nil {
					sums[p.name] = new([68]int)
				}
				counts[p.name]++
				for i, value := range p.values {
					sums[p.name][i] += value
				}
			}
		}
		cpuByNode, busiest, top := map[int]int{}, 0, map[string][3]int{}
		for _, p := range periods {
			if p.start >= w[0] && p.start <= w[1] {
				if cpuByNode[p.node] += p.values[0]; cpuByNode[p.node] > cpuByNode[busiest] {
					busiest = p.node
				}
			}
		}
		for _, p := range periods {
			if t := top[p.name]; p.start >= w[0] && p.start <= w[1] && p.node == busiest {
				top[p.name] = [3]int{t[0] + p.values[0], t[1] + p.values[1], t[2] + p.values[3]}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(sums)) {
			s, gets := sums[name], 0
			for _, count := range s[4:] {
				gets += count
			}
			quantile := func(q float64) float64 {
				remaining := q * float64(gets)
				for i, count := range s[4:] {
					if remaining <= float64(count) {
						return (float64(i) + remaining/float64(count)) / 2
					}
					remaining -= float64(count)
				}
				return 32
			}
			n := float64(gets) * 89 / 80
			fmt.Printf("%s %.0fk %.0fus cs%.1f pf%.1f w%.1f %.1f %.1f %.1f top %.0f/%.2f/%.2f\n", name, n/.31/float64(counts[name])*float64(len(paths))/1000, float64(s[0])/n, float64(s[1])/n, float64(s[2])/n, float64(s[3])/n, quantile(.5), quantile(.9), quantile(.99), float64(top[name][0])/n, float64(top[name][1])/n, float64(top[name][2])/n)
		}
		isBaseline := map[int]bool{}
		for _, p := range periods {
			isBaseline[p.start/310000] = p.name == "-"
		}
		for _, kind := range []byte("LRSCB") {
			var durations []int
			for _, e := range intervals {
				if e.kind == kind && e.start > w[0] && e.start < w[1] && isBaseline[e.start/310000] {
					if durations = append(durations, e.duration); e.duration <= 5000 {
						durations = append(durations, slices.Repeat([]int{e.duration}, 31)...)
					}
				}
			}
			if slices.Sort(durations); len(durations) > 0 {
				fmt.Printf("%c %.1f %.1f; ", kind, float64(durations[len(durations)/2])/1000, float64(durations[len(durations)*99/100])/1000)
			}
		}
		fmt.Println()
	}
}
