package decode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/model/timeseries"
)

func TestOnlyARestoreMaySendATally(t *testing.T) {
	request := func(data []byte) []byte {
		var list timeseries.List
		list.Begin(model.FromStrings("__name__", "orders"))
		list.AddTally(1000, data)
		return list.Take()
	}
	sound := tally.AppendNumber(nil, 7, tally.Origin{Start: 1, Time: 1e9})
	var b Builder
	require.ErrorIs(t, b.Decode(RemoteWrite1, request(sound), formatRules), errProtobuf)

	verbatim := formatRules
	verbatim.Verbatim = true
	require.NoError(t, b.Decode(RemoteWrite1, request(sound), verbatim))
	require.Equal(t, []model.Histogram{{T: 1000, Data: sound}}, b.Series[0].Histograms)
	require.NoError(t, b.Decode(RemoteWrite1, request(sound[:len(sound)-1]), verbatim))
	require.ErrorContains(t, b.Invalid(), "are invalid")
}
