package xp

import (
	"fmt"
	"os"
	"runtime/trace"
	"time"
)

func init() {
	if directory := os.Getenv("XP_TRACE"); directory != "" && len(os.Args) > 1 && os.Args[1] == "server" {
		time.AfterFunc(11*time.Second, func() {
			file, _ := os.Create(fmt.Sprintf("%s/%d.trace", directory, os.Getpid()))
			_ = trace.Start(file)
			time.AfterFunc(3*time.Second, trace.Stop)
		})
	}
}
