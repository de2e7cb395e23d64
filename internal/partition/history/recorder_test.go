package history

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A world is one node with one partition.
type world struct {
	store Store
	down  atomic.Bool
}

func (w *world) Tenant(id string) (*tenant.Tenant, bool) {
	settings := tenant.Defaults()
	settings.Partitions = 1
	return tenant.New(id, settings, 1, 1), true
}

func (w *world) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1} }
func (w *world) Sync(context.Context) error            { return nil }
func (w *world) History() *Store                       { return &w.store }

func (w *world) ProposeHistory(_ context.Context, entry []byte) error {
	if w.down.Load() {
		return errors.New("there is no leader")
	}
	return w.store.Apply(entry, nil)
}

func (w *world) recorder(t *testing.T) *Recorder {
	return NewRecorder(Config{
		Client: remote.Client{Catalog: w, Network: rpctest.New(t, 1)[0]}, Clock: clock.System(),
		Local: remote.Local[Replica]{Get: func(model.Partition) (Replica, bool) { return w, true }},
	})
}

func TestEventsWaitOutAnOutageAndThoseWithoutRoomAreCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const flood = 5000
		var w world
		r := w.recorder(t)
		w.down.Store(true)
		for range flood {
			r.Note("noisy", Sent, "")
		}
		r.Note("quiet", Waiting, "")
		r.Flush(t.Context())
		w.down.Store(false)
		r.Flush(t.Context())
		r.Flush(t.Context())
		require.Len(t, w.store.Of("quiet").Events, 1)
		noisy := w.store.Of("noisy").Events
		kept := len(noisy) - 1
		require.Equal(t, Gap, noisy[kept].Type)
		require.Contains(t, string(noisy[kept].Detail), fmt.Sprint(flood-kept, " events"))
		require.Empty(t, r.pending)
	})
}

func TestAFailureThatGoesOnIsNotedNowAndThenButNotBeforeFinalizing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var w world
		r := w.recorder(t)
		noted := func() int {
			r.Note("a", Failure, "refused")
			r.Flush(t.Context())
			return len(w.store.Of("a").Events)
		}
		require.Equal(t, 1, noted())
		require.Equal(t, 1, noted())
		time.Sleep(repeatAfter)
		require.Equal(t, 2, noted())
	})
}
