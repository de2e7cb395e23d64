package heartbeat

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/tenant"
)

type watchedReplicas struct {
	Replicas
	onGet func()
}

func (w watchedReplicas) Get(model.Partition) (Replica, bool) {
	w.onGet()
	return nil, false
}

func TestAnExplanationStopsWhenItsCallerHasGone(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	read := 0
	w := NewWatermarks(WatermarksConfig{Network: rpctest.New(t, 1)[0], Replicas: watchedReplicas{onGet: func() {
		if read++; read == 10 {
			giveUp()
		}
	}}})
	wide := tenant.Defaults()
	wide.Partitions = 512
	_, err := w.serveExplain(ctx, 0, encodeQuestions([]question{questionAbout(tenant.New("wide", wide, 1, 512))}))
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 10, read)
}
