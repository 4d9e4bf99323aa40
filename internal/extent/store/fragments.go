package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxDamagedFragments bounds the reports that wait for a receiver. Scrub finds what is dropped.
	maxDamagedFragments = 256
	// rebuildWindowCount is the number of windows of one rebuild that are in flight.
	rebuildWindowCount = 4
)

// LocalFragment is a file on one of the store's disks.
type LocalFragment struct {
	Disk topology.DiskID
	File *extent.FragmentFile
}

// fragmentServer serves the fragments of encoded extents.
type fragmentServer struct {
	*Store
	damaged                      chan LocalFragment
	rebuiltBytes, crossZoneBytes prometheus.Counter
	// partialSums bounds the inputs that this node adds up for other gateways. Those hold their own limiters meanwhile.
	partialSums *extent.DecodeLimiter
}

func newFragmentServer(store *Store) *fragmentServer {
	transport, registerer := store.config.Transport, store.config.Registerer
	s := &fragmentServer{
		Store: store, damaged: make(chan LocalFragment, maxDamagedFragments),
		partialSums:    extent.NewDecodeLimiter(store.config.Memory.OpenPool(flow.SharePartialSums, registerer)),
		rebuiltBytes:   extent.NewCounter(registerer, "rebuilt_fragment_bytes", "Bytes of the fragments that repair rebuilt on local disks."),
		crossZoneBytes: extent.NewCounter(registerer, "rebuild_cross_zone_bytes", "Bytes that those rebuilds received from other zones."),
	}
	extent.WriteFragmentMethod.Handle(transport, s.serveForEncoder(s.serveWrite))
	extent.FinishFragmentMethod.Handle(transport, s.serveForEncoder(s.serveFinish))
	extent.RestoreFragmentMethod.Handle(transport, s.serveExclusively(s.serveRestore))
	extent.DeleteFragmentMethod.Handle(transport, s.serveExclusively(s.serveDelete))
	extent.CombineFragmentsMethod.HandleInline(transport, s.serveCombine)
	extent.FindFragmentsMethod.Handle(transport, s.serveFind)
	extent.ReadFragmentMethod.HandleInline(transport, s.serveRead)
	return s
}

// GetDamagedFragments returns the channel of the local fragments in which reads have found damage.
func (s *Store) GetDamagedFragments() <-chan LocalFragment { return s.fragments.damaged }

// VisitFragments calls visit, which may block, with the file of each fragment on a local disk, also partial and short ones. It
// lists one directory at a time, in random order, so that frequent restarts leave no file out.
func (s *Store) VisitFragments(ctx context.Context, id topology.DiskID, visit func(*extent.FragmentFile)) error {
	return s.findVolume(id).visitFragments(ctx, visit)
}

func checkFragmentRequest(request *extent.FragmentRequest) error {
	if err := request.File.CheckFormat(); err != nil {
		return err
	}
	length, contentLength := max(uint64(request.Length), uint64(len(request.Data))), request.File.Set.GetContentLength()
	if length > maxReadSize || request.Offset > contentLength || length > contentLength-request.Offset {
		return fmt.Errorf("cannot transfer %d bytes at offset %d of a fragment of %d", length, request.Offset, contentLength)
	}
	return nil
}

type (
	fragmentOperation func(context.Context, *volume, *extent.FragmentRequest, *extent.FragmentResponse) error
	fragmentHandler   = func(context.Context, rpc.Peer, *extent.FragmentRequest) (*extent.FragmentResponse, error)
)

// serveForEncoder is serveExclusively at the rate of an encoding, which waits for the slowest of its disks.
func (s *fragmentServer) serveForEncoder(serve fragmentOperation) fragmentHandler {
	return s.serveExclusively(func(ctx context.Context, target *volume, request *extent.FragmentRequest, response *extent.FragmentResponse) error {
		s.config.Throttle.BeginEncoding()
		defer s.config.Throttle.EndEncoding()
		return serve(ctx, target, request, response)
	})
}

