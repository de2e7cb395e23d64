package server

import (
	"errors"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestANodeThatIsCutOffNamesItselfAndFailsAProbe(t *testing.T) {
	const id rpc.NodeID = 7
	var front api.FrontHandler
	front.SetBackend(&api.Backend{Node: id.String(), Ready: func() error { return errors.New("cut off") }})
	server := httptest.NewServer(&front)
	defer server.Close()
	node, _, _ := newReadinessCheck(server.URL)(t.Context(), false)
	assert.Equal(t, id, node)
	assert.Zero(t, newProbe(server.URL, slog.Default())(t.Context(), false))
}

// W2402: behind a private authority, nothing said that the load balancer was not being watched.
func TestOnlyAnExternalURLThatHasNeverAnsweredIsLogged(t *testing.T) {
	var front api.FrontHandler
	front.SetBackend(&api.Backend{Node: rpc.NodeID(7).String(), Ready: func() error { return nil }})
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	failOften := func(probe heartbeat.Probe) {
		for range 2 * unansweredProbes {
			assert.Zero(t, probe(t.Context(), false))
		}
	}

	plain := httptest.NewServer(&front)
	probe := newProbe(plain.URL, logger)
	assert.NotZero(t, probe(t.Context(), false))
	plain.Close()
	failOften(probe)
	assert.Empty(t, log.String())

	untrusted := httptest.NewUnstartedServer(&front)
	untrusted.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	untrusted.StartTLS()
	defer untrusted.Close()
	failOften(newProbe(untrusted.URL, logger))
	assert.Equal(t, 1, strings.Count(log.String(), "no node has ever answered"))
	assert.Contains(t, log.String(), "x509")
}
