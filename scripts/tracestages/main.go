// Command tracestages divides the time of S3 requests into stages, for the typical request and for the slowest 1%.
//
// Its arguments are execution traces from the /debug/pprof/trace of one or more servers. docs/bench.md explains the output.
package main

import (
	"bufio"
	"fmt"
	"os"
)

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: tracestages TRACE_FILE...")
		os.Exit(2)
	}
	result := newAnalysis()
	for _, path := range os.Args[1:] {
		if err := addFile(result, path); err != nil {
			fmt.Fprintf(os.Stderr, "error: %s: %v\n", path, err)
			os.Exit(1)
		}
	}
	fmt.Print(formatReport(result))
}

func addFile(result *analysis, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return result.addTrace(bufio.NewReader(file))
}
