package store

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
)

// appendFileLifetime is the longest time for which an unused file stays open.
const appendFileLifetime = time.Second

// appendFile is the open file of a replica that had no fence when it was opened. volume.fence closes it.
type appendFile struct {
	file disk.File
	path string
	info fs.FileInfo
}

// close accepts nil. Every write has been synced, or has failed.
func (f *appendFile) close() {
	if f != nil {
		_ = f.file.Close()
	}
}

// appendFileCache holds the files that no append is using. It saves an append seven of its eleven system calls.
type appendFileCache struct {
	capacity int

	mutex sync.Mutex // Guards the fields below.
	files map[extent.ID]*appendFile
	// isExpiryScheduled is true whenever files is not empty.
	isExpiryScheduled bool
}

// take removes and returns the file of id, or nil. The caller has exclusive access to the replica.
func (c *appendFileCache) take(id extent.ID) *appendFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[id]
	delete(c.files, id)
	return file
}

// put keeps file, and returns false if the cache is full.
func (c *appendFileCache) put(id extent.ID, file *appendFile) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.files) >= c.capacity {
		return false
	}
	if c.files == nil {
		c.files = make(map[extent.ID]*appendFile)
	}
	if c.files[id] = file; !c.isExpiryScheduled {
		c.isExpiryScheduled = true
		time.AfterFunc(appendFileLifetime, c.closeFiles)
	}
	return true
}

func (c *appendFileCache) closeFiles() {
	c.mutex.Lock()
	files := c.files
	c.files, c.isExpiryScheduled = nil, false
	c.mutex.Unlock()
	for _, file := range files {
		file.close()
	}
}

// appendBatch durably writes a writer's batch. A repeated request rewrites the same bytes (I10).
func (v *volume) appendBatch(class flow.Class, id extent.ID, offset int64, data []byte, purpose writePurpose) error {
	opened, err := v.checkAppend(id, uint64(offset))
	if err != nil {
		return err
	}
	err = v.space.runWrite(uint64(len(data)), purpose, func() (err error) {
		if opened == nil {
			if opened, err = v.openAppendFile(id); err != nil {
				return err
			}
		}
		// A writer sends a later offset only after the first append has made the name durable.
		return v.writeFile(class, opened.file, offset, data, syncLevel{data: true, name: offset == 0})
	})
	if err != nil || !v.appendFiles.put(id, opened) {
		opened.close()
	}
	return err
}

// checkAppend refuses a replica that has a fence or ends before offset. It returns the replica's open file, or nil.
func (v *volume) checkAppend(id extent.ID, offset uint64) (*appendFile, error) {
	if opened := v.appendFiles.take(id); opened != nil {
		if length, isSame := v.device.FindSameFile(opened.path, opened.info); isSame && uint64(length) >= offset {
			return opened, nil
		}
		opened.close()
	}
	if isFenced, err := v.hasFence(id); err != nil {
		return nil, err
	} else if isFenced {
		return nil, errFenced
	}
	return nil, v.checkPrefix(id, offset)
}

func (v *volume) openAppendFile(id extent.ID) (*appendFile, error) {
	path := v.getPath(id)
	file, err := v.device.OpenFile(path, disk.ReadWrite|disk.Direct)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &appendFile{file: file, path: path, info: info}, nil
}
