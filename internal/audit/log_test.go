package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(batch []byte) (int, error) { return f(batch) }

func TestNoValueCanForgeALine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log, key := NewLog(&output, false), "a\"}\n{\"key\":\"\\é\x00"
		log.Record(&Event{Time: time.Unix(1, 5e6), Address: netip.IPv6Loopback(), Key: key + "\xff", Bucket: strings.Repeat("b", 9999), Source: strings.Repeat("s", 9999), Status: 200})
		log.Flush()
		var actual map[string]any
		require.NoError(t, json.Unmarshal(output.Bytes(), &actual))
		require.Equal(t, map[string]any{
			"time": "1970-01-01T00:00:01.005Z", "address": "::1", "key": key + "\uFFFD", "status": 200.0,
			"bucket": strings.Repeat("b", maxValueSize), "source": strings.Repeat("s", maxSourceSize),
		}, actual)
		require.Equal(t, 1, bytes.Count(output.Bytes(), []byte("\n")))
	})
}

func TestLongestCopySourceIsRecordedWithItsVersionID(t *testing.T) {
	source := "%2F" + strings.Repeat("%62", 63) + "%2F" + strings.Repeat("%6B", 1024) + "?versionId=" + strings.Repeat("0", 32)
	var actual struct{ Source string }
	require.NoError(t, json.Unmarshal(append((&Event{Source: source}).appendMembers(nil), '}'), &actual))
	require.Equal(t, source, actual.Source)
}

// Python's splitlines ends a line at U+0085, U+2028 and U+2029, and a terminal interprets U+009B.
func TestControlCharactersAndLineSeparatorsAreEscaped(t *testing.T) {
	require.Equal(t, `"\u001b\u007f\u0085\u009b\u2028\u2029é"`, string(appendString(nil, "\x1b\x7f\u0085\u009b\u2028\u2029é")))
}

func TestBlockedOutputDropsRefusalsBeforeChangesAndCountsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		unblocked := make(chan struct{})
		log := NewLog(writerFunc(func(batch []byte) (int, error) {
			<-unblocked
			return output.Write(batch)
		}), false)
		const refusalCount = 5000
		for range refusalCount {
			log.Record(&Event{Key: strings.Repeat("k", 1000), IsLowPriority: true})
		}
		log.Record(&Event{Key: strings.Repeat("k", 1000), Operation: "DeleteObject"})
		close(unblocked)
		log.Flush()

		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		var last struct {
			Operation    string
			DroppedCount uint64 `json:"dropped_lines"`
		}
		require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
		require.Equal(t, "DeleteObject", last.Operation)
		require.Positive(t, last.DroppedCount)
		require.EqualValues(t, refusalCount+1-len(lines), last.DroppedCount)
		require.Equal(t, last.DroppedCount, log.GetDroppedCount())
	})
}

func TestLinesAreBatchedAndAFailedWriteDamagesOnlyItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writes []string
		log := NewLog(writerFunc(func(batch []byte) (int, error) {
			if len(writes) == 0 {
				writes = append(writes, string(batch[:len(batch)/2]))
				return len(batch) / 2, io.ErrShortWrite
			}
			writes = append(writes, string(batch))
			return len(batch), nil
		}), false)
		for range 2 {
			for range 3 {
				log.Record(&Event{})
			}
			time.Sleep(batchDelay)
			synctest.Wait()
		}
		require.Len(t, writes, 3, "two batches and a newline")
		var isValid []bool
		for line := range strings.Lines(strings.Join(writes, "")) {
			isValid = append(isValid, json.Valid([]byte(line)))
		}
		require.Equal(t, []bool{true, false, true, true, true}, isValid)
		require.EqualValues(t, 2, log.GetDroppedCount())
	})
}

func TestRenamingTheFileRotatesTheLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	file, err := OpenFile(path)
	require.NoError(t, err)
	_, err = file.Write([]byte("first"))
	require.NoError(t, errors.Join(err, os.Rename(path, path+".1")))
	_, err = file.Write([]byte("second"))
	require.NoError(t, errors.Join(err, file.file.Close()))
	for path, expected := range map[string]string{path + ".1": "first", path: "second"} {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func BenchmarkRecord(b *testing.B) {
	log := NewLog(io.Discard, false)
	defer log.Flush()
	event := &Event{
		Time: time.Now(), RequestID: []byte("0123456789abcdef"), Address: netip.IPv6Loopback(), KeyID: "TYEXAMPLEACCESSKEYID",
		Operation: "PutObject", Bucket: "lake", Key: "db/events/data/00000-0-0123456789abcdef.parquet", Status: 200,
	}
	for b.Loop() {
		log.Record(event)
	}
}

func TestRequestsWithoutCredentialsAddABoundedSizeEachDay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		size := 0
		log := NewLog(writerFunc(func(batch []byte) (int, error) { size += len(batch); return len(batch), nil }), false)
		refusal := &Event{Source: strings.Repeat("s", maxSourceSize), Status: 403, IsLowPriority: true}
		log.anonymousBytes.AllowN(time.Now(), anonymousBytesPerDay-1<<20)
		for range 1000 {
			log.Record(refusal)
			log.Flush()
		}
		require.InDelta(t, 1<<20, size, 2*maxSourceSize)
		droppedCount := log.GetDroppedCount()
		require.NotZero(t, droppedCount)
		log.Record(&Event{KeyID: "key", Source: refusal.Source, Status: 403, IsLowPriority: true})
		time.Sleep(time.Minute)
		log.Record(refusal)
		log.Flush()
		require.Equal(t, droppedCount, log.GetDroppedCount())
	})
}

func TestSweepWaitsForASlowOutputAndLeavesRoomForRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sweepLineCount = 4000
		lineCount := 0
		log := NewLog(writerFunc(func(batch []byte) (int, error) {
			time.Sleep(100 * time.Millisecond)
			lineCount += bytes.Count(batch, []byte("\n"))
			return len(batch), nil
		}), false)
		for range sweepLineCount {
			log.RecordWhenRoom(t.Context(), &Event{Source: strings.Repeat("s", maxSourceSize)})
			log.Record(&Event{KeyID: "key"})
		}
		log.Flush()
		require.Equal(t, 2*sweepLineCount, lineCount)
	})
}
