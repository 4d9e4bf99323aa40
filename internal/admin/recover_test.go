package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoverRequestHasOnlyTheFieldsOfProtocolVersion2ByDefault(t *testing.T) {
	encoded, err := json.Marshal(RecoverOptions{Confirm: true})
	require.NoError(t, err)
	require.JSONEq(t, `{"confirm": true, "accept_data_loss": false}`, string(encoded))
}
