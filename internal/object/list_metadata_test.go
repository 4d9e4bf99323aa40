package object

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListingWithMetadataHasTheCurrentHeadersAndTags(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		for index := range maxMetadataPageSize + 1 {
			f.put(fmt.Sprintf("key%03d", index), nil)
		}
		input := ListInput{Bucket: testBucket, MaxKeys: MaxPageSize, IncludesMetadata: true}
		for _, value := range []string{"first", "second"} {
			expected := ListedMetadata{Headers: AppendPair(nil, "x-amz-meta-a", value), Tags: AppendPair(nil, "b", value)}
			_, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "key000", Headers: expected.Headers, Tags: expected.Tags})
			require.NoError(f, err)
			page, err := f.reader.ListObjects(background, input)
			require.NoError(f, err)
			require.Len(f, page.Objects, maxMetadataPageSize)
			require.Equal(f, &expected, page.Objects[0].Metadata)
			require.True(f, page.IsTruncated)
			require.Equal(f, "key099", page.NextStartAfter)
		}
	})
}
