# One read-only, unreadable or stalled disk stopped a node from starting

**Found by** an independent review against operating-system and library behaviour (a model).

Three reports had one cause: the start handled the disks in turn, and tolerated only a failure to read the label.

| Disk | Symptom | Fix |
|---|---|---|
| Read-only | Exit with "in use by another process" | The lock file is first opened as an ordinary file. A failure fails the disk; only a conflict stops the node |
| EIO at its mount point | Exit with "file exists" | The node, not the command line, creates the directory, and a failure fails the disk |
| Stalled | No start and no log line | The stall watchdog starts first. Small-file operations run on a goroutine of their own, and their caller returns when the disk fails |

Putting Pebble's lock call on such a goroutine would not do: it holds a process-wide mutex, so one stalled disk would block every other lock.
If no disk is usable, the node exits with the first disk's error, so a wrong owner does not start a rebuild of the whole node.
A stop no longer waits for a stalled disk beyond 20 s.

**Cost.** A mistyped path that cannot be created no longer stops a node that has other disks; the log names it. A stalled disk delays the start by 30 s.

**Tests.** `TestNodeStartsWithoutAFaultyDisk`, `TestFailureReleasesAReadThatTheKernelBlocks`. The bound on a stop has no test.
