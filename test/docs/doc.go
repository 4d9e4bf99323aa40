// Package docs checks the manual and the journal against the repository: their links, the tests that they name,
// and the journal's index.
package docs
