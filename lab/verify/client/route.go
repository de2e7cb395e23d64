package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// NodeHeader is the header in which a real load balancer must say which node answered, counting from 1.
const NodeHeader = "X-Verify-Node"

// stallBeforeAbandoning gives a load balancer time to pass the first part of an upload on.
const stallBeforeAbandoning = 500 * time.Millisecond

// A trip is what the transport is told of one write, and what it finds out.
type trip struct {
	abandon  bool // the sender hangs up halfway through the body
	balanced bool // it goes through a real load balancer, which tells the node
	node     int
}

type tripKey struct{}

func (t *trip) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, tripKey{}, t)
}

// writeTransport carries out trips. An answer that a load balancer made up counts as none, since it is not Tidemark's.
type writeTransport struct{ http.RoundTripper }

func (w writeTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	t := req.Context().Value(tripKey{}).(*trip)
	if t.abandon {
		req = req.Clone(req.Context())
		req.GetBody = nil
		req.Body = io.NopCloser(io.MultiReader(io.LimitReader(req.Body, req.ContentLength/2), brokenReader{}))
	}
	resp, err := w.RoundTripper.RoundTrip(req)
	if err != nil || !t.balanced {
		return resp, err
	}
	number, err := strconv.Atoi(resp.Header.Get(NodeHeader))
	if err != nil {
		resp.Body.Close()
		return nil, fmt.Errorf("the load balancer answered %d", resp.StatusCode)
	}
	t.node = number - 1
	return resp, nil
}

type brokenReader struct{}

func (brokenReader) Read([]byte) (int, error) {
	time.Sleep(stallBeforeAbandoning)
	return 0, errors.New("abandoned on purpose")
}
