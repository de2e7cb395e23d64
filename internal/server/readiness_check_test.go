package server

import (
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestANodeThatIsCutOffNamesItselfAndFailsAProbe(t *testing.T) {
	const id rpc.NodeID = 7
	var front api.FrontHandler
	front.SetBackend(&api.Backend{Node: id.String(), Ready: func() error { return errors.New("cut off") }})
	server := httptest.NewServer(&front)
	defer server.Close()
	node, _ := newReadinessCheck(server.URL)(t.Context(), false)
	assert.Equal(t, id, node)
	assert.Zero(t, newProbe(server.URL)(t.Context(), false))
}
