//go:build linux

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
)

// record is record.jsonl, which has a line for each fault, operation and history.
var record struct {
	sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

func openRecord() {
	file, err := os.Create(filepath.Join(*runDirectory, "record.jsonl"))
	requireSuccess(err)
	record.file, record.writer = file, bufio.NewWriterSize(file, 1<<16)
}

func appendToRecord(entry any) {
	record.Lock()
	defer record.Unlock()
	requireSuccess(json.NewEncoder(record.writer).Encode(entry))
}

func closeRecord() { requireSuccess(cmp.Or(record.writer.Flush(), record.file.Close())) }