// serveExclusively adapts an operation that needs exclusive access to the files of one extent.
func (s *fragmentServer) serveExclusively(serve fragmentOperation) fragmentHandler {
	return func(ctx context.Context, _ rpc.Peer, request *extent.FragmentRequest) (*extent.FragmentResponse, error) {
		if err := checkFragmentRequest(request); err != nil {
			return nil, err
		}
		response, target := &extent.FragmentResponse{}, s.findVolume(request.Disk)
		response.Status = getStatus(target.runExclusive(ctx, extent.ID(request.File.Set.ExtentId), func() error {
			return serve(ctx, target, request, response)
		}))
		return response, nil
	}
}

func (s *fragmentServer) serveRead(_ rpc.Peer, request *extent.FragmentRequest, reply func(*extent.FragmentResponse, error)) {
	if err := checkFragmentRequest(request); err != nil {
		reply(nil, err)
		return
	}
	source := s.beginRead(request.Disk)
	if source == nil {
		reply(&extent.FragmentResponse{Status: extent.Status_STATUS_DISK_FAILED}, nil)
		return
	}
	s.config.Transport.RunOnWorker(func() {
		defer s.readers.Done()
		s.diskReads.Inc()
		err := s.readContent(s.ctx, source, request, func(content []byte) {
			if slice := request.Slice; slice != nil && slice.Start < extent.BlockSize && slice.Length <= extent.MaxSliceSize {
				// Otherwise the reader gets the block, and finds that it fails its checksum.
				if encoded, isIntact := extent.AppendSlice(nil, content, slice.Seed, int(slice.Start), int(slice.Length)); isIntact {
					content = encoded
				}
			}
			reply(&extent.FragmentResponse{Data: content}, nil)
		})
		if err != nil {
			reply(&extent.FragmentResponse{Status: getStatus(err)}, nil)
		}
		if errors.Is(err, extent.ErrCorrupt) {
			select {
			case s.damaged <- LocalFragment{request.Disk, request.File}:
			default:
			}
		}
	})
}

// readContent calls consume exactly if it returns nil.
func (s *fragmentServer) readContent(ctx context.Context, source *volume, request *extent.FragmentRequest, consume func([]byte)) error {
	if err := source.checkUsable(); err != nil {
		return err
	}
	class := getReadClass(int(request.Length), request.IsLarge)
	if request.Background {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, extent.BackgroundReadTimeout)
		defer cancel()
		if err := s.config.Throttle.GetLimiter(request.IsRepair).Wait(ctx, flow.DirectionOut, int(request.Length)); err != nil {
			return err
		}
		class = flow.ClassBackground
	}
	return source.runRead(ctx, class, request.QueueTimeoutMs, func(ctx context.Context) error {
		return source.readFragment(ctx, class, request.File, request.Offset, int(request.Length), consume)
	})
}

func (s *fragmentServer) serveCombine(_ rpc.Peer, request *extent.FragmentRequest, reply func(*extent.FragmentResponse, error)) {
	if err := checkFragmentRequest(request); err != nil {
		reply(nil, err)
		return
	}
	s.config.Transport.RunOnWorker(func() {
		failedSource, err := s.client.CombineFragments(s.ctx, request, s.partialSums, func(sum []byte) { reply(&extent.FragmentResponse{Data: sum}, nil) })
		if err != nil {
			reply(&extent.FragmentResponse{Status: getStatus(err), FailedSource: failedSource}, nil)
		}
	})
}

// serveWrite may use the reserve, because an encoding frees more than it writes.
func (s *fragmentServer) serveWrite(ctx context.Context, target *volume, request *extent.FragmentRequest, _ *extent.FragmentResponse) error {
	if request.Offset%extent.SectorContentSize != 0 || len(request.Data)%extent.SectorContentSize != 0 {
		return fmt.Errorf("offset %d and length %d must be multiples of %d", request.Offset, len(request.Data), extent.SectorContentSize)
	}
	if err := s.config.Throttle.Wait(ctx, flow.DirectionIn, len(request.Data)); err != nil {
		return err
	}
	purpose := purposeEncoding
	if request.ReturnsSpace {
		purpose = purposeCompletion
	}
	return target.scheduler.Run(ctx, flow.ClassBackground, func() error {
		return target.writeFragment(request.File, request.Offset, request.Data, purpose)
	})
}

