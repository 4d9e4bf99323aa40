package coherence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestModeParsesItsOwnName(t *testing.T) {
	var actual Mode
	for _, expected := range []Mode{ModeQuorum, ModeValidate, ModeLease} {
		require.NoError(t, actual.Set(expected.String()))
		require.Equal(t, expected, actual)
	}
	require.ErrorContains(t, actual.Set("eventual"), `"eventual"`)
}
