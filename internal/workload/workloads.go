package workload

import (
	"math/rand/v2"
	"sync/atomic"
)

// The proportions of the mixed workload. Every acknowledged write is also read once through another
// endpoint, which is a tenth of the reads at 80:8:1.
const (
	// lakeObjectsPerServer makes the data set grow with the cluster, as a real one does, beyond one gateway's cache.
	lakeObjectsPerServer = 25_000
	manifestCount        = 100
	// manifestPutShare of the PUTs overwrite a manifest, half of them with If-Match.
	manifestPutShare = 0.1
	// createPutShare of the new files are written with If-None-Match.
	createPutShare = 0.1
	// manifestGetShare of the remaining reads, a tenth of all, go to a manifest.
	manifestGetShare = 1.0 / 9
	// rangeShare of the reads of data files, which are 89% of all reads, make a third of all reads.
	rangeShare = 1.0 / 3 / 0.89
	// partitionReadShare of the reads and listings of popular files go to the newest partition, if there is one.
	partitionReadShare = 0.5
	footerSize         = 4 * kibibyte
	// maxRangeSize is also the range size of the large workload.
	maxRangeSize = 8 * mebibyte

	// In steady, one key in freeKeyPeriod is absent.
	freeKeyPeriod = 5
	// In list, the last deletedRunLength keys of every deletedRunPeriod are deleted.
	deletedRunPeriod = 8000
	deletedRunLength = 2000
)

// definition holds the defaults, the key layout and the operations of one workload.
type definition struct {
	sizes, mix                   string
	connections, objects         int
	tableCount, keysPerDirectory int
	manifests                    int
	// objectsPerServer raises the default of objects on a large cluster.
	objectsPerServer int
	// isHotKey gives writes their own connections and rate, and all clients the key of client 0.
	isHotKey bool
	// hasChurn pairs each new file with the DELETE of another one.
	hasChurn bool
	// hasDeletedRuns deletes runs of keys before the measurement.
	hasDeletedRuns bool
	// partSize, if not 0, makes a larger object a multipart upload with parts of that size.
	partSize       int64
	get, put, list func(*worker)
}

var definitions = map[string]*definition{
	"mixed": {
		sizes: smallSizes, mix: "80:8:1", connections: 512, objects: lakeObjectsPerServer, tableCount: tableCount, keysPerDirectory: 100,
		objectsPerServer: lakeObjectsPerServer, manifests: manifestCount,
		get: (*worker).getLakeObject, put: (*worker).putLakeObject, list: (*worker).listLakeDirectory,
	},
	"steady": {
		sizes: smallSizes, mix: "80:8:1", connections: 512, objects: 500_000, tableCount: tableCount, keysPerDirectory: 125,
		objectsPerServer: lakeObjectsPerServer, manifests: manifestCount, hasChurn: true,
		get: (*worker).getLakeObject, put: (*worker).putLakeObject, list: (*worker).listLakeDirectory,
	},
	"hot-key": {
		sizes: "4KiB", mix: "1:0:0", connections: 5000, tableCount: 1, keysPerDirectory: 1,
		manifests: 1, isHotKey: true, get: (*worker).getHotKey, put: (*worker).putHotKey,
	},
	"ingest": {
		sizes: "4KiB", mix: "0:1:0", connections: 3000, tableCount: 1, keysPerDirectory: pageSize, put: (*worker).putNextObject,
	},
	"large": {
		sizes: "64MiB", mix: "9:1:0", connections: 18, objects: 16, tableCount: tableCount, keysPerDirectory: 1,
		get: (*worker).getLargeObject, put: (*worker).overwriteRandomObject,
	},
	"scan": {
		sizes: parquetSizes, mix: "300:1:0", connections: 128, objects: 50, objectsPerServer: 50, tableCount: tableCount, keysPerDirectory: 100,
		partSize: scanPartSize, get: (*worker).getScannedRange, put: (*worker).putScannedFile,
	},
	"point": {
		sizes: parquetSizes, mix: "1:0:0", connections: 128, objects: 50, objectsPerServer: 50, tableCount: tableCount, keysPerDirectory: 100,
		partSize: scanPartSize, get: (*worker).getPointRange, put: (*worker).putScannedFile,
	},
	"uniform": {
		sizes: "64B", mix: "9:0:1", connections: 512, objects: 500_000, tableCount: tableCount, keysPerDirectory: 100,
		objectsPerServer: lakeObjectsPerServer, get: (*worker).getRandomObject, put: (*worker).overwriteRandomObject, list: (*worker).listRandomDirectory,
	},
	"list": {
		sizes: "256B", mix: "0:1:9", connections: 64, objects: 40_000, tableCount: 1, keysPerDirectory: 10,
		hasDeletedRuns: true, put: (*worker).changeListedObject, list: (*worker).listRandomPage,
	},
}