func (s *fragmentServer) serveFinish(ctx context.Context, target *volume, request *extent.FragmentRequest, _ *extent.FragmentResponse) error {
	if err := s.verifyFile(ctx, target, getPartialFile(request.File), request); err != nil && !failpoint.IsEnabled("finish-fragment-without-read-back") {
		return err
	}
	return target.scheduler.Run(ctx, flow.ClassBackground, func() error { return target.installFragment(request.File) })
}

// verifyFile syncs file and reads it back from the medium. The checksum of request may be nil.
// Damage gives fs.ErrNotExist or extent.ErrCorrupt.
func (s *fragmentServer) verifyFile(ctx context.Context, source *volume, file *extent.FragmentFile, request *extent.FragmentRequest) error {
	if err := source.scheduler.Run(ctx, flow.ClassBackground, func() error { return source.syncFragment(file) }); err != nil {
		return err
	}
	actual, checksum := uint32(0), request.Checksum
	read := &extent.FragmentRequest{File: file, Background: true, IsRepair: request.IsRepair}
	for length := file.Set.GetContentLength(); read.Offset < length; read.Offset += uint64(read.Length) {
		read.Length = uint32(min(extent.GetWindowSize(localWindowSize), length-read.Offset))
		if err := s.readContent(ctx, source, read, func(content []byte) { actual = extent.UpdateChecksum(actual, content) }); err != nil {
			return err
		}
	}
	if checksum != nil && actual != *checksum && !failpoint.IsEnabled("ignore-fragment-checksum") {
		return fmt.Errorf("fragment %s has checksum %08x, expected %08x: %w", file.GetName(), actual, *checksum, extent.ErrCorrupt)
	}
	return nil
}

// serveRestore scrubs, rebuilds or copies one fragment. A damaged file stays until its replacement is verified, because
// its other sectors may be needed.
func (s *fragmentServer) serveRestore(ctx context.Context, target *volume, request *extent.FragmentRequest, response *extent.FragmentResponse) error {
	file := request.File
	err := s.verifyFile(ctx, target, file, request)
	if err == nil {
		// A process may have ended between the rename and its sync.
		return target.scheduler.Run(ctx, flow.ClassBackground, func() error {
			return target.device.SyncDirectory(getFragmentDirectory(target.device, file.Set.ExtentId))
		})
	}
	if response.HasDamage = getStatus(err) == extent.Status_STATUS_MISSING || getStatus(err) == extent.Status_STATUS_CORRUPT; !response.HasDamage {
		return err
	}
	if rebuildError := s.rebuildPartialFile(ctx, target, request); rebuildError != nil {
		removalError := target.scheduler.Run(s.ctx, flow.ClassBackground, func() error { return target.removeFragment(getPartialFile(file)) })
		// The status of an absent or short file is STATUS_MISSING. Such a file needs space in any case.
		if errors.Is(rebuildError, disk.ErrFull) && getStatus(err) == extent.Status_STATUS_CORRUPT {
			return s.overwriteDamagedSectors(ctx, target, request)
		}
		return errors.Join(rebuildError, removalError)
	}
	if err = s.serveFinish(ctx, target, request, response); errors.Is(err, extent.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		// The sources have supplied every sector, so this status makes repair choose another disk.
		return fmt.Errorf("%w: %s", disk.ErrFailed, err.Error())
	} else if err == nil {
		s.rebuiltBytes.Add(float64(file.Set.GetFileLength()))
	}
	return err
}

