package query_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
)

// askWithFaults gives the replicas of the first partition a fault each, and asks a node that is not among them.
func (w world) askWithFaults(o query.Options, faults ...querytest.Fault) (*query.Answer, error) {
	for i, n := range w.Holders(0) {
		n.Set(faults[i])
	}
	return w.Nodes[5].Instant(w.Context(), "t", "sum(up)", time.UnixMilli(epoch+1000), o)
}

// The ruler sets a rule aside for ErrBug, and makes its whole group wait for an incomplete answer.
func TestARuleWhoseScanPanicsOnMostReplicasHasMetABug(t *testing.T) {
	const panics, rule = querytest.PanicsOnRead, true
	for name, c := range map[string]struct {
		isRule        bool
		faults        []querytest.Fault
		bug, complete bool
	}{
		"on all":                    {isRule: rule, faults: []querytest.Fault{panics, panics, panics}, bug: true},
		"on both that are left":     {isRule: rule, faults: []querytest.Fault{panics, panics, querytest.Killed}, bug: true},
		"the third can serve it":    {isRule: rule, faults: []querytest.Fault{panics, panics, querytest.Healthy}, complete: true},
		"the others fail otherwise": {isRule: rule, faults: []querytest.Fault{panics, querytest.FailsToRead, querytest.FailsToRead}},
		"a dashboard":               {faults: []querytest.Fault{panics, panics, panics}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w world) {
				a, err := w.askWithFaults(query.Options{Background: c.isRule}, c.faults...)
				if c.bug {
					require.ErrorIs(w, err, query.ErrBug)
					require.Equal(w, c.faults[2] != panics, errors.Is(err, query.ErrNotOnAll))
					return
				}
				require.NoError(w, err)
				require.Equal(w, c.complete, a.Complete)
			})
		})
	}
}

func TestARuleWhoseScanAllReplicasHaveSetAsideHasMetABug(t *testing.T) {
	simulate(t, func(w world) {
		const refuses = querytest.SetsReadsAside
		_, err := w.askWithFaults(query.Options{Background: true, Asker: "a rule"}, refuses, refuses, refuses)
		require.ErrorIs(w, err, query.ErrBug, "its group waits")

		a, err := w.askWithFaults(query.Options{Background: true}, refuses, refuses, refuses)
		require.NoError(w, err, "a request without a name may be a bystander's")
		require.False(w, a.Complete)
	})
}