// dataSet is the set of objects that a client's requests select from.
type dataSet struct {
	spaces [keySpaceCount]*keySpace
	sizes  sizeDistribution
	// slots holds the index of each file that the Zipf distribution selects from.
	slots                              []atomic.Int32
	slotPopularity, manifestPopularity *zipf
	// freeKeys holds the absent keys of a workload with churn. Reusing names keeps directories at
	// about 100 objects, and the checker's memory flat, for any duration.
	freeKeys chan key

	recentRanges rangeHistory
}

func newDataSet(spaces [keySpaceCount]*keySpace, sizes sizeDistribution, definition *definition, objectCount int) *dataSet {
	d := &dataSet{
		spaces: spaces, sizes: sizes, slots: make([]atomic.Int32, objectCount),
		slotPopularity: newZipf(objectCount), manifestPopularity: newZipf(definition.manifests),
	}
	if definition.hasChurn {
		d.freeKeys = make(chan key, objectCount)
	}
	for slot := range d.slots {
		d.slots[slot].Store(int32(spaces[dataSpace].allocateKey().index))
		if definition.hasChurn && slot%(freeKeyPeriod-1) == 0 {
			d.freeKeys <- spaces[dataSpace].allocateKey()
		}
	}
	return d
}

func (d *dataSet) getSlotKey(slot int) key {
	return key{d.spaces[dataSpace], int(d.slots[slot].Load())}
}

func (d *dataSet) drawPopularFile() key {
	if rand.Float64() < partitionReadShare {
		if k, found := d.spaces[dataSpace].drawPartitionKey(); found {
			return k
		}
	}
	return d.getSlotKey(d.slotPopularity.drawIndex())
}

func (d *dataSet) drawUniformFile() key { return d.getSlotKey(rand.IntN(len(d.slots))) }

func (d *dataSet) drawManifest() key {
	return key{d.spaces[manifestSpace], d.manifestPopularity.drawIndex()}
}

// isInDeletedRun scales the runs down for a data set that is smaller than one period.
func (d *dataSet) isInDeletedRun(k key) bool {
	period := min(deletedRunPeriod, len(d.slots))
	return k.index%period >= period-period*deletedRunLength/deletedRunPeriod
}

// runNextOperation sends one request of the configured mix.
func (w *worker) runNextOperation() {
	definition, weights := w.run.definition, w.run.mix
	if deleted := w.pendingDelete; deleted.space != nil {
		if w.deleteObject(deleted) {
			w.pendingDelete = key{}
			w.requestFollowUp(deleted)
			w.run.data.freeKeys <- deleted
		}
		return
	}
	switch draw := rand.Uint32N(weights.get + weights.put + weights.list); {
	case draw < weights.get:
		definition.get(w)
	case draw < weights.get+weights.put:
		definition.put(w)
	default:
		definition.list(w)
	}
}

// putFile writes a data file. Its size depends only on its key, so a reader can choose a range.
func (w *worker) putFile(k key, c condition) bool {
	return w.putObject(k, w.run.data.sizes.getSize(k.index), c)
}

func (w *worker) putManifest(k key, c condition) bool {
	size := computeSmallSize(rand.Float64())
	if w.run.definition.isHotKey {
		size = w.run.data.sizes.getSize(k.index)
	}
	return w.putObject(k, size, c)
}

func (w *worker) getLakeObject() {
	data := w.run.data
	var k key
	select {
	case k = <-w.endpoint.followUps:
	default:
		if rand.Float64() < manifestGetShare {
			k = data.drawManifest()
		} else {
			k = data.drawPopularFile()
		}
	}
	var options readOptions
	if k.space == data.spaces[dataSpace] && rand.Float64() < rangeShare {
		size := data.sizes.getSize(k.index)
		if options.isSuffix = rand.IntN(2) == 0; options.isSuffix {
			options.length = min(size-1, footerSize)
			options.offset = size - options.length
		} else {
			options.offset = 1 + rand.Int64N(size-1)
			options.length = 1 + rand.Int64N(min(size-options.offset, maxRangeSize))
		}
	}
	w.readObject(k, options)
}