func (s *fragmentServer) rebuildPartialFile(ctx context.Context, target *volume, request *extent.FragmentRequest) error {
	file := request.File
	// An earlier partial file may be too long, or have unreadable sectors.
	if err := target.scheduler.Run(ctx, flow.ClassBackground, func() error { return target.removeFragment(getPartialFile(file)) }); err != nil {
		return err
	}
	client, limiter := s.client.WithRepairRate(request.IsRepair), s.config.Throttle.GetLimiter(request.IsRepair)
	rebuilder := client.NewFragmentRebuilder(file.Set, &extent.Fragment{Index: file.Index, Disk: request.Disk}, request.Sources, s.crossZoneBytes.Add)
	rebuildWindow := func(ctx context.Context, offset, length uint64) error {
		content, err := rebuilder.ReadContent(ctx, offset, int(length))
		if err != nil {
			return err
		}
		return target.scheduler.Run(ctx, flow.ClassBackground, func() error { return target.writeFragment(file, offset, content, purposeRestore) })
	}
	// One sector goes first and alone: it creates the directory, and finds the sources that fail.
	if err := rebuildWindow(ctx, 0, extent.SectorContentSize); err != nil {
		return err
	}
	windows, windowContext := errgroup.WithContext(ctx)
	windows.SetLimit(rebuildWindowCount)
	for offset, end := uint64(extent.SectorContentSize), file.Set.GetContentLength(); offset < end && windowContext.Err() == nil; {
		start, length := offset, min(extent.GetWindowSize(limiter.GetTransferSize()), end-offset)
		windows.Go(func() error { return rebuildWindow(windowContext, start, length) })
		offset += length
	}
	return errors.Join(windows.Wait(), ctx.Err())
}

// serveDelete reads the row while it has exclusive access to the file, as the deletion of a replica does (I12).
func (s *fragmentServer) serveDelete(ctx context.Context, target *volume, request *extent.FragmentRequest, response *extent.FragmentResponse) error {
	id := extent.ID(request.File.Set.ExtentId)
	row, err := s.lookUpRow(ctx, id)
	if err != nil {
		return err
	}
	listed := row.GetEncoding().FindFragment(request.Disk, request.File)
	if listed != nil && (listed.IsIncomplete || !request.File.IsPartial) && !failpoint.IsEnabled("delete-listed-fragment") {
		return errReferenced
	}
	if response.IsDeferred = !request.File.IsPartial && s.isDeletionDeferred(id); response.IsDeferred {
		return errDeletionDeferred
	}
	return target.scheduler.Run(ctx, flow.ClassBackground, func() error { return target.removeFragment(request.File) })
}

func (s *fragmentServer) serveFind(ctx context.Context, _ rpc.Peer, request *extent.FindFragmentsRequest) (*extent.FindFragmentsResponse, error) {
	for _, file := range request.Files {
		if err := file.CheckFormat(); err != nil {
			return nil, err
		}
	}
	response, source := &extent.FindFragmentsResponse{IsPresent: make([]bool, len(request.Files))}, s.findVolume(request.Disk)
	err := source.checkUsable()
	if err == nil {
		err = source.scheduler.Run(ctx, flow.ClassSmallRead, func() (err error) {
			for index := 0; index < len(request.Files) && err == nil; index++ {
				response.IsPresent[index], err = source.hasFragment(request.Files[index])
			}
			for index := 0; index < len(request.ExtentIds) && err == nil; index++ {
				response.Files, err = source.appendFragmentsOfExtent(response.Files, request.ExtentIds[index])
			}
			return err
		})
	}
	response.Status = getStatus(err)
	return response, nil
}

// appendFragmentsOfExtent skips partial and short files.
func (v *volume) appendFragmentsOfExtent(found []*extent.FragmentFile, id uint64) ([]*extent.FragmentFile, error) {
	files, err := v.listFragmentDirectory(getFragmentDirectory(v.device, id))
	for _, file := range files {
		if err == nil && file.Set.ExtentId == id && !file.IsPartial {
			var isPresent bool
			if isPresent, err = v.hasFragment(file); isPresent {
				found = append(found, file)
			}
		}
	}
	return found, err
}
