package node

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// Each archive in testdata holds the disks of nine nodes as a release wrote them. An archive of a
// released version is never rewritten; a release with a new format adds one.
var newFixturePath = flag.String("write-fixture", "", "write the disks of a small cluster to this archive")

const fixtureBucket = "fixture"

var (
	fixtureHeaders = object.AppendPair(nil, "x-amz-meta-origin", "fixture")
	fixtureTags    = object.AppendPair(nil, "tier", "gold")
	// fixtureSizes are the live objects. The parts of "multipart" are 5 MiB and the rest.
	fixtureSizes = map[string]int{"empty": 0, "small": 100, "blocks": 200_000, "frames": 4<<20 + 1, "multipart": 5<<20 + 10, "in-log/ü +": 3000}
)

// makeFixtureBody compresses well, and differs between keys and between blocks.
func makeFixtureBody(key string) []byte {
	var body []byte
	for block := 0; len(body) < fixtureSizes[key]; block++ {
		body = append(fmt.Appendf(body, "%s %d", key, block), make([]byte, 16_001)...)
	}
	return body[:fixtureSizes[key]]
}

func listNamedDisks(config Config) map[string]*disk.Disk {
	return map[string]*disk.Disk{"journal": config.JournalDisk, "disk0": config.Disks[0], "disk1": config.Disks[1]}
}

func uploadFixtureParts(t *testing.T, objects *object.Service, key string, bodies ...[]byte) object.CompleteUploadInput {
	upload, err := objects.CreateUpload(t.Context(), object.CreateUploadInput{Bucket: fixtureBucket, Key: key, Headers: fixtureHeaders, Tags: fixtureTags})
	require.NoError(t, err)
	completion := object.CompleteUploadInput{UploadName: object.UploadName{Bucket: fixtureBucket, Key: key, UploadID: upload.UploadID}}
	for index, body := range bodies {
		part, err := objects.UploadPart(t.Context(), object.UploadPartInput{
			UploadName: completion.UploadName, PartNumber: index + 1, Payload: object.Payload{Data: body, Size: int64(len(body))},
		})
		require.NoError(t, err)
		completion.Parts = append(completion.Parts, object.CompletedPart{PartNumber: index + 1, ETag: part.ETag.String()})
	}
	return completion
}

// writeFixture leaves closed and open extents, and metadata both in tables and only in the log.
func writeFixture(t *testing.T, cluster *testCluster) {
	for _, name := range nineNodes {
		config := cluster.newConfig(name)
		// A small memtable makes Pebble write tables.
		config.Tune = func(componentConfig any) {
			if journalConfig, isJournal := componentConfig.(*journal.Config); isJournal {
				journalConfig.MemtableBytes = 256 << 10
			}
		}
		cluster.startNode(config)
	}
	cluster.waitUntilHealthy()
	objects := cluster.getObjects("a1")
	putObject := func(key string, body []byte) {
		_, err := objects.PutObject(t.Context(), object.PutInput{
			Bucket: fixtureBucket, Key: key, Headers: fixtureHeaders, Tags: fixtureTags, Payload: object.Payload{Data: body, Size: int64(len(body))},
		})
		require.NoError(t, err)
	}
	client, err := cluster.nodes["a1"].GetControlClient()
	require.NoError(t, err)
	addKey := &control.ChangeRequest_AddAccessKey{AddAccessKey: &topology.AccessKey{Id: "FIXTURE", Secret: "secret"}}
	require.NoError(t, client.ChangeMap(t.Context(), &control.ChangeRequest{Change: addKey}))
	require.NoError(t, objects.CreateBucket(t.Context(), fixtureBucket))
	for _, key := range []string{"empty", "small", "blocks", "frames", "deleted"} {
		putObject(key, []byte("overwritten"))
		putObject(key, makeFixtureBody(key))
	}
	body := makeFixtureBody("multipart")
	_, err = objects.CompleteUpload(t.Context(), uploadFixtureParts(t, objects, "multipart", body[:5<<20], body[5<<20:]))
	require.NoError(t, err)
	uploadFixtureParts(t, objects, "pending", []byte("pending part"))
	for range 500 {
		putObject("deleted", nil)
	}
	time.Sleep(time.Minute)
	require.NoError(t, objects.DeleteObject(t.Context(), fixtureBucket, object.Deletion{Key: "deleted"}).Err)
	putObject("in-log/ü +", makeFixtureBody("in-log/ü +"))

	var archive bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&archive, gzip.BestCompression)
	writer := tar.NewWriter(compressor)
	for _, name := range nineNodes {
		for diskName, source := range listNamedDisks(cluster.configs[name]) {
			archiveDirectory(t, writer, source.CloneAfterPowerLoss(nil), "", path.Join(name, diskName))
		}
	}
	require.NoError(t, errors.Join(writer.Close(), compressor.Close(), os.WriteFile(*newFixturePath, archive.Bytes(), 0o644)))
}

