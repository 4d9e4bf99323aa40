package writer_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/topology"
)

// pausedUpload is a write whose body arrives only through sendBlock.
type pausedUpload struct {
	object    *extenttest.Object
	body      *io.PipeWriter
	sentBytes int
	result    chan error
}

func startPausedUpload(t *testing.T, gateway *extenttest.Node, blockCount int) *pausedUpload {
	reader, body := io.Pipe()
	u := &pausedUpload{object: extenttest.NewObject(blockCount * extent.BlockSize), body: body, result: make(chan error, 1)}
	t.Cleanup(func() { _ = body.Close() })
	go func() {
		written, err := gateway.Writer.Write(t.Context(), u.object.Owner, -1, reader)
		if err == nil {
			u.object.Segments = written.Segments
			written.Release()
		}
		u.result <- err
	}()
	return u
}

func (u *pausedUpload) sendBlock(t *testing.T) {
	_, err := u.body.Write(u.object.Data[u.sentBytes:][:extent.BlockSize])
	require.NoError(t, err)
	u.sentBytes += extent.BlockSize
	time.Sleep(2 * time.Second)
}

func (u *pausedUpload) finishUpload(t *testing.T, gateway *extenttest.Node) {
	require.NoError(t, u.body.Close())
	require.NoError(t, <-u.result)
	gateway.RequireReadable(u.object)
}

// getOpenLengths returns the length of each open extent that has data.
func getOpenLengths(cluster *extenttest.Cluster) map[uint64]int {
	lengths := map[uint64]int{}
	for _, row := range cluster.Table.ListRows() {
		info, err := cluster.GetDisk(row.Disks[0]).FS().Stat(cluster.GetPath(row.Disks[0], extent.ID(row.Id)))
		if err == nil && row.State == extent.State_STATE_OPEN && info.Size() > 0 {
			lengths[row.Id] = int(info.Size())
		}
	}
	return lengths
}

func TestSlowUploadDoesNotKeepOtherWritesInOpenExtents(t *testing.T) {
	// The upload writes 8%, 6% and 3% of all bytes. The shares nearest to a tenth detect a threshold that is too low.
	for name, competingBytes := range map[string]int{"768 KiB": 768 << 10, "1 MiB": 1 << 20, "2 MiB": 2 << 20} {
		t.Run(name, func(t *testing.T) { checkHeldShares(t, competingBytes) })
	}
}

// checkHeldShares writes competingBytes after each block of a slow upload.
func checkHeldShares(t *testing.T, competingBytes int) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		const blockCount = 20
		gateway.StartWriter(writer.Config{})
		upload := startPausedUpload(t, gateway, blockCount)
		for range blockCount {
			upload.sendBlock(t)
			gateway.Write(competingBytes)
		}
		time.Sleep(35 * time.Second)
		openLengths, heldBytes := getOpenLengths(cluster), map[uint64]int{}
		require.NotEmpty(t, openLengths)
		upload.finishUpload(t, gateway)
		for _, segment := range upload.object.Segments {
			heldBytes[segment.ExtentId] += int(segment.Length)
			require.Less(t, len(cluster.ReadReplica(segment.Disks[0], extent.ID(segment.ExtentId))), 10*upload.sentBytes)
		}
		for id, length := range openLengths {
			require.Less(t, length, 10*heldBytes[id], "the upload fills a tenth of each extent that it keeps open")
		}
		cluster.WaitUntil(35*time.Second, func() bool { return len(getOpenLengths(cluster)) == 0 })
	})
}

func TestSlowUploadReleasesItsEpochWithinAnHour(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		gateway.StartWriter(writer.Config{})
		upload := startPausedUpload(t, gateway, 1)
		upload.sendBlock(t)
		cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Epoch = 9 })
		time.Sleep(30 * time.Minute)
		require.EqualValues(t, 1, gateway.Writer.OldestEpoch(), "an extent that the upload fills alone is not copied early")
		time.Sleep(30 * time.Minute)
		require.EqualValues(t, 9, gateway.Writer.OldestEpoch())
		upload.finishUpload(t, gateway)
	})
}

func TestSlowUploadSurvivesAnInterruptedRelocation(t *testing.T) {
	for _, bodyError := range []error{nil, errors.New("connection reset")} {
		extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
			gateway.StartWriter(writer.Config{})
			upload := startPausedUpload(t, gateway, 1)
			upload.sendBlock(t)
			for range 4 {
				gateway.Write(1 << 20)
			}
			time.Sleep(time.Second)
			for id := range topology.DiskID(18) {
				cluster.GetDisk(id + 1).SetDelay(2 * time.Second)
			}
			time.Sleep(33 * time.Second)
			if bodyError == nil {
				upload.finishUpload(t, gateway)
			} else {
				require.NoError(t, upload.body.CloseWithError(bodyError))
				require.ErrorIs(t, <-upload.result, bodyError)
			}
			for id := range topology.DiskID(18) {
				cluster.GetDisk(id + 1).ClearFaults()
			}
			cluster.WaitUntil(time.Minute, func() bool { return len(getOpenLengths(cluster)) == 0 })
		})
	}
}
