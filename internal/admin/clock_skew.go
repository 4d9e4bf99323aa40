package admin

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/control"
)

// maxClockOffset is far above the age of a heartbeat, and far below the offset at which a node refuses signatures.
const maxClockOffset = time.Minute

// addClockSkew names the nodes whose wall clocks are far from the median of all that report. s.Nodes is in the order of the map.
func (s *Status) addClockSkew(reports *control.ReportsResponse) {
	var wallTimes []int64
	for _, heartbeat := range reports.Heartbeats {
		if heartbeat.WallUnixMilliseconds != 0 {
			wallTimes = append(wallTimes, heartbeat.WallUnixMilliseconds)
		}
	}
	slices.Sort(wallTimes)
	var names []string
	for index, node := range reports.Map.Nodes {
		wallTime := reports.Heartbeats[node.Id].GetWallUnixMilliseconds()
		if wallTime == 0 {
			continue
		}
		offset, direction := time.UnixMilli(wallTime).Sub(time.UnixMilli(wallTimes[len(wallTimes)/2])).Round(time.Second), "ahead of"
		if offset < 0 {
			direction = "behind"
		}
		if offset.Abs() > maxClockOffset {
			names, s.Nodes[index].ClockOffsetSeconds = append(names, node.Name), int64(offset.Seconds())
			s.addWarning(causeWrongClocks, "the clock of node %s is %v %s the median of the nodes", node.Name, offset.Abs(), direction)
		}
	}
	if len(names) > 0 {
		slices.Sort(names)
		s.Findings.setTitle(causeWrongClocks, "%s", formatNodes(names, "has a wrong clock", "have wrong clocks"))
	}
}
