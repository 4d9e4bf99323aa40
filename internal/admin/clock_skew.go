package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/control"
)

// addClockSkew names the nodes whose wall clocks are far from the median of all that report.
func (s *Status) addClockSkew(reports *control.ReportsResponse) {
	var wallTimes []int64
	for _, heartbeat := range reports.Heartbeats {
		if heartbeat.WallUnixMilliseconds != 0 {
			wallTimes = append(wallTimes, heartbeat.WallUnixMilliseconds)
		}
	}
	slices.Sort(wallTimes)
	for _, node := range reports.Map.Nodes {
		wallTime := reports.Heartbeats[node.Id].GetWallUnixMilliseconds()
		if wallTime == 0 {
			continue
		}
		offset, direction := time.UnixMilli(wallTime).Sub(time.UnixMilli(wallTimes[len(wallTimes)/2])), "ahead of"
		if offset < 0 {
			direction = "behind"
		}
		if offset.Abs() > control.MaxWallClockSkew {
			s.Warnings = append(s.Warnings, fmt.Sprintf("the clock of node %s is %v %s the median of the nodes", node.Name, offset.Abs().Round(time.Second), direction))
		}
	}
}
