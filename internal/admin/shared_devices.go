package admin

import (
	"maps"
	"slices"
	"strings"
)

// addSharedDevices adds a warning for each device that stores more than one working data disk.
func (s *Status) addSharedDevices() {
	nodeNames, paths := make(map[string][]string), make(map[string][]string) // By device ID, with one element for each disk.
	for _, node := range s.Nodes {
		for _, disk := range node.Disks {
			for _, id := range disk.DeviceIDs {
				if disk.State != "failed" {
					nodeNames[id], paths[id] = append(nodeNames[id], node.Name), append(paths[id], disk.Path)
				}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(paths)) {
		if names := slices.Compact(nodeNames[id]); len(names) > 1 {
			s.addWarning(causeSharedDevices, "nodes %s share the device %q: its failure loses the copies of all of them", strings.Join(names, ", "), id)
		} else if len(paths[id]) > 1 {
			s.addWarning(causeSharedDevices, "the disks %q of node %s share the device %q, and count as one disk", paths[id], names[0], id)
		}
	}
}
