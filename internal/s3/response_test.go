package s3

import (
	"encoding/xml"
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/object"
)

func TestListingEscapesKeys(t *testing.T) {
	keys := []string{"a&b<c>\"d'", "line\r\nbreak\t", "a+b c%20/é😀", "]]>"}
	modified := time.Date(2026, time.March, 4, 5, 6, 7, 89_000_000, time.UTC)
	store := &recordingStore{list: object.ListOutput{CommonPrefixes: keys, IsTruncated: true, NextStartAfter: keys[2]}}
	for _, key := range keys {
		store.list.Objects = append(store.list.Objects, object.ListEntry{Key: key, ModificationTime: modified})
	}
	server := startServer(t, Config{Objects: store})
	for encoding, decode := range map[string]func(string) (string, error){
		"": func(text string) (string, error) { return text, nil }, "url": url.QueryUnescape,
	} {
		var actual struct {
			EncodingType, NextContinuationToken string
			Keys                                []string `xml:"Contents>Key"`
			Times                               []string `xml:"Contents>LastModified"`
			Prefixes                            []string `xml:"CommonPrefixes>Prefix"`
		}
		response := server.send(testRequest{line: "GET /lake?list-type=2&encoding-type=" + encoding})
		require.NoError(t, xml.Unmarshal([]byte(response.body), &actual))
		require.Equal(t, encoding, actual.EncodingType)
		require.Equal(t, "2026-03-04T05:06:07.000Z", actual.Times[0])
		require.Equal(t, actual.Keys, actual.Prefixes)
		for index, expected := range keys {
			actualKey, err := decode(actual.Keys[index])
			require.NoError(t, err)
			require.Equal(t, expected, actualKey)
		}

		server.send(testRequest{line: "GET /lake?list-type=2&max-keys=5000&start-after=a&continuation-token=" + actual.NextContinuationToken})
		require.Equal(t, object.ListInput{Bucket: "lake", StartAfter: keys[2], MaxKeys: object.MaxPageSize}, store.takeCalls()[1][0])
	}
}

// A client may take the prefix of its next page from the response.
func TestListedPrefixSurvivesDecoding(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	for _, expected := range []string{"region=ap%20south/", "a+b", "a b\n", "\x01"} {
		for _, selector := range []string{"", "list-type=2", "versions", "uploads"} {
			var result struct{ Prefix string }
			response := server.send(testRequest{line: "GET /lake?encoding-type=url&prefix=" + url.QueryEscape(expected) + "&" + selector})
			require.NoError(t, xml.Unmarshal([]byte(response.body), &result))
			actual, err := url.QueryUnescape(result.Prefix)
			require.NoError(t, err)
			require.Equal(t, expected, actual, selector)
		}
	}
}

func TestTimestampFormat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := time.UnixMilli(rapid.Int64Range(0, 1<<46).Draw(t, "milliseconds")).In(time.FixedZone("", 3600))
		require.Equal(t, value.UTC().Truncate(time.Second).Format("<T>2006-01-02T15:04:05.000Z</T>"), string(document(nil).timestamp("T", value)))
	})
}

func TestResponseOverridesCannotInjectHeaders(t *testing.T) {
	stored := createPairs("Content-Type", "text/csv", "Cache-Control", "no-store", "x-amz-meta-a", "1")
	server := startServer(t, Config{Objects: &recordingStore{get: object.GetOutput{Info: object.Info{Headers: stored}}}})
	actual := server.send(testRequest{line: "GET /lake/key?response-content-type=a%0D%0AInjected:b"}).header
	require.Equal(t, []string{"a  Injected:b"}, actual.Values("Content-Type"))
	require.Equal(t, "no-store", actual.Get("Cache-Control"))
	require.Equal(t, "1", actual.Get("x-amz-meta-a"))
	require.NotContains(t, actual, "Injected")
}

func TestIfRangeNeverSplicesVersions(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for validator, expected := range map[string]object.RangeKind{
		object.ETag{}.String():             object.RangeFrom,
		object.ETag{PartCount: 1}.String(): object.RangeNone,
		time.Now().Format(http.TimeFormat): object.RangeNone,
		"":                                 object.RangeNone,
	} {
		server.send(testRequest{line: "GET /lake/key", headers: []string{"range: bytes=5-", "if-range: " + validator}})
		calls := store.takeCalls()
		require.Equal(t, expected, calls[len(calls)-1][0].(object.GetInput).Range.Kind, validator)
	}
}

// FuzzParseRange compares parseRange with a regular expression and arbitrary-precision integers.
func FuzzParseRange(f *testing.F) {
	for _, text := range []string{
		"bytes=0-0", "bytes=5-", "bytes=-8", "bytes=-0", "BYTES= 1-2", "bytes=2-1", "bytes=-", "bytes=0-1,3-4", "bytes=+1-2",
		"bytes=1-99999999999999999999999", "bytes=18446744073709551617-", "items=0-1", "",
	} {
		f.Add(text)
	}
	syntax := regexp.MustCompile(`^(?i:bytes)=[ \t]*([0-9]*)-([0-9]*)[ \t]*$`)
	clampOffset := func(digits string) int64 {
		value, _ := new(big.Int).SetString("0"+digits, 10)
		if value.Cmp(big.NewInt(maxOffset)) > 0 {
			return maxOffset
		}
		return value.Int64()
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected object.Range
		if match := syntax.FindStringSubmatch(text); match != nil {
			switch first, last := clampOffset(match[1]), clampOffset(match[2]); {
			case match[1] == "" && match[2] != "":
				expected = object.Range{Kind: object.RangeSuffix, SuffixLength: last}
			case match[1] != "" && match[2] == "":
				expected = object.Range{Kind: object.RangeFrom, First: first}
			case match[1] != "" && first <= last:
				expected = object.Range{Kind: object.RangeBounded, First: first, Last: last}
			}
		}
		require.Equal(t, expected, parseRange(text), "%q", text)
	})
}

func BenchmarkListPage(b *testing.B) {
	var page object.ListOutput
	for index := range 100 {
		key := fmt.Sprintf("table/date=2026-03-04/part-%06d.parquet", index)
		page.Objects = append(page.Objects, object.ListEntry{Key: key, Size: 8192, ModificationTime: time.Now()})
	}
	var result document
	for b.Loop() {
		result = new(listing).appendPage(result[:0], &page, "</Contents>")
	}
}

func TestCopyResultOmitsUnknownTime(t *testing.T) {
	actual := startServer(t, Config{Objects: &recordingStore{}}).send(validRequests["CopyObject"])
	require.Contains(t, actual.body, "<ETag>")
	require.NotContains(t, actual.body, "LastModified")
}
