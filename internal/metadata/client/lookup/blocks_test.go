package lookup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
)

func TestBlockIsCopiedUnlessItFillsItsResponse(t *testing.T) {
	t.Parallel()
	block := make([]byte, 8<<10)
	own := &metadata.LookupResult{Record: make([]byte, 300), Block: block}
	for name, test := range map[string]struct {
		results  []*metadata.LookupResult
		isCopied bool
	}{
		"alone":                 {[]*metadata.LookupResult{own}, false},
		"beside a validation":   {[]*metadata.LookupResult{own, {}}, false},
		"beside another block":  {[]*metadata.LookupResult{own, own}, true},
		"beside a large record": {[]*metadata.LookupResult{own, {Record: make([]byte, 2<<10)}}, true},
	} {
		actual := detachBlock(&metadata.LookupResponse{Results: test.results}, block)
		require.Equal(t, block, actual, name)
		require.Equal(t, test.isCopied, &actual[0] != &block[0], name)
	}
}
