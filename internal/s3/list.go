package s3

import (
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// continuationTokenVersion starts every token. The rest is the last listed name in base64.
const continuationTokenVersion = "1"

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "ListObjects", action: "s3:ListBucket", resource: resourceBucket, method: "GET", scope: scopePrefix, parameters: listParameters("max-keys", "marker"), handle: (*call).listObjectsV1},
			{name: "ListObjectsV2", action: "s3:ListBucket", resource: resourceBucket, method: "GET", selector: "list-type", scope: scopePrefix, parameters: listParameters("max-keys", "start-after", "continuation-token", "fetch-owner", metadataParameter), handle: (*call).listObjectsV2},
			{name: "ListMultipartUploads", action: "s3:ListBucketMultipartUploads", resource: resourceBucket, method: "GET", selector: "uploads", scope: scopePrefix, parameters: listParameters("max-uploads", "key-marker", "upload-id-marker"), handle: (*call).listUploads},
		},
		headers: []headerRule{
			// This permits the server to list further attributes, and requires none.
			{names: []string{"x-amz-optional-object-attributes"}},
		},
	})
}

func listParameters(names ...string) []string {
	return append(names, "prefix", "delimiter", "encoding-type")
}

func encodeContinuationToken(startAfter string) string {
	return continuationTokenVersion + base64.RawURLEncoding.EncodeToString([]byte(startAfter))
}

func decodeContinuationToken(token string) (startAfter string, err error) {
	encoded, hasVersion := strings.CutPrefix(token, continuationTokenVersion)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if token != "" && (!hasVersion || err != nil) {
		return "", object.NewArgumentError("continuation-token", token, "The continuation token is not valid.")
	}
	return string(decoded), nil
}

// listing holds the parameters that every kind of listing has.
type listing struct {
	bucket, prefix, delimiter string
	pageSize                  int
	isURLEncoded              bool
	call                      *call
}

func (c *call) parseListing(pageSizeParameter string) (listing, error) {
	encoding := c.getParameter("encoding-type")
	if encoding != "" && encoding != "url" {
		return listing{}, object.NewArgumentError("encoding-type", encoding, "encoding-type is %q; expected url.", encoding)
	}
	pageSize, err := c.parseCountParameter(pageSizeParameter, object.MaxPageSize)
	return listing{
		bucket: c.bucket, prefix: c.getParameter("prefix"), delimiter: c.getParameter("delimiter"),
		pageSize: min(pageSize, object.MaxPageSize), isURLEncoded: encoding == "url", call: c,
	}, err
}

func (c *call) listPage(startAfter string) (listing, object.ListOutput, error) {
	l, err := c.parseListing("max-keys")
	if err != nil {
		return l, object.ListOutput{}, err
	}
	page, err := c.objects.ListObjects(c.ctx, c.newListInput(&l, startAfter))
	return l, page, err
}

func (c *call) newListInput(l *listing, startAfter string) object.ListInput {
	return object.ListInput{
		Bucket: l.bucket, Prefix: l.prefix, Delimiter: l.delimiter, StartAfter: startAfter, MaxKeys: l.pageSize,
		IncludesMetadata: c.getParameter(metadataParameter) == "true",
	}
}

func (l *listing) appendEncoded(d document, key string) document {
	if l.isURLEncoded {
		return sigv4.AppendEscapedPath(d, key)
	}
	return d.escaped(key)
}

// appendKey appends an element whose text is a key or part of one.
func (l *listing) appendKey(d document, name, key string) document {
	return l.appendEncoded(d.open(name), key).close(name)
}

func (l *listing) appendOptionalKey(d document, name, key string) document {
	if key == "" {
		return d
	}
	return l.appendKey(d, name, key)
}

// appendSummary appends the elements that every listing has, other than Prefix.
func (l *listing) appendSummary(d document, bucketElement, pageSizeElement string, isTruncated bool) document {
	d = d.text(bucketElement, l.bucket).integer(pageSizeElement, int64(l.pageSize))
	d = l.appendOptionalKey(d, "Delimiter", l.delimiter)
	if l.isURLEncoded {
		d = d.raw("<EncodingType>url</EncodingType>")
	}
	return d.boolean("IsTruncated", isTruncated)
}

func (l *listing) appendCommonPrefixes(d document, prefixes []string) document {
	for _, prefix := range prefixes {
		d = l.appendKey(d.raw("<CommonPrefixes>"), "Prefix", prefix).raw("</CommonPrefixes>")
	}
	return d
}

