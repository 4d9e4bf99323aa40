package devcluster

import "syscall"

// killWithParent has no equivalent on macOS. The next Start stops the nodes that a crashed owner left.
func killWithParent(*syscall.SysProcAttr) {}
