package object

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// requireUnavailableInTime runs the operations concurrently.
func (f *fixture) requireUnavailableInTime(operations map[string]func() error) {
	var group sync.WaitGroup
	for name, operation := range operations {
		group.Go(func() {
			start := time.Now()
			if err := operation(); !errors.Is(err, ErrUnavailable) || time.Since(start) >= 5*time.Second {
				f.Errorf("%s returned %v after %v", name, err, time.Since(start))
			}
		})
	}
	group.Wait()
}

func (f *fixture) setZonePaused(zone byte, isPaused bool) {
	for _, node := range f.cluster.Nodes {
		if node.Name[0] == zone {
			f.cluster.Network.SetPaused(node.Name, isPaused)
		}
	}
}

func getError[Output any](_ Output, err error) error { return err }

func TestEveryOperationFailsInTimeWithoutMajority(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(1000)
		f.put("key", data)
		f.requireBytes(GetInput{Key: "key"}, data)
		upload := f.uploadParts(CreateUploadInput{Key: "key"}, data)
		for _, zone := range []byte("bc") {
			f.setZonePaused(zone, true)
			defer f.setZonePaused(zone, false)
		}
		time.Sleep(time.Second) // Leases outlast the majority by less than this.

		s, source := f.writer, CopySource{Bucket: testBucket, Key: "key"}
		f.requireUnavailableInTime(map[string]func() error{
			"CreateBucket": func() error { return s.CreateBucket(background, "other") },
			"GetBucket":    func() error { return getError(s.GetBucket(background, testBucket)) },
			"ListBuckets":  func() error { return getError(s.ListBuckets(background)) },
			"DeleteBucket": func() error { return s.DeleteBucket(background, testBucket) },
			"buffered PUT": func() error { return f.tryPut("key", Payload{Data: data}) },
			"streamed PUT": func() error { return f.tryPut("key", streamPayload(data)) },
			"cached GET":   func() error { return getError(f.get(GetInput{Key: "key"})) },
			"absent GET":   func() error { return getError(f.get(GetInput{Key: "absent"})) },
			"DeleteObject": func() error { return s.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err },
			"DeleteObjects": func() error {
				results, err := s.DeleteObjects(background, testBucket, []Deletion{{Key: "key"}})
				if err != nil {
					return err
				}
				return results[0].Err
			},
			"SetObjectTags": func() error { return s.SetObjectTags(background, testBucket, "key", "", nil) },
			"ListObjects":   func() error { return getError(s.ListObjects(background, ListInput{Bucket: testBucket})) },
			"CopyObject": func() error {
				return getError(s.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: "copy"}))
			},
			"CreateUpload": func() error {
				return getError(s.CreateUpload(background, CreateUploadInput{Bucket: testBucket, Key: "key"}))
			},
			"ListParts":      func() error { return getError(s.ListParts(background, upload.UploadName, PartPage{})) },
			"CompleteUpload": func() error { return getError(s.CompleteUpload(background, upload)) },
			"AbortUpload":    func() error { return s.AbortUpload(background, upload.UploadName) },
		})
	})
}

func TestStalledDisksFailTransfersInTime(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", generateBytes(1000))
		for _, device := range f.disks {
			device.Stall()
			defer device.Resume()
		}
		f.requireUnavailableInTime(map[string]func() error{
			"GET": func() error { return getError(f.get(GetInput{Key: "key"})) },
			"PUT": func() error { return f.tryPut("key", streamPayload(generateBytes(1<<20))) },
		})
	})
}

