package rulesapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// silentReplicas is how long a slowFake takes for the state of groups, and again for the watermark.
const silentReplicas = 300 * time.Millisecond

// A slowFake takes its time to confirm the catalog. If it succeeds, it learns of the alert New, and until then it has only Old.
type slowFake struct {
	fake
	confirmIn time.Duration
	caughtUp  atomic.Bool
}

func (f *slowFake) ConfirmForAnswer(ctx context.Context) bool {
	f.caughtUp.Store(clock.Sleep(ctx, f.confirmIn) && f.err == nil)
	return f.caughtUp.Load()
}

func (f *slowFake) RuleGroups(string) []*catalog.RuleGroup {
	name := "Old"
	if f.caughtUp.Load() {
		name = "New"
	}
	return []*catalog.RuleGroup{{Namespace: "n", Name: "g", YAML: catalog.TextOf([]byte("{name: g, rules: [{alert: " + name + ", expr: up}]}"))}}
}

func (f *slowFake) Status(ctx context.Context, groups []*catalog.RuleGroup) []ruler.GroupStatus {
	if !clock.Sleep(ctx, silentReplicas) {
		return nil
	}
	return f.fake.Status(ctx, groups)
}

func (f *slowFake) watermark(ctx context.Context, _ string) int64 {
	if !clock.Sleep(ctx, silentReplicas) {
		return 0
	}
	return 75_250
}

// requireLists asks for both lists.
func requireLists(t *testing.T, confirmIn time.Duration, catalogErr error, within time.Duration, wanted ...string) {
	for _, path := range []string{"/api/v1/rules", "/api/v1/alerts"} {
		bubble.Test(t, func(t *testing.T) {
			f := &slowFake{fake: fake{err: catalogErr}, confirmIn: confirmIn}
			s := scheduler.New(clock.System(), scheduler.Idle(4), func() int64 { return 1 << 30 })
			w, began := httptest.NewRecorder(), time.Now()
			for _, route := range Routes(f, f, f.watermark, s, 1<<30) {
				if route.Pattern == "GET "+path {
					route.Serve(w, httptest.NewRequest(http.MethodGet, path, nil), "a")
				}
			}
			require.LessOrEqual(t, time.Since(began), within, path)
			for _, text := range append(wanted, `"watermark":75.25`) {
				require.Contains(t, w.Body.String(), text, path)
			}
		})
	}
}

func TestTheWaitsOfAMarkedListDoNotAddUp(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, 4 * time.Second} {
		requireLists(t, wait, catalog.ErrUnavailable, wait, `"complete":false`, `"Old"`)
	}
}

func TestACompleteListIsReadAfterTheCatalogHasAnswered(t *testing.T) {
	for _, wait := range []time.Duration{0, headStart, 2 * headStart, 2 * time.Second} {
		requireLists(t, wait, nil, wait+2*silentReplicas, `"complete":true`, `"New"`)
	}
}
