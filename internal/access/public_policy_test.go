package access

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPolicyIsPublicUnlessItLimitsTheCallers(t *testing.T) {
	const allowAll = `"Effect": "Allow", "Principal": "*", "Condition": `
	for members, expected := range map[string]bool{
		`"Effect": "Allow", "Principal": {"AWS": ["KEY", "*"]}`: true,
		`"Effect": "Allow", "Principal": {"AWS": "KEY"}`:        false,
		`"Effect": "Deny", "Principal": "*"`:                    false,

		allowAll + `{}`: true,
		allowAll + `{"Bool": {"aws:SecureTransport": "true"}}`:                     true,
		allowAll + `{"IpAddress": {"aws:SourceIp": ["10.0.0.0/8", "192.0.2.1"]}}`:  false,
		allowAll + `{"IpAddress": {"aws:SourceIp": ["10.0.0.0/8", "0.0.0.0/1"]}}`:  true,
		allowAll + `{"IpAddress": {"aws:SourceIp": "2000::/16"}}`:                  true,
		allowAll + `{"NotIpAddress": {"aws:SourceIp": "10.0.0.0/8"}}`:              true,
		allowAll + `{"StringEquals": {"aws:userid": "KEY"}}`:                       false,
		allowAll + `{"StringLike": {"aws:PrincipalArn": "arn:aws:iam::*:user/*"}}`: true,
		allowAll + `{"Null": {"aws:userid": "false"}}`:                             true,
	} {
		text := fmt.Appendf(nil, `{"Statement": {"Action": "s3:GetObject", "Resource": "*", %s}}`, members)
		_, err := ParseBucketPolicy(text, "lake")
		require.NoError(t, err, members)
		require.Equal(t, expected, IsPublicPolicy(text, "lake"), members)
	}
}
