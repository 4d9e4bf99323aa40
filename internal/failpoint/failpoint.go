// Package failpoint breaks one safety rule on purpose, so that test/mutation can show that a test
// detects it. Failpoints exist only in a build with the tag "failpoints".
package failpoint

// Variable is the environment variable that names the enabled failpoint.
const Variable = "TYTO_FAILPOINT"
