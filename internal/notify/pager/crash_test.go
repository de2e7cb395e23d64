package pager

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// The first plan panics as it asks for the link, and the first attempt for lack of a pool of memory. Retries have their own.
func TestAPageIsSentThoughItsPlanAndItsFirstAttemptPanic(t *testing.T) {
	var paged, planned atomic.Bool
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { paged.Store(true) }))
	defer hook.Close()
	node := cutOff{&catalog.Pager{Created: 1, Config: amconfig.Document{
		Config: `{route: {receiver: a, group_wait: 0s}, receivers: [{name: a, webhook_configs: [{url: "` + hook.URL + `"}]}]}`,
	}.Encode()}}
	link := func(string) string {
		if !planned.Swap(true) {
			panic("a bug")
		}
		return ""
	}
	plenty := func() int64 { return 1 << 30 }
	turns := scheduler.New(clock.System(), scheduler.Idle(4), plenty)
	memory := budget.New(clock.System(), plenty(), plenty)
	logger := slog.New(slog.DiscardHandler)
	guard := crashguard.New(crashguard.Config{Clock: clock.System(), Logger: logger})
	counters := testutil.CollectAndCount(guard.Metrics())
	s := New(Config{
		Catalog: node, Network: node, Replicas: partition.NewSet(partition.Config{}),
		Sandbox:   receiver.NewSandbox(turns, 1, 64<<20, nil),
		Scheduler: turns, RetryMemory: memory.Retries, Guard: guard,
		ExternalURL: link, Clock: sureClock{clock.System()}, Logger: logger,
	})
	go s.Run(t.Context())

	alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Delayed"), StartsAt: 1, EndsAt: s.Now() + time.Hour.Milliseconds()}
	require.NoError(t, s.PutDespiteOutage(t.Context(), "t", alert))
	require.Eventually(t, paged.Load, time.Minute, 10*time.Millisecond)
	require.Equal(t, counters+2, testutil.CollectAndCount(guard.Metrics()), "each kind of crash is counted")
}
