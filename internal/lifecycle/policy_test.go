package lifecycle

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type tagMap map[string]string

func (m tagMap) Contains(key, value string) bool {
	stored, found := m[key]
	return found && stored == value
}

func newRule(id string, days int32, filter *Filter) *Rule {
	return &Rule{Id: id, IsEnabled: true, Filter: filter, Expiration: &Expiration{Days: &days}}
}

func parseRules(t *testing.T, rules ...*Rule) *Policy {
	encoded, err := (&Configuration{Rules: rules}).MarshalVT()
	require.NoError(t, err)
	policy, err := ParsePolicy(encoded, Day)
	require.NoError(t, err)
	return policy
}

func getJanuaryTime(day, hour int) int64 {
	return time.Date(2030, 1, day, hour, 0, 0, 0, time.UTC).UnixMilli()
}

func TestEarliestDeadlineOfTheMatchingRulesCounts(t *testing.T) {
	disabled := newRule("disabled", 1, nil)
	disabled.IsEnabled = false
	policy := parseRules(t, disabled,
		newRule("logs", 9, &Filter{Prefix: new("logs/")}),
		newRule("tagged", 2, &Filter{And: &Filter{Prefix: new("logs/"), Tags: []*Tag{{Key: "a", Value: "1"}, {Key: "b"}}}}),
		newRule("sized", 3, &Filter{Prefix: new("data/x"), SizeGreaterThan: new(int64(10)), And: &Filter{Prefix: new("data/"), SizeLessThan: new(int64(13))}}),
		&Rule{Id: "dated", IsEnabled: true, Prefix: new("logs/2029"), Expiration: &Expiration{Date: new(getJanuaryTime(5, 0))}},
	)
	for _, test := range []struct {
		candidate   Candidate
		ruleID      string
		expectedDay int
	}{
		{Candidate{Key: "logs"}, "", 0},
		{Candidate{Key: "logs/a"}, "logs", 11},
		{Candidate{Key: "logs/2029/a"}, "dated", 5},
		{Candidate{Key: "logs/2029/a", Tags: tagMap{"a": "1", "b": "", "c": "3"}}, "tagged", 4},
		{Candidate{Key: "logs/a", Tags: tagMap{"a": "1"}}, "logs", 11},
		{Candidate{Key: "logs/a", Tags: tagMap{"a": "2", "b": ""}}, "logs", 11},
		{Candidate{Key: "data/x", Size: 10}, "", 0},
		{Candidate{Key: "data/x", Size: 11}, "sized", 5},
		{Candidate{Key: "data/x", Size: 12}, "sized", 5},
		{Candidate{Key: "data/x", Size: 13}, "", 0},
		{Candidate{Key: "data/y", Size: 12}, "", 0},
	} {
		test.candidate.StartTime = getJanuaryTime(1, 10)
		actual, found := policy.FindDeadline(CurrentVersion, &test.candidate)
		if require.Equal(t, test.ruleID != "", found, test.candidate); found {
			require.Equal(t, Deadline{Time: getJanuaryTime(test.expectedDay, 0), RuleID: test.ruleID}, actual, test.candidate)
		}
	}
	require.Equal(t, []string{"data/x", "logs/"}, policy.ListPrefixes(CurrentVersion))
	require.Empty(t, policy.ListPrefixes(NoncurrentVersion, IncompleteUpload))
}

func TestDeadlineIsTheFirstMidnightAfterTheAge(t *testing.T) {
	policy := parseRules(t, newRule("day", 1, nil))
	for startTime, expectedDay := range map[int64]int{getJanuaryTime(1, 0): 2, getJanuaryTime(1, 0) + 1: 3, getJanuaryTime(2, 0) - 1: 3} {
		actual, _ := policy.FindDeadline(CurrentVersion, &Candidate{StartTime: startTime})
		require.Equal(t, getJanuaryTime(expectedDay, 0), actual.Time)
	}
	actual, _ := parseRules(t, newRule("longest", math.MaxInt32, nil)).FindDeadline(CurrentVersion, &Candidate{StartTime: getJanuaryTime(1, 0)})
	require.Greater(t, time.UnixMilli(actual.Time).Year(), 5_000_000)
}

