package topology

import "slices"

// FilterDisks returns a copy of disks with those that pass keep.
func FilterDisks(disks []DiskID, keep func(DiskID) bool) []DiskID {
	return slices.DeleteFunc(slices.Clone(disks), func(disk DiskID) bool { return !keep(disk) })
}

// RemoveDisk returns a copy of disks without removed.
func RemoveDisk(disks []DiskID, removed DiskID) []DiskID {
	return FilterDisks(disks, func(disk DiskID) bool { return disk != removed })
}

// SubtractDisks returns a copy of disks without those in removed.
func SubtractDisks(disks, removed []DiskID) []DiskID {
	return FilterDisks(disks, func(disk DiskID) bool { return !slices.Contains(removed, disk) })
}

// AppendMissingDisks returns a copy of disks, followed by those of added that it lacks.
func AppendMissingDisks(disks, added []DiskID) []DiskID {
	return slices.Concat(disks, SubtractDisks(added, disks))
}