// appendEntry appends the elements that every listing has of an object.
func (l *listing) appendEntry(d document, entry *object.ListEntry, versionID string) document {
	d = l.appendEncoded(d.raw("<Key>"), entry.Key).raw("</Key>")
	d = d.timestamp("LastModified", entry.ModificationTime).etag(entry.ETag)
	d = strconv.AppendInt(d.raw("<Size>"), entry.Size, 10)
	d = d.raw("</Size>").storageClass(entry.StorageClass)
	if entry.Metadata != nil && l.call.mayListMetadata(entry.Key, versionID) {
		d = d.objectMetadata(entry.Metadata).versionState(entry.Metadata)
	}
	return d
}

// appendPage appends each object, followed by the markup of end, and then the common prefixes.
func (l *listing) appendPage(d document, page *object.ListOutput, end string) document {
	for index := range page.Objects {
		d = l.appendEntry(d.raw("<Contents>"), &page.Objects[index], "").raw(end)
	}
	return l.appendCommonPrefixes(d, page.CommonPrefixes)
}

const listResultRoot = "ListBucketResult"

func (c *call) listObjectsV2() error {
	if listType := c.getParameter("list-type"); listType != "2" {
		return object.NewArgumentError("list-type", listType, "list-type is %q; expected 2.", listType)
	}
	token, hasToken := c.findParameter("continuation-token")
	resumeAfter, err := decodeContinuationToken(token)
	if err != nil {
		return err
	}
	startAfter := c.getParameter("start-after")
	if token == "" {
		resumeAfter = startAfter
	}
	l, page, err := c.listPage(resumeAfter)
	if err != nil {
		return err
	}
	result := l.appendSummary(c.startResult(listResultRoot), "Name", "MaxKeys", page.IsTruncated)
	result = l.appendOptionalKey(l.appendKey(result, "Prefix", l.prefix), "StartAfter", startAfter)
	result = result.integer("KeyCount", int64(len(page.Objects)+len(page.CommonPrefixes)))
	if hasToken {
		result = result.text("ContinuationToken", token)
	}
	if page.IsTruncated {
		result = result.text("NextContinuationToken", encodeContinuationToken(page.NextStartAfter))
	}
	end := "</Contents>"
	if ascii.EqualFold(c.getParameter("fetch-owner"), "true") {
		end = ownerElement + "</Contents>"
	}
	return c.respondResult(listResultRoot, l.appendPage(result, &page, end))
}

func (c *call) listObjectsV1() error {
	marker := c.getParameter("marker")
	l, page, err := c.listPage(marker)
	if err != nil {
		return err
	}
	result := l.appendSummary(c.startResult(listResultRoot), "Name", "MaxKeys", page.IsTruncated)
	// In this version some clients decode Prefix and others do not, so it is encoded only if necessary.
	if strings.ContainsFunc(l.prefix, needsURLEncoding) {
		result = l.appendKey(result, "Prefix", l.prefix)
	} else {
		result = result.text("Prefix", l.prefix)
	}
	result = l.appendKey(result, "Marker", marker)
	if page.IsTruncated {
		result = l.appendKey(result, "NextMarker", page.NextStartAfter)
	}
	return c.respondResult(listResultRoot, l.appendPage(result, &page, ownerElement+"</Contents>"))
}

// needsURLEncoding reports whether URL decoding gives character a meaning, or XML 1.0 forbids it.
func needsURLEncoding(character rune) bool {
	return character == '%' || character == '+' || object.IsForbiddenControl(character)
}

func (c *call) listUploads() error {
	l, err := c.parseListing("max-uploads")
	if err != nil {
		return err
	}
	input := object.ListUploadsInput{
		Bucket: l.bucket, Prefix: l.prefix, Delimiter: l.delimiter, MaxUploads: l.pageSize,
		KeyMarker: c.getParameter("key-marker"), UploadIDMarker: c.getParameter("upload-id-marker"),
	}
	page, err := c.objects.ListUploads(c.ctx, input)
	if err != nil {
		return err
	}
	const root = "ListMultipartUploadsResult"
	result := l.appendKey(l.appendSummary(c.startResult(root), "Bucket", "MaxUploads", page.IsTruncated), "Prefix", l.prefix)
	result = l.appendKey(result, "KeyMarker", input.KeyMarker).text("UploadIdMarker", input.UploadIDMarker)
	result = l.appendKey(result, "NextKeyMarker", page.NextKeyMarker).text("NextUploadIdMarker", page.NextUploadIDMarker)
	for index := range page.Uploads {
		upload := &page.Uploads[index]
		result = l.appendKey(result.open("Upload"), "Key", upload.Key).uploadDetails(upload)
		result = result.timestamp("Initiated", upload.CreationTime).close("Upload")
	}
	return c.respondResult(root, l.appendCommonPrefixes(result, page.CommonPrefixes))
}
