#!/usr/bin/env bash
# Plots p99 latency against load from the open-loop lines of a table of bench.sh. It needs gnuplot.
#   scripts/bench-table.sh sweep | scripts/bench-plot.sh >latency.svg
set -euo pipefail
points=$(mktemp)
trap 'rm "$points"' EXIT

# One block for each target. A line has the median rate, then the median and range of GET and of PUT.
awk -F'|' '
  function split_cell(cell, values) { return split(cell, values, /[][ -]+/) > 1 ? values[1] " " values[2] " " values[3] : cell " " cell " " cell }
  $3 == "open" {
    if ($2 != target) printf "%s\"%s\"\n", (target == "" ? "" : "\n\n"), $2
    target = $2
    print $4 / 1000, split_cell($8), split_cell($9)
  }' >"$points"
[[ -s $points ]] || { echo "stdin has no open-loop line of a table of bench.sh" >&2; exit 1; }

gnuplot <<SCRIPT
set terminal svg size 900,380 font "sans-serif,13" background "white" noenhanced
set multiplot layout 1,2
set xlabel "thousands of requests/s"
set ylabel "ms, median and range of the runs"
set xrange [0:*]
set logscale y 2
set grid
set key top left
do for [panel = 1:2] {
  set title word("GET PUT", panel) . " p99"
  plot for [target = 0:*] "$points" index target using 1:3*panel-1:3*panel:3*panel+1 with yerrorlines pointtype 7 pointsize 0.5 title columnheader(1), \\
    real(word("10 50", panel)) dashtype 2 linecolor "gray40" title "limit"
}
unset multiplot
SCRIPT
