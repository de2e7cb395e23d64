package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
)

// A slowNode takes ten seconds to explain a watermark.
type slowNode struct{}

func (slowNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if !agents.Sleep(r.Context(), 10*time.Second) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"held_by": []}`))}, nil
}

func TestEvidenceIsOnDiskBeforeTheRunEnds(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		f := fleet.New(fleet.Config{Hosts: 30})
		k := &evidenceKeeper{pager: pager.New(f, 60, pager.Thresholds), attempts: &attemptLog{}, system: newSystem(options{}, []string{"http://a"}), dir: dir, log: io.Discard}
		k.system.http.Transport = slowNode{}
		k.agents = agents.New(agents.Config{
			Fleet: f, Styles: []agents.Style{agents.VMAgent()}, Observe: k.attempts.note,
			Client: agents.NewClient(agents.ClientConfig{URLs: []string{"http://a"}, Transport: outage{over: time.Now().Add(time.Hour), connects: true}}),
		})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { _ = k.agents.Run(ctx) })
		running.Go(func() { k.run(ctx) })
		after := func(d time.Duration) string {
			time.Sleep(d)
			text, err := os.ReadFile(filepath.Join(dir, evidenceFile))
			require.NoError(t, err)
			return string(text)
		}

		time.Sleep(80 * time.Second)
		rule := regexp.MustCompile(`NoData\d+`).FindString(k.pager.Groups[0].YAML())
		page := fmt.Sprintf(`[{"labels": {"alertname": %q}, "startsAt": %q}]`, rule, time.Now().Format(time.RFC3339))
		k.pager.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(page)))
		text := after(time.Millisecond)
		require.Regexp(t, "false page "+rule+".*the system's fault", text, "a node has the request, though no attempt has ended")
		require.Contains(t, text, stillUnderWay)
		require.Regexp(t, `1 requests under way, \S+ to \S+ in its buffer`, text)
		require.Contains(t, k.tally(), "1 the system's fault")
		require.Contains(t, after(11*time.Second), "held_by")

		k.pager.Kill(time.Now().Add(time.Second))
		require.Contains(t, after(time.Minute+overdueAfter), "overdue page")
		stop()
		require.Contains(t, after(time.Millisecond), "missed page")
	})
}

func TestARequestThatStillWaitsForAConnectionCountsAsQueued(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var tr attemptLog
		began, f := time.Now(), fleet.New(fleet.Config{Hosts: 30})
		a := agents.New(agents.Config{
			Fleet: f, Styles: []agents.Style{agents.VMAgent()}, Observe: tr.note,
			Client: agents.NewClient(agents.ClientConfig{URLs: []string{"http://a"}, Transport: outage{over: began.Add(time.Hour), connects: true}, Connections: 1}),
		})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { _ = a.Run(ctx) })

		time.Sleep(50 * time.Second) // No attempt has ended yet.
		found := tr.explain(pager.FalsePage{Hosts: f.Hosts, From: began, To: began.Add(30 * time.Second), Heard: time.Now()}, a)
		require.True(t, found.Queued, found.Story)
	})
}
