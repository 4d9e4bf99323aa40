package state

import (
	"errors"
	"testing"

	"github.com/tyto-store/tyto/internal/knownissue"
)

func TestKnownIssueVersionsOfTheFirstReleaseDoNotShareTheirDate(t *testing.T) {
	shard := newMemoryShard(t)
	shard.applyAt(0, makeDatedPut("key", testStartTime))
	shard.applyAt(0, makeDatedPut("key", testStartTime+1))
	var violation error
	if !shard.getVersionTime("key").isDateShared {
		violation = errors.New("the date of the first version gives 304 for the second")
	}
	knownissue.ExpectFailure(t, violation)
}