func (w *worker) putLakeObject() {
	data := w.run.data
	var k key
	var c condition
	var isAcknowledged bool
	switch {
	case rand.Float64() < manifestPutShare:
		if k = data.drawManifest(); rand.IntN(2) == 0 {
			c.ifMatch, _ = k.getChecker().getLatestETag()
		}
		isAcknowledged = w.putManifest(k, c)
	case w.run.definition.hasChurn:
		k, isAcknowledged = w.replaceFile()
	default:
		k = data.spaces[dataSpace].allocatePartitionKey(w.scheduled, w.run.config.PartitionInterval)
		c.ifAbsent = rand.Float64() < createPutShare
		isAcknowledged = w.putFile(k, c)
	}
	if isAcknowledged {
		w.requestFollowUp(k)
	}
}

// replaceFile writes an absent key and schedules the deletion of a random file. Random deletions
// leave extents partly dead, which is the expensive case for compaction.
func (w *worker) replaceFile() (k key, isAcknowledged bool) {
	data := w.run.data
	select {
	case k = <-data.freeKeys:
	default:
		k = data.drawUniformFile()
		return k, w.putFile(k, condition{})
	}
	if !w.putFile(k, condition{}) {
		data.freeKeys <- k
		return k, false
	}
	w.pendingDelete = key{k.space, int(data.slots[rand.IntN(len(data.slots))].Swap(int32(k.index)))}
	return k, true
}

// listLakeDirectory lists a popular directory, or one whose keys are being written.
func (w *worker) listLakeDirectory() {
	data := w.run.data
	switch files := data.spaces[dataSpace]; rand.IntN(10) {
	case 0:
		w.listDirectory(data.spaces[manifestSpace], 0)
	case 1, 2:
		w.listDirectory(files, max(0, files.getCount()-files.keysPerDirectory)/files.keysPerDirectory)
	default:
		w.listDirectory(files, data.drawPopularFile().getDirectory())
	}
}

func (w *worker) getHotKey() {
	k := key{w.run.data.spaces[manifestSpace], 0}
	if w.run.config.ClientIndex > 0 {
		k.space = w.run.group.remoteSpaces[manifestSpace]
	}
	var options readOptions
	switch rand.IntN(4) {
	case 0:
		options.isHead = true
	case 1:
		options.ifNoneMatch = w.lastETag
	}
	w.readObject(k, options)
}

func (w *worker) putHotKey() { w.putManifest(key{w.run.data.spaces[manifestSpace], 0}, condition{}) }

func (w *worker) putNextObject() { w.putFile(w.run.data.spaces[dataSpace].allocateKey(), condition{}) }

// getLargeObject reads as many bytes of 64 MiB objects in ranges as whole.
func (w *worker) getLargeObject() {
	k := w.run.data.drawUniformFile()
	var options readOptions
	if rangeCount := w.run.data.sizes.getSize(k.index) / maxRangeSize; rangeCount > 1 && rand.Int64N(rangeCount+1) > 0 {
		options.offset, options.length = rand.Int64N(rangeCount)*maxRangeSize, maxRangeSize
	}
	w.readObject(k, options)
}

func (w *worker) overwriteRandomObject() { w.putFile(w.run.data.drawUniformFile(), condition{}) }

func (w *worker) getRandomObject() { w.readObject(w.run.data.drawUniformFile(), readOptions{}) }

func (w *worker) listRandomDirectory() {
	k := w.run.data.drawUniformFile()
	w.listDirectory(k.space, k.getDirectory())
}

// changeListedObject gives the listings something to be stale about, and keeps the deleted runs empty.
func (w *worker) changeListedObject() {
	if k := w.run.data.drawUniformFile(); w.run.data.isInDeletedRun(k) || rand.IntN(10) == 0 {
		w.deleteObject(k)
	} else {
		w.putFile(k, condition{})
	}
}

func (w *worker) listRandomPage() {
	// Starting in the first three quarters keeps nearly every page full.
	k := w.run.data.drawUniformFile()
	if k.index = k.index * 3 / 4; rand.IntN(2) == 0 {
		w.listObjectsAfter(k)
	} else {
		w.listDirectoriesFrom(k.space, k.getDirectory())
	}
}
