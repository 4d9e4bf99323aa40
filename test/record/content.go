//go:build linux

package main

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// Each body starts with a marker, so that a search of the disks can find it.
const plainMarker, secretMarker = "TYTO-PLAIN--", "TYTO-SECRET-"

// content is one body. Those with an even id are written with encryption.
type content struct {
	id   int64
	size int
	etag string
}

var contentsByID, contentsByTag sync.Map

func isEncrypted(id int64) bool { return id%2 == 0 }

func (c *content) requestEncryption(headers map[string]string) {
	if isEncrypted(c.id) {
		headers[encryptionHeader] = "AES256"
	}
}

// isBodyValid accepts a prefix of expected if the connection was cut.
func isBodyValid(answer response, expected []byte) bool {
	return bytes.HasPrefix(expected, answer.body) && (answer.isBodyCut || len(expected) == len(answer.body))
}

// verifyAnswer checks a successful GET of the bytes from first to last.
func (c *content) verifyAnswer(answer response, first, last int) {
	if c.id > 0 {
		expected := generateBody(c.id, min(c.size, last+1))[min(first, c.size):]
		promiseBytes.verify(isBodyValid(answer, expected), "%v: %d bytes, expected %d of content %d", answer, len(answer.body), len(expected), c.id)
		promiseEncryptionState.verify((answer.headers.Get(encryptionHeader) == "AES256") == isEncrypted(c.id), "%v of content %d", answer, c.id)
	}
}

func generateBody(id int64, size int) []byte {
	var bodySeed [32]byte
	binary.LittleEndian.PutUint64(bodySeed[:], uint64(id))
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(bodySeed).Read(body)
	copy(body, map[bool]string{false: plainMarker, true: secretMarker}[isEncrypted(id)])
	return body
}

// createContent splits a multipart body after 5 MiB.
func createContent(size int, isMultipart bool) (created *content, parts [][]byte) {
	created = &content{id: lastID.Add(1), size: size}
	body := generateBody(created.id, size)
	parts, created.etag = [][]byte{body}, fmt.Sprintf(`"%x"`, md5.Sum(body))
	if isMultipart {
		parts = slices.Collect(slices.Chunk(body, 5<<20))
		var digests []byte
		for _, part := range parts {
			digest := md5.Sum(part)
			digests = append(digests, digest[:]...)
		}
		created.etag = fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(parts))
	}
	contentsByID.Store(created.id, created)
	contentsByTag.Store(created.etag, created)
	return created, parts
}

func getContent(id int64) *content {
	found, _ := contentsByID.Load(id)
	return found.(*content)
}

func findContent(key, etag string) *content {
	found, isFound := contentsByTag.Load(etag)
	if !isFound {
		promiseBytes.reportViolation("%s has the unknown ETag %s at %.1f", key, etag, getTime())
		return &content{id: -1}
	}
	return found.(*content)
}

func getStorageClass(metadataID int64) string {
	return []string{"STANDARD", "STANDARD_IA", "GLACIER_IR"}[metadataID%3]
}

// createAttributes returns the headers that give an object metadataID and the storage class of that ID.
func createAttributes(metadataID int64) map[string]string {
	return map[string]string{"x-amz-meta-id": fmt.Sprint(metadataID), "x-amz-storage-class": getStorageClass(metadataID)}
}

func verifyStorageClass(answer response, metadataID int64) {
	actual := cmp.Or(answer.headers.Get("x-amz-storage-class"), "STANDARD")
	promiseStorageClass.verify(actual == getStorageClass(metadataID), "%v has %s with the metadata %d", answer, actual, metadataID)
}