func archiveDirectory(t *testing.T, writer *tar.Writer, source *disk.Disk, directory, prefix string) {
	names, err := source.FS().List(source.Join(directory))
	require.NoError(t, err)
	for _, name := range names {
		name = path.Join(directory, name)
		information, err := source.FS().Stat(source.Join(name))
		require.NoError(t, err)
		if information.IsDir() {
			archiveDirectory(t, writer, source, name, prefix)
			continue
		}
		content, err := source.ReadFile(source.Join(name))
		require.NoError(t, err)
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: path.Join(prefix, name), Size: int64(len(content)), Mode: 0o600}))
		_, err = writer.Write(content)
		require.NoError(t, err)
	}
}

func startFromArchive(t *testing.T, cluster *testCluster, archivePath string) {
	configs := map[string]Config{}
	for _, name := range nineNodes {
		configs[name] = cluster.newConfig(name)
	}
	archive, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(archive))
	require.NoError(t, err)
	reader := tar.NewReader(decompressor)
	for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		names := strings.SplitN(header.Name, "/", 3)
		target := listNamedDisks(configs[names[0]])[names[1]]
		require.NoError(t, target.MakeDirectory(target.Join(path.Dir(names[2]))))
		require.NoError(t, target.WriteFileAtomic(target.Join(names[2]), content))
	}
	// Virtual time restarts with every test, and the archive's timestamps must be in the past.
	time.Sleep(time.Hour)
	for _, config := range configs {
		cluster.startNode(config)
	}
}

func checkFixtureContents(t *testing.T, cluster *testCluster) {
	objects := cluster.getObjects("b2")
	listing, err := objects.ListObjects(t.Context(), object.ListInput{Bucket: fixtureBucket, MaxKeys: 1000})
	require.NoError(t, err)
	require.Len(t, listing.Objects, len(fixtureSizes))
	for key := range fixtureSizes {
		output, actual := cluster.readObject("b2", fixtureBucket, key)
		require.True(t, bytes.Equal(makeFixtureBody(key), actual), key)
		require.Equal(t, fixtureHeaders, output.Headers, key)
		require.Equal(t, fixtureTags, output.Tags, key)
	}

	uploads, err := objects.ListUploads(t.Context(), object.ListUploadsInput{Bucket: fixtureBucket, MaxUploads: 10})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	_, err = objects.CompleteUpload(t.Context(), object.CompleteUploadInput{
		UploadName: object.UploadName{Bucket: fixtureBucket, Key: "pending", UploadID: uploads.Uploads[0].UploadID},
		Parts:      []object.CompletedPart{{PartNumber: 1, ETag: fmt.Sprintf("%x", md5.Sum([]byte("pending part")))}},
	})
	require.NoError(t, err)

	for name, running := range cluster.nodes {
		key, _ := running.services.Load().view.Snapshot().FindAccessKey("FIXTURE")
		require.Equal(t, "secret", key.GetSecret())
		require.EqualValues(t, 1, running.stores.GetDirectory().Sequence, "node %s has discarded its journal store", name)
		require.Len(t, running.listWorkingDisks(), 3, name)
	}
}

func TestReleasedDisksOpenWhole(t *testing.T) {
	t.Parallel()
	if *newFixturePath != "" {
		runWithNetwork(t, writeFixture)
	}
	archives, err := filepath.Glob("testdata/disks-*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
			startFromArchive(t, cluster, archive)
			cluster.waitUntilHealthy()
			cluster.waitUntilUsageEqualsListings()
			checkFixtureContents(t, cluster)
		})
	}
}
