package xp

import (
	"fmt"
	"os"
	"runtime/pprof"
	"time"
)

func init() {
	if directory := os.Getenv("XP_PROFILE"); directory != "" && len(os.Args) > 1 && os.Args[1] == "server" {
		time.AfterFunc(7*time.Second, func() {
			file, _ := os.Create(fmt.Sprintf("%s/%d.prof", directory, os.Getpid()))
			_ = pprof.StartCPUProfile(file)
			time.AfterFunc(10*time.Second, pprof.StopCPUProfile)
		})
	}
}
