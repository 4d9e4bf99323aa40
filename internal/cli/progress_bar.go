package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"
)

const progressBarWidth = 30

// progressBar redraws one line on a terminal, and otherwise prints a line now and then. It is not safe for concurrent use.
type progressBar struct {
	output                 io.Writer
	isTerminal             bool
	doneCount, totalCount  int
	startTime, lastPrinted time.Time
}

func newProgressBar(output io.Writer, totalCount int) *progressBar {
	bar := &progressBar{output: output, totalCount: totalCount, startTime: time.Now(), lastPrinted: time.Now()}
	if file, isFile := output.(*os.File); isFile {
		info, err := file.Stat()
		bar.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return bar
}

func (b *progressBar) advance() {
	b.doneCount++
	if elapsed := time.Since(b.lastPrinted); b.isTerminal && elapsed >= 100*time.Millisecond {
		b.printLine("\r")
	} else if elapsed >= 5*time.Second {
		b.printLine("\n")
	}
}

func (b *progressBar) finish() { b.printLine("\n") }

func (b *progressBar) printLine(end string) {
	totalCount := max(b.totalCount, b.doneCount, 1)
	filled, rate := progressBarWidth*b.doneCount/totalCount, float64(b.doneCount)/max(time.Since(b.startTime).Seconds(), 0.001)
	fmt.Fprintf(b.output, "[%-*s] %3d%% %d/%d, %6.0f/s%s", progressBarWidth, strings.Repeat("#", filled), 100*b.doneCount/totalCount, b.doneCount, totalCount, rate, end)
	b.lastPrinted = time.Now()
}
