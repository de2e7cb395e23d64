package notify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestAlertsStayApartUnderClassicNames(t *testing.T) {
	if knownbug.Open(t, "T631", "two alerts have the same labels") {
		return
	}
	sent := withClassicNames([]postable{
		{Labels: map[string]string{"alertname": "High", "host.name": "a", "host_name": "gateway"}},
		{Labels: map[string]string{"alertname": "High", "host.name": "b", "host_name": "gateway"}},
	})
	require.NotEqual(t, sent[0].Labels, sent[1].Labels, "two alerts have the same labels")
}
