package devcluster

import "syscall"

// killWithParent keeps a node from outliving a crashed owner.
func killWithParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
