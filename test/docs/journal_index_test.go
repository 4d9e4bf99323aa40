package docs

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var updateFlag = flag.Bool("update", false, "rewrite the journal's index")

const (
	indexPath = "journal/README.md"
	// revertedPrefix starts the first paragraph of an entry whose design was reverted or replaced.
	revertedPrefix = "**Not in the product.**"
	indexHeader    = `# Journal

Each entry records what was known when it was written: the problem, the options with their numbers, and the failures.
[The manual](../README.md#documentation) describes the product of today. An entry whose design was reverted or replaced starts with
"Not in the product", and is marked so here. ` + "`go test ./test/docs -update`" + ` rewrites this index.
`
)

var journalSections = []struct{ directory, title string }{
	{"decisions", "Decisions"}, {"measurements", "Measurements"}, {"reviews", "Reviews"}, {"bugs", "Bugs"},
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	documents := readFiles(t, ".md")
	actual := documents[indexPath]
	maps.DeleteFunc(documents, func(name, _ string) bool { return !strings.HasPrefix(name, "journal/") || name == indexPath })
	var expected strings.Builder
	expected.WriteString(indexHeader)
	for _, section := range journalSections {
		fmt.Fprintf(&expected, "\n## %s\n\n", section.title)
		for _, name := range slices.Sorted(maps.Keys(documents)) {
			if path.Dir(name) != "journal/"+section.directory {
				continue
			}
			heading, body, _ := strings.Cut(documents[name], "\n")
			title, hasTitle := strings.CutPrefix(heading, "# ")
			require.True(t, hasTitle, "%s does not start with a title", name)
			fmt.Fprintf(&expected, "- [%s](%s)", title, strings.TrimPrefix(name, "journal/"))
			if strings.HasPrefix(strings.TrimSpace(body), revertedPrefix) {
				expected.WriteString(" **(not in the product)**")
			}
			expected.WriteString("\n")
			delete(documents, name)
		}
	}
	require.Empty(t, slices.Collect(maps.Keys(documents)), "these entries are in no section's directory")
	if *updateFlag {
		require.NoError(t, os.WriteFile(path.Join(repositoryRoot, indexPath), []byte(expected.String()), 0o644))
		return
	}
	require.Equal(t, expected.String(), actual, "run: go test ./test/docs -update")
}
