// Package mutation checks the tests themselves: it enables one failpoint at a time, and requires that a
// test then fails. It needs the build tag "mutation", because it runs tests once for every failpoint.
package mutation