// The record arrives after 1.2 s, and the next step hangs.
func TestStepsOfOneRequestShareOneDeadline(t *testing.T) {
	source := CopySource{Bucket: testBucket, Key: "empty"}
	for name, operation := range map[string]func(*gateway, UploadName) error{
		"GetObject": func(s *gateway, _ UploadName) error {
			return getError(s.GetObject(background, GetInput{Bucket: testBucket, Key: "large"}))
		},
		"CopyObject": func(s *gateway, _ UploadName) error {
			return getError(s.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: "copy"}))
		},
		"CopyObject onto itself": func(s *gateway, _ UploadName) error {
			return getError(s.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: "empty", ChecksumAlgorithm: ChecksumCRC32}))
		},
		"UploadPartCopy": func(s *gateway, upload UploadName) error {
			return getError(s.UploadPartCopy(background, CopyPartInput{UploadName: upload, PartNumber: 1, Source: source}))
		},
	} {
		runInCluster(t, func(f *fixture) {
			f.put("empty", nil)
			f.put("large", generateBytes(1<<20))
			upload := f.uploadParts(CreateUploadInput{Key: "key"})
			for _, node := range f.cluster.Nodes {
				f.cluster.Network.SetConditions(node.Name, f.writer.host.Name, rpc.Conditions{Delay: 1200 * time.Millisecond})
				time.AfterFunc(time.Second, func() { f.cluster.Network.SetBlocked(f.writer.host.Name, node.Name, true) })
			}
			f.requireUnavailableInTime(map[string]func() error{name: func() error { return operation(f.writer, upload.UploadName) }})
		})
	}
}

func TestUploadsThatQueueForSlowDisksSucceed(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		for _, device := range f.disks {
			device.SetDelay(400 * time.Millisecond)
			defer device.SetDelay(0)
		}
		data, start := generateBytes(1<<20), time.Now()
		var uploads errgroup.Group
		for index := range 50 {
			uploads.Go(func() error { return f.tryPut(fmt.Sprint(index), streamPayload(data)) })
		}
		require.NoError(f, uploads.Wait())
		require.Greater(f, time.Since(start), stepTimeout, "the last upload waits for longer than the timeout")
	})
}

// triggerReader calls a function when it is read, and yields no bytes.
type triggerReader func()

func (r triggerReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestTransfersSurviveZonePause(t *testing.T) {
	for _, zone := range []byte("abc") {
		t.Run(string(zone), func(t *testing.T) {
			runInCluster(t, func(f *fixture) {
				data := generateBytes(6 << 20)
				pauseZone := triggerReader(func() { f.setZonePaused(zone, true) })
				body := io.MultiReader(bytes.NewReader(data[:2<<20]), pauseZone, bytes.NewReader(data[2<<20:]))
				require.NoError(f, f.tryPut("key", Payload{Reader: body, Size: int64(len(data))}))
				f.setZonePaused(zone, false)

				output, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key"})
				require.NoError(f, err)
				defer output.Body.Close()
				actual, err := io.ReadAll(io.MultiReader(pauseZone, output.Body))
				require.NoError(f, err)
				require.True(f, bytes.Equal(data, actual))
				f.setZonePaused(zone, false)
			})
		})
	}
}

// slowReader waits for longer than any deadline before each read.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(stepTimeout + time.Second)
	return r.Reader.Read(buffer)
}

func TestSlowClientHasNoDeadline(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(100_000)
		require.NoError(f, f.tryPut("key", Payload{Reader: slowReader{bytes.NewReader(data)}, Size: int64(len(data))}))
		f.requireBytes(GetInput{Key: "key"}, data)

		expected, body := f.openMultipartObject()
		time.Sleep(stepTimeout + time.Second)
		actual, err := io.ReadAll(body)
		require.NoError(f, err)
		require.True(f, bytes.Equal(expected, actual))
	})
}

// I2: an unknown outcome is never a client error, whatever else the error wraps.
func TestUnknownOutcomeIsNeverClientError(t *testing.T) {
	for _, candidate := range clientErrors {
		require.Equal(t, error(candidate.result), translateError(fmt.Errorf("commit: %w", candidate.cause)))
		actual := translateError(fmt.Errorf("%w: %w", metadata.ErrOutcomeUnknown, candidate.cause))
		require.Equal(t, ErrUnavailable.Code, actual.(*Error).Code) //nolint:errorlint // The outermost code is the response.
	}
}
