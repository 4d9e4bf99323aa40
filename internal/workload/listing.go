package workload

import (
	"bytes"
	"fmt"
	"net/http"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// pageSize is the default and the maximum number of entries in an S3 listing.
const pageSize = 1000

// listDirectory lists one directory, which fits one page.
func (w *worker) listDirectory(space *keySpace, directory int) bool {
	w.nameBuffer = append(space.appendDirectory(w.nameBuffer[:0], directory), '/')
	start := directory * space.keysPerDirectory
	if w.requestListing(string(w.nameBuffer), "", false) {
		w.checkObjectListing(space, start, start+space.keysPerDirectory)
	}
	return w.finish(0)
}

// listObjectsAfter lists one page of a key space that has one table.
func (w *worker) listObjectsAfter(k key) {
	if w.requestListing(k.space.prefixes[0], k.String(), false) {
		w.checkObjectListing(k.space, k.index+1, maxKeyCount)
	}
	w.finish(0)
}

// listDirectoriesFrom lists one page of common prefixes of a key space that has one table.
func (w *worker) listDirectoriesFrom(space *keySpace, directory int) {
	if w.requestListing(space.prefixes[0], string(space.appendDirectory(nil, directory)), true) {
		w.checkDirectoryListing(space, directory)
	}
	w.finish(0)
}

// requestListing begins a ListObjectsV2 operation, and reports whether w.body holds a page.
func (w *worker) requestListing(prefix, startAfter string, hasDelimiter bool) bool {
	query := []sigv4.Field{
		{Name: "delimiter", Value: "/"}, {Name: "list-type", Value: "2"}, {Name: "prefix", Value: prefix}, {Name: "start-after", Value: startAfter},
	}
	if startAfter == "" {
		query = query[:len(query)-1]
	}
	if hasDelimiter {
		w.begin(history.List, nil)
	} else {
		query = query[1:]
		w.begin(history.List, func() history.Request { return history.Request{Key: prefix, StartAfter: startAfter} })
	}
	if !w.sendDocument(request{method: http.MethodGet, path: w.run.bucketPath, query: query}, "") {
		return false
	}
	// A server may read the keys while it streams the page.
	w.current.during.Return = w.run.getTime()
	if w.current.status != http.StatusOK {
		w.failWithStatus()
		return false
	}
	truncated, _ := findElement(w.body.Bytes(), "<IsTruncated>")
	w.current.response = history.Response{Outcome: history.OK, Truncated: string(truncated) == "true"}
	return true
}

// checkObjectListing checks the page against every key from start to end, listed or not.
func (w *worker) checkObjectListing(space *keySpace, start, end int) {
	end = min(end, space.getCount())
	next, entryCount := start, 0
	for _, rest, found := bytes.Cut(w.body.Bytes(), []byte("<Contents>")); found; entryCount++ {
		var entry []byte
		entry, rest, found = bytes.Cut(rest, []byte("<Contents>"))
		name, _ := findElement(entry, "<Key>")
		tag, _ := findElement(entry, "<ETag>")
		size, _ := findElement(entry, "<Size>")
		listed := key{space, int(parseNumber(name[max(0, len(name)-indexDigits):]))}
		actual := observation{ETag: parseETag(tag), Size: max(0, parseNumber(size))}
		if w.isRecorded() {
			w.current.response.Entries = append(w.current.response.Entries, history.Entry{Key: string(name), Value: actual.ETag.String()})
		}
		if listed.index < next || listed.index >= end || entryCount == pageSize || !bytes.Equal(name, listed.appendName(w.nameBuffer[:0])) {
			w.reportIfWrong(key{space, start}, fmt.Errorf("%w: entry %d, %q, is out of order, out of range or unknown", errListing, entryCount, name))
			return
		}
		w.checkOmittedKeys(space, next, listed.index)
		_, err := listed.getChecker().checkRead(actual, w.current.during)
		w.reportIfWrong(listed, err)
		next = listed.index + 1
	}
	w.checkEndOfListing(space, next, end)
}

// checkDirectoryListing checks that each listed directory may have had an object, and that each
// omitted one may have had none.
func (w *worker) checkDirectoryListing(space *keySpace, start int) {
	next, size := start, space.keysPerDirectory
	for rest, entryCount := w.body.Bytes(), 0; ; entryCount++ {
		if _, rest = findElement(rest, "<CommonPrefixes>"); rest == nil {
			break
		}
		name, _ := findElement(rest, "<Prefix>")
		stem, hasSlash := bytes.CutSuffix(name, []byte("/"))
		directory := int(parseNumber(stem[max(0, len(stem)-directoryDigits):]))
		if directory < next || directory >= space.getDirectoryCount() || entryCount == pageSize ||
			!hasSlash || !bytes.Equal(stem, space.appendDirectory(w.nameBuffer[:0], directory)) {
			w.reportIfWrong(key{space, start * size}, fmt.Errorf("%w: prefix %d, %q, is out of order or unknown", errListing, entryCount, name))
			return
		}
		w.checkOmittedKeys(space, next*size, directory*size)
		next = directory + 1
		index := directory * size
		for index < next*size && !(key{space, index}).getChecker().mayBePresent(w.current.during.Call) {
			index++
		}
		if index == next*size {
			w.reportIfWrong(key{space, directory * size}, fmt.Errorf("%w: prefix %q has no object", errStale, name))
		}
	}
	w.checkEndOfListing(space, next*size, space.getCount())
}

func (w *worker) checkEndOfListing(space *keySpace, next, end int) {
	if !w.current.response.Truncated {
		w.checkOmittedKeys(space, next, end)
	}
}

func (w *worker) checkOmittedKeys(space *keySpace, start, end int) {
	for index := start; index < end; index++ {
		omitted := key{space, index}
		_, err := omitted.getChecker().checkRead(absentObservation, w.current.during)
		w.reportIfWrong(omitted, err)
	}
}
