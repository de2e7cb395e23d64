package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnonymizeRemovesNodesAndKeepsSenders(t *testing.T) {
	for text, want := range map[string]string{
		"intake 00000000000000a1 (http://10.0.0.1:9400) refused sender 10.9.9.9 (max_series)":        "a node refused sender 10.9.9.9 (max_series)",
		"node 00000000000000a1 is unreachable: dial tcp 10.0.0.1:9500: i/o timeout":                  "a node is unreachable: i/o timeout",
		"read tcp [::1]:4000->[::2]:9500: read: connection reset by peer":                            "read: connection reset by peer",
		"node 00000000000000a1 is unreachable: dial tcp: lookup db-1.internal on 10.0.0.2:53: no IP": "a node is unreachable: no IP",
		`the first series left out is up{node="00000000000000a1", url="http://10.9.9.9"}`:            `the first series left out is up{node="00000000000000a1", url="http://10.9.9.9"}`,
	} {
		require.Equal(t, want, Anonymize(text))
	}
}
