// Package mutation checks the tests themselves: it removes one safety rule at a time from a temporary
// copy of a source file, and requires that a test of the rule's package then fails. It needs the
// build tag "mutation", because it compiles and tests a package once for every rule.
package mutation
