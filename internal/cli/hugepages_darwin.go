package cli

import "errors"

func adviseHugePages(int64) error { return errors.New("macOS has no transparent huge pages") }
