package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
)

// overwriteDamagedSectors repairs a fragment of full length on a disk without room for a second file. It writes only the
// sectors that fail verification, so an interruption loses nothing.
func (s *fragmentServer) overwriteDamagedSectors(ctx context.Context, target *volume, request *extent.FragmentRequest) error {
	file := request.File
	self := &extent.Fragment{Index: file.Index, Disk: request.Disk}
	rebuilder := s.client.NewFragmentRebuilder(file.Set, self, request.Sources, s.crossZoneBytes.Add)
	// repairRange halves a damaged range until it is one sector.
	var repairRange func(offset, length uint64) error
	repairRange = func(offset, length uint64) error {
		read := &extent.FragmentRequest{File: file, Offset: offset, Length: uint32(length), Background: true}
		if err := s.readContent(ctx, target, read, func([]byte) {}); !errors.Is(err, extent.ErrCorrupt) {
			return err
		}
		if length > extent.SectorContentSize {
			half := length / extent.SectorContentSize / 2 * extent.SectorContentSize
			if err := repairRange(offset, half); err != nil {
				return err
			}
			return repairRange(offset+half, length-half)
		}
		content, err := rebuilder.ReadContent(ctx, offset, int(length))
		if err != nil {
			return err
		}
		s.rebuiltBytes.Add(extent.Alignment)
		return target.scheduler.Run(ctx, flow.ClassBackground, func() error { return target.overwriteSector(file, offset, content) })
	}
	windowSize := extent.GetWindowSize(localWindowSize)
	for offset, end := uint64(0), file.Set.GetContentLength(); offset < end; offset += windowSize {
		if err := repairRange(offset, min(windowSize, end-offset)); err != nil {
			return err
		}
	}
	err := s.verifyFile(ctx, target, file, request)
	if errors.Is(err, extent.ErrCorrupt) {
		// The sources have supplied every sector, so only another file can help.
		return fmt.Errorf("%w: %s", disk.ErrFull, err.Error())
	}
	return err
}

// overwriteSector stores the content of one sector in the existing file, without a sync.
func (v *volume) overwriteSector(file *extent.FragmentFile, offset uint64, content []byte) error {
	buffer := getAlignedBuffer(extent.Alignment)
	defer putAlignedBuffer(buffer)
	return v.writeSectors(file, offset, file.AppendSectors((*buffer)[:0], offset, content))
}
