package cors

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstMatchingRuleApplies(t *testing.T) {
	configuration := &Configuration{Rules: []*Rule{
		{Id: "subdomain", AllowedOrigins: []string{"https://*.example.test"}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"X-Amz-*", "range"}},
		{Id: "overlap", AllowedOrigins: []string{"ab*ba", "https://exact.test"}, AllowedMethods: []string{"GET"}},
		{Id: "any", AllowedOrigins: []string{"*"}, AllowedMethods: []string{"PUT"}, AllowedHeaders: []string{"*"}},
	}}
	require.NoError(t, configuration.Validate())
	for request, expected := range map[string]string{
		"https://a.b.example.test GET x-amz-date range": "subdomain",
		"https://A.example.test PUT":                    "subdomain",
		"https://a.example.test PUT range other":        "any",
		"https://a.example.test GET range other":        "",
		"https://a.example.test DELETE":                 "",
		"https://a.example.test.other.test GET":         "",
		"http://a.example.test GET":                     "",
		"https://exact.test GET":                        "overlap",
		"https://exact.test:8443 GET":                   "",
		"https://exact.test GET range":                  "",
		"abba GET":                                      "overlap",
		"aba GET":                                       "",
	} {
		fields := strings.Fields(request)
		require.Equal(t, expected, configuration.FindRule(fields[0], fields[1], fields[2:]).GetId(), request)
	}
}

func TestInvalidConfigurationsAreRefused(t *testing.T) {
	valid := &Rule{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}}
	for expected, change := range map[string]func(*Rule){
		"one AllowedOrigin":        func(rule *Rule) { rule.AllowedOrigins = nil },
		"one AllowedMethod":        func(rule *Rule) { rule.AllowedMethods = nil },
		`"OPTIONS" is none`:        func(rule *Rule) { rule.AllowedMethods = []string{"OPTIONS"} },
		`"*.*" has more than one`:  func(rule *Rule) { rule.AllowedOrigins = []string{"*.*"} },
		`"x-**" has more than one`: func(rule *Rule) { rule.AllowedHeaders = []string{"x-**"} },
		"ExposeHeader":             func(rule *Rule) { rule.ExposeHeaders = []string{"a\r\nb"} },
		"MaxAgeSeconds is -1":      func(rule *Rule) { rule.MaxAgeSeconds = new(int32(-1)) },
		"256 bytes":                func(rule *Rule) { rule.Id = strings.Repeat("a", maxIDLength+1) },
	} {
		invalid := valid.CloneVT()
		change(invalid)
		require.ErrorContains(t, (&Configuration{Rules: []*Rule{valid, invalid}}).Validate(), expected)
	}
	for _, count := range []int{0, MaxRuleCount + 1} {
		require.ErrorContains(t, (&Configuration{Rules: slices.Repeat([]*Rule{valid}, count)}).Validate(), "expected 1 to 100")
	}
}
