package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const sampleTests = `package sample

import "testing"

func TestTable(t *testing.T) {
	for _, name := range []string{"a", "ab", "a (1|2)", "[x", "new"} {
		t.Run(name, func(*testing.T) {})
	}
}

func TestTableWithALongerName(*testing.T) {}
`

func TestEveryTestRunsOnceDespiteEqualPackageNamesAndOutdatedTimes(t *testing.T) {
	t.Chdir(t.TempDir())
	for path, content := range map[string]string{
		"go.mod": "module example.test/m\n", "one/sample/a_test.go": sampleTests, "untested/a.go": "package untested",
		"two/sample/a_test.go": "package sample_test\n\nimport \"testing\"\n\nfunc FuzzOther(f *testing.F) { f.Fuzz(func(*testing.T, int) {}) }\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	binaries, builds, err := planBuilds(t.Context(), t.TempDir(), nil, "./...")
	require.NoError(t, err)
	for _, build := range builds {
		r := executor{logDirectory: t.TempDir()}.executeJob(t.Context(), build)
		require.NoError(t, r.err, r.failureOutput)
	}

	p := &planner{jobPattern: regexp.MustCompile(""), times: recordedTimes{}}
	for _, subtest := range []string{"a", "a_(1|2)", "[x", "removed"} {
		p.times["race one/sample TestTable/"+subtest] = defaultUsage
	}
	jobs, err := p.planGoTests(t.Context(), raceSuite, binaries)
	require.NoError(t, err)
	actual := map[string][]string{}
	for _, j := range jobs {
		r := executor{logDirectory: t.TempDir()}.executeJob(t.Context(), j)
		require.NoError(t, r.err, r.failureOutput)
		for _, test := range r.tests {
			actual[j.name] = append(actual[j.name], test.name)
		}
	}
	require.Equal(t, map[string][]string{
		"race one/sample TestTable/a":              {"TestTable/a", "TestTable"},
		"race one/sample TestTable/a_(1|2)":        {"TestTable/a_(1|2)", "TestTable"},
		"race one/sample TestTable/[x":             {"TestTable/[x", "TestTable"},
		"race one/sample TestTable/removed":        {"TestTable"},
		"race one/sample TestTable":                {"TestTable/ab", "TestTable/new", "TestTable"},
		"race one/sample TestTableWithALongerName": {"TestTableWithALongerName"},
		"race two/sample FuzzOther":                {"FuzzOther"},
	}, actual)
}
