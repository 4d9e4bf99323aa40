package topology

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A page ends after an entry whose ID hashes to pageBoundaryBits leading zeros, or at maxPageBytes. A boundary
// does not depend on an entry's index, so an insertion changes only the page that it falls in.
const (
	pageBoundaryBits = 5
	maxPageBytes     = 256 << 10
)

// Pages holds pages by the SHA-256 of their encoding. A page is a Map that has only consecutive nodes,
// shards or access keys of a cluster map.
type Pages map[string]*Map

// PagedMap is a Map divided into pages, which share its entries. It must not be modified.
type PagedMap struct {
	Manifest *MapManifest
	Pages    Pages

	source *Map
	// hashByFirstID is keyed by a NodeID, a ShardID or an access key's ID, which are distinct types.
	hashByFirstID map[any]string
}

// cloneHeader copies m without its nodes, shards and access keys.
func (m *Map) cloneHeader() *Map {
	header := &Map{}
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		header.ProtoReflect().Set(field, value)
		return true
	})
	header.Nodes, header.Shards, header.AccessKeys = nil, nil, nil
	return header.CloneVT()
}

// CloneSharingShards returns a copy of m whose shard descriptors may be replaced, but not modified.
func (m *Map) CloneSharingShards() *Map {
	clone, entries := m.cloneHeader(), (&Map{Nodes: m.Nodes, AccessKeys: m.AccessKeys}).CloneVT()
	clone.Nodes, clone.Shards, clone.AccessKeys = entries.Nodes, slices.Clone(m.Shards), entries.AccessKeys
	return clone
}

// Paginate divides clusterMap. It encodes only the pages that previous, which may be nil, does not have.
func Paginate(clusterMap *Map, previous *PagedMap) *PagedMap {
	if previous == nil {
		previous = &PagedMap{}
	} else if previous.source == clusterMap {
		return previous
	}
	paged := &PagedMap{Manifest: &MapManifest{Header: clusterMap.cloneHeader()}, Pages: Pages{}, source: clusterMap, hashByFirstID: map[any]string{}}
	addPage := func(firstID any, page *Map) {
		hash := previous.hashByFirstID[firstID]
		if !page.EqualVT(previous.Pages[hash]) {
			encoded, _ := page.MarshalVT() // Encoding these messages cannot fail.
			sum := sha256.Sum256(encoded)
			hash = string(sum[:])
		}
		paged.Pages[hash], paged.hashByFirstID[firstID] = page, hash
		paged.Manifest.PageHashes = append(paged.Manifest.PageHashes, []byte(hash))
	}
	for _, nodes := range splitEntries(clusterMap.Nodes, func(node *Node) uint64 { return uint64(node.Id) }) {
		addPage(nodes[0].Id, &Map{Nodes: nodes})
	}
	for _, shards := range splitEntries(clusterMap.Shards, (*Shard).GetId) {
		addPage(shards[0].Id, &Map{Shards: shards})
	}
	for _, keys := range splitEntries(clusterMap.AccessKeys, func(key *AccessKey) uint64 { return uint64(crc32.ChecksumIEEE([]byte(key.Id))) }) {
		addPage(keys[0].Id, &Map{AccessKeys: keys})
	}
	return paged
}

func splitEntries[Entry interface{ SizeVT() int }](entries []Entry, getNumericID func(Entry) uint64) (pages [][]Entry) {
	const fibonacciMultiplier = 0x9E3779B97F4A7C15
	start, pageBytes := 0, 0
	for index, entry := range entries {
		pageBytes += entry.SizeVT()
		isBoundary := getNumericID(entry)*fibonacciMultiplier>>(64-pageBoundaryBits) == 0
		if isBoundary || pageBytes >= maxPageBytes || index == len(entries)-1 {
			pages = append(pages, entries[start:index+1])
			start, pageBytes = index+1, 0
		}
	}
	return pages
}

// AssembleMap returns the map that manifest describes, which shares its entries with the pages.
func (p Pages) AssembleMap(manifest *MapManifest) (*Map, error) {
	assembled := manifest.GetHeader().cloneHeader()
	for _, hash := range manifest.PageHashes {
		page := p[string(hash)]
		if page == nil {
			return nil, fmt.Errorf("page %x of version %d of the cluster map is missing", hash, assembled.Version)
		}
		assembled.Nodes = append(assembled.Nodes, page.Nodes...)
		assembled.Shards = append(assembled.Shards, page.Shards...)
		assembled.AccessKeys = append(assembled.AccessKeys, page.AccessKeys...)
	}
	return assembled, nil
}

// Paginate divides clusterMap, one of the view's maps, and reuses the result of the previous call.
func (v *View) Paginate(clusterMap *Map) *PagedMap {
	v.paginationMutex.Lock()
	defer v.paginationMutex.Unlock()
	v.paged = Paginate(clusterMap, v.paged)
	return v.paged
}
