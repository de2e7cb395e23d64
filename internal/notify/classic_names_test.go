package notify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertsStayApartUnderClassicNames(t *testing.T) {
	sent := withClassicNames([]postable{
		{Labels: map[string]string{"alertname": "High", "host.name": "a", "host_name": "gateway"}},
		{Labels: map[string]string{"alertname": "High", "host.name": "b", "host_name": "gateway"}},
	})
	require.NotEqual(t, sent[0].Labels, sent[1].Labels, "two alerts have the same labels")
	require.Equal(t, "gateway", sent[0].Labels["host_name"], "routes go by this")
}
