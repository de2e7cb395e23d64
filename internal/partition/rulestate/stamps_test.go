package rulestate

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestASnapshotDoesNotMultiplyExternalLabels(t *testing.T) {
	s, europe := New(), model.FromStrings("region", "europe")
	for id, external := range []model.Labels{europe, europe, europe, nil, model.FromStrings("region", "asia"), nil} {
		s.outbox.put("a", &Page{ID: uint64(1 + id), External: external, Stamped: true})
	}
	snapshot := s.Capture()()
	require.Equal(t, 1, bytes.Count(snapshot, []byte("europe")))
	restored, err := Restore(snapshot)
	require.NoError(t, err)
	require.Equal(t, s.Snapshot(), restored.Snapshot())
	pages := restored.outbox.pages["a"]
	require.Same(t, &pages[1].External[0], &pages[3].External[0])
}
