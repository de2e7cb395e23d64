package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestADeltaRemembersThroughARestartThatTwoSourcesHaveAddedToIt(t *testing.T) {
	dir := vfstest.NewMemory()
	sh := openShard(t, New(Config{}), 0, dir, nil)
	want := map[string]bool{}
	for i, firstVia := range []uint32{7, 8, 8, 7, 7, 8} {
		host := fmt.Sprint(i)
		want[host] = firstVia != 7
		for at := range int64(100) {
			from := Origin{Via: 7, At: anHour, Lasting: true}
			if at == 0 {
				from.Via = firstVia
			}
			sh.Append("acme", from, []model.Series{point("acme", anHour+at, 1, "__name__", "orders", model.TemporalityLabel, model.Delta, "host", host)})
		}
	}
	state, _ := snapshotNow(t, sh)
	restarted := New(Config{})
	openShard(t, restarted, 0, dir, state)
	set, err := restarted.Select(t.Context(), everything("acme"), bounded)
	require.NoError(t, err)
	defer set.Close()
	got := map[string]bool{}
	for i := range set.Len() {
		got[string(set.Labels(i, nil).Get("host"))] = set.LastWrite(i).Shared
	}
	require.Equal(t, want, got)
}