func TestEachActionSelectsOnlyItsTarget(t *testing.T) {
	policy := parseRules(t,
		newRule("current", 1, &Filter{Prefix: new("current/")}),
		newRule("small", 1, &Filter{And: &Filter{Prefix: new("small/"), SizeLessThan: new(int64(5))}}),
		&Rule{Id: "old", IsEnabled: true, Prefix: new("old/"), NoncurrentExpiration: &NoncurrentExpiration{Days: 1, RetainedCount: new(int32(2))}},
		&Rule{Id: "markers", IsEnabled: true, Prefix: new("markers/"), Expiration: &Expiration{RemovesLoneMarkers: new(true)}},
		&Rule{Id: "nothing", IsEnabled: true, Expiration: &Expiration{RemovesLoneMarkers: new(false)}},
		&Rule{Id: "uploads", IsEnabled: true, Prefix: new("uploads/"), AbortUploadDays: new(int32(1))},
	)
	require.Equal(t, []string{"current/", "small/"}, policy.ListPrefixes(CurrentVersion))
	require.Equal(t, []string{"old/"}, policy.ListPrefixes(NoncurrentVersion))
	require.Equal(t, []string{"current/", "markers/"}, policy.ListPrefixes(LoneMarker))
	require.Equal(t, []string{"uploads/"}, policy.ListPrefixes(IncompleteUpload))
	for newerCount, expected := range []bool{false, false, true, true} {
		_, found := policy.FindDeadline(NoncurrentVersion, &Candidate{Key: "old/a", NewerCount: newerCount})
		require.Equal(t, expected, found, newerCount)
	}
}

func TestInvalidRulesAreRefused(t *testing.T) {
	tagged := &Filter{Tags: []*Tag{{Key: "k"}}}
	for expected, rules := range map[string][]*Rule{
		"has 0 rules":                    nil,
		"has 1001 rules":                 make([]*Rule, MaxRuleCount+1),
		"has 256 characters":             {newRule(strings.Repeat("é", 256), 1, nil)},
		"two rules have the ID":          {newRule("a", 1, nil), newRule("a", 2, nil)},
		"has no action":                  {{Id: "a"}},
		"are 0; expected at least 1":     {newRule("a", 0, nil)},
		"are -1; expected at least 1":    {newRule("a", -1, nil)},
		"exactly one of Days":            {{Id: "a", Expiration: &Expiration{}}},
		"exactly one of Days, Date":      {{Id: "a", Expiration: &Expiration{Days: new(int32(1)), Date: new(int64(0))}}},
		"exactly one of Days, Date and":  {{Id: "a", Expiration: &Expiration{Days: new(int32(1)), RemovesLoneMarkers: new(true)}}},
		"expected midnight UTC":          {{Id: "a", Expiration: &Expiration{Date: new(getJanuaryTime(1, 1))}}},
		"both a Prefix and a Filter":     {{Id: "a", Prefix: new(""), Filter: &Filter{}}},
		"both of the prefixes":           {newRule("a", 1, &Filter{Prefix: new("a"), And: &Filter{Prefix: new("b")}})},
		"is empty or repeated":           {newRule("a", 1, &Filter{Tags: tagged.Tags, And: tagged})},
		"ObjectSizeGreaterThan is -1":    {newRule("a", 1, &Filter{SizeGreaterThan: new(int64(-1))})},
		"expected a size":                {newRule("a", 1, &Filter{SizeGreaterThan: new(int64(math.MaxInt64))})},
		"no size satisfies":              {newRule("a", 1, &Filter{SizeLessThan: new(int64(math.MinInt64))})},
		"DaysAfterInitiation is 0":       {{Id: "a", AbortUploadDays: new(int32(0))}},
		"MultipartUpload excludes":       {{Id: "a", Filter: tagged, AbortUploadDays: new(int32(1))}},
		"DeleteMarker excludes":          {{Id: "a", Filter: tagged, Expiration: &Expiration{RemovesLoneMarkers: new(true)}}},
		"NoncurrentDays is 0":            {{Id: "a", NoncurrentExpiration: &NoncurrentExpiration{RetainedCount: new(int32(1))}}},
		"NewerNoncurrentVersions is 101": {{Id: "a", NoncurrentExpiration: &NoncurrentExpiration{Days: 1, RetainedCount: new(int32(101))}}},
	} {
		require.ErrorContains(t, (&Configuration{Rules: rules}).Validate(), expected)
	}
}
