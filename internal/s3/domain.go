package s3

import (
	"errors"
	"net"
	"regexp"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
)

var domainPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*\.?(:[0-9]+)?$`)

// CheckDomain refuses an element of Config.Domains that no Host header can match. Requests for its buckets
// would be read as path style, and reach other buckets.
func CheckDomain(domain string) error {
	if !domainPattern.MatchString(domain) {
		return errors.New("expected a host name such as s3.example.com, without a scheme, a wildcard or a leading dot")
	}
	return nil
}

// normalizeHost returns the name in lower case, without a port or a final dot.
func normalizeHost(host string) string {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	return ascii.ToLower(strings.TrimSuffix(host, "."))
}
