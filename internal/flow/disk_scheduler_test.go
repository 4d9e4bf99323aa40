package flow

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// deviceModel serves transfers in the order of their arrival.
type deviceModel struct {
	bytesPerSecond int
	// seekTime occupies the device for each transfer. latency does not.
	seekTime, latency time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
}

func (d *deviceModel) transfer(buffer []byte, _ int64) (int, error) {
	d.mutex.Lock()
	delay := max(time.Until(d.busyUntil), 0) + d.seekTime + time.Duration(len(buffer))*time.Second/time.Duration(d.bytesPerSecond)
	d.busyUntil = time.Now().Add(delay)
	d.mutex.Unlock()
	time.Sleep(delay + d.latency)
	return len(buffer), nil
}

type diskResult struct {
	// shares has the rate of each class, as a share of the device's.
	shares   [classCount]float64
	smallP99 time.Duration
}

// runDiskLoad measures 4 s of saturating transfers of 4 MiB, after 3 s. smallInterval is the time between small reads, or 0 for none.
func runDiskLoad(t *testing.T, device *deviceModel, classes []Class, smallInterval time.Duration) (result diskResult) {
	const warmUp, duration = 3 * time.Second, 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		scheduler, buffer, start := NewDiskScheduler(0), make([]byte, 4<<20), time.Now()
		isMeasuring := func() bool { return time.Since(start) >= warmUp && time.Since(start) < warmUp+duration }
		var group sync.WaitGroup
		var byteCounts [classCount]atomic.Int64
		run := func(class Class, buffer []byte) {
			require.NoError(t, scheduler.Run(t.Context(), class, func() error {
				_, err := scheduler.Transfer(class, buffer, 0, func(part []byte, offset int64) (int, error) {
					if isMeasuring() {
						byteCounts[class].Add(int64(len(part)))
					}
					return device.transfer(part, offset)
				})
				return err
			}))
		}
		for _, class := range slices.Repeat(classes, 6) {
			group.Go(func() {
				for time.Since(start) < warmUp+duration {
					run(class, buffer)
				}
			})
		}
		latencies := []time.Duration{0}
		for ; smallInterval > 0 && time.Since(start) < warmUp+duration; time.Sleep(smallInterval) {
			startedAt := time.Now()
			if run(ClassSmallRead, buffer[:4096]); isMeasuring() {
				latencies = append(latencies, time.Since(startedAt))
			}
		}
		group.Wait()
		slices.Sort(latencies)
		result.smallP99 = latencies[len(latencies)*99/100]
		for class := range byteCounts {
			result.shares[class] = float64(byteCounts[class].Load()) / duration.Seconds() / float64(device.bytesPerSecond)
		}
	})
	return result
}

func TestSmallReadsPassSaturatingTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		device   *deviceModel
		maxP99   time.Duration
		minShare float64
	}{
		"flash":          {&deviceModel{bytesPerSecond: 1e9, latency: 100 * time.Microsecond}, 5 * time.Millisecond, 0.95},
		"network volume": {&deviceModel{bytesPerSecond: 125e6, latency: time.Millisecond}, 8 * time.Millisecond, 0.9},
		"spinning":       {&deviceModel{bytesPerSecond: 200e6, seekTime: 6 * time.Millisecond}, 70 * time.Millisecond, 0.3},
		"high latency":   {&deviceModel{bytesPerSecond: 100e6, latency: 100 * time.Millisecond}, 450 * time.Millisecond, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			result := runDiskLoad(t, test.device, []Class{ClassLarge}, 20*time.Millisecond)
			require.Less(t, result.smallP99, test.maxP99)
			require.Greater(t, result.shares[ClassLarge], test.minShare)
		})
	}
}

func TestSpinningDiskWithoutSmallOperationsGetsLongTransfers(t *testing.T) {
	result := runDiskLoad(t, &deviceModel{bytesPerSecond: 200e6, seekTime: 6 * time.Millisecond}, []Class{ClassLarge}, 0)
	require.Greater(t, result.shares[ClassLarge], 0.7, "whole transfers reach 0.78")
}

func TestBackgroundGetsTheIdleRateOrItsShare(t *testing.T) {
	alone := runDiskLoad(t, &deviceModel{bytesPerSecond: 200e6}, []Class{ClassBackground}, 20*time.Millisecond)
	require.Greater(t, alone.shares[ClassBackground], 0.95)
	shared := runDiskLoad(t, &deviceModel{bytesPerSecond: 200e6}, []Class{ClassLarge, ClassBackground}, 20*time.Millisecond)
	require.InDelta(t, 0.75, shared.shares[ClassLarge], 0.03)
	require.InDelta(t, 0.25, shared.shares[ClassBackground], 0.03)
}

func TestPiecesCoverTheBufferAndStopAtAnError(t *testing.T) {
	scheduler, content := NewDiskScheduler(0), bytes.Repeat([]byte("0123456789"), 100_000)
	scheduler.queue.window.bytes, scheduler.queue.window.maxBytes = 100_000, 200_000
	buffer, pieceCount := make([]byte, 2<<20), 0
	count, err := scheduler.Transfer(ClassLarge, buffer, 4096, func(part []byte, offset int64) (int, error) {
		pieceCount++
		require.Zero(t, offset%pieceAlignment)
		return bytes.NewReader(content).ReadAt(part, offset)
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, content[4096:], buffer[:count])
	require.Greater(t, pieceCount, 9)
	require.Zero(t, scheduler.queue.runningBytes)
}

func TestEachClassHasItsOwnSlotsAndQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewDiskScheduler(8)
		require.LessOrEqual(t, scheduler.GetSlotCount(), 8)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range maxOperationCount {
			go func() { _ = scheduler.Run(ctx, ClassLarge, func() error { <-ctx.Done(); return nil }) }()
		}
		synctest.Wait()
		errHasRun := errors.New("the operation has run")
		require.ErrorIs(t, scheduler.Run(ctx, ClassLarge, func() error { return errHasRun }), ErrQueueFull)
		for _, class := range []Class{ClassSmallRead, ClassSmallWrite, ClassBackground} {
			require.ErrorIs(t, scheduler.Run(ctx, class, func() error { return errHasRun }), errHasRun)
		}
	})
}
