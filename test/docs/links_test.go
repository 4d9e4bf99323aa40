package docs

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	documentPattern    = regexp.MustCompile(`\b((?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?)`)
	testNamePattern    = regexp.MustCompile("`(Test[A-Z]\\w+)`")
	testPattern        = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// listAnchors names the headings of a Markdown document as GitHub does.
func listAnchors(document string) map[string]bool {
	anchors := map[string]bool{}
	for _, heading := range findCaptures(headingPattern, codeBlockPattern.ReplaceAllString(document, "")) {
		base := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
		anchor := base
		for repeatCount := 1; anchors[anchor]; repeatCount++ {
			anchor = fmt.Sprintf("%s-%d", base, repeatCount)
		}
		anchors[anchor] = true
	}
	return anchors
}

// checkTarget takes a path from the repository's root, with an optional anchor.
func checkTarget(documents map[string]string, target string) error {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if _, err := os.Stat(path.Join(repositoryRoot, name)); err != nil {
		return fmt.Errorf("file %s does not exist", name)
	}
	if hasAnchor && !listAnchors(documents[name])[anchor] {
		return fmt.Errorf("%s has no heading with the anchor %q", name, anchor)
	}
	return nil
}

func findBrokenLinks(documents map[string]string) (problems []string) {
	for name, document := range documents {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(document, ""), "")
		for _, link := range findCaptures(linkPattern, prose) {
			target := path.Join(path.Dir(name), link)
			if strings.Contains(link, "://") {
				continue
			} else if strings.HasPrefix(link, "#") {
				target = name + link
			}
			if err := checkTarget(documents, target); err != nil {
				problems = append(problems, fmt.Sprintf("%s: %v", name, err))
			}
		}
	}
	return problems
}

func TestBrokenLinksAreFound(t *testing.T) {
	require.ElementsMatch(t, []string{
		"README.md: file absent.md does not exist",
		`README.md: README.md has no heading with the anchor "comment"`,
	}, findBrokenLinks(map[string]string{
		"README.md": "# `A` b, c\n# A b c\n```sh\n# comment\n[x](in-code.md)\n```\n[1](#a-b-c) [2](README.md#a-b-c-1) [3](absent.md) [4](#comment) [5](LICENSE)",
	}))
}

func TestLinksInDocumentsResolve(t *testing.T) {
	for _, problem := range findBrokenLinks(readFiles(t, ".md")) {
		t.Error(problem)
	}
}

func TestDocumentsThatTheSourceNamesExist(t *testing.T) {
	documents := readFiles(t, ".md")
	for name, source := range readFiles(t, ".go", ".proto", ".py", ".sh", ".yaml", ".service", ".pml", ".js", ".html") {
		for _, target := range findCaptures(documentPattern, source) {
			if err := checkTarget(documents, target); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

// The journal and the changelog describe the past, so they may name tests that no longer exist.
func TestTestsThatTheManualNamesExist(t *testing.T) {
	isDefined := map[string]bool{}
	for _, source := range readFiles(t, ".go") {
		for _, testName := range findCaptures(testPattern, source) {
			isDefined[testName] = true
		}
	}
	for name, document := range readFiles(t, ".md") {
		if strings.HasPrefix(name, "journal/") || name == "CHANGELOG.md" {
			continue
		}
		for _, testName := range findCaptures(testNamePattern, document) {
			if !isDefined[testName] {
				t.Errorf("%s: test %s does not exist", name, testName)
			}
		}
	}
}
