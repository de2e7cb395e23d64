package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReports(f *testing.F) {
	const now = 1_800_000_000_000
	reports := []Report{
		{Source{usual("a"), "eu", ""}, Heard{At: now - 20, Age: 3 * second, Target: 7, Home: 1 << 31}},
		{Source{usual("b"), "eu", "old"}, Heard{At: now + 1}},
		{Source{Terms: Terms{Tenant: "b"}}, Heard{At: now, Target: SeveralHosts}},
	}
	encoded := AppendReports(nil, reports, now)
	decoded, err := DecodeReports(encoded, now)
	require.NoError(f, err)
	require.Equal(f, reports, decoded)
	_, err = DecodeReports(encoded[:len(encoded)-1], now)
	require.Error(f, err)

	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if reports, err := DecodeReports(data, now); err == nil {
			again, err := DecodeReports(AppendReports(nil, reports, now), now)
			require.NoError(t, err)
			require.Equal(t, reports, again)
		}
	})
}
