package notify

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// An uplink is one node's way to Alertmanager. While it is cut, it drops requests.
type uplink struct {
	cut atomic.Bool

	mu    sync.Mutex
	hosts []string // one for each alert that it has carried
}

func (u *uplink) RoundTrip(r *http.Request) (*http.Response, error) {
	if u.cut.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	var alerts []postable
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		return nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for range alerts {
		u.hosts = append(u.hosts, r.URL.Host)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// newClients returns the clients of a cluster whose nodes each have one URL in --alertmanager.
func newClients(t *testing.T, urls ...string) (clients []*Client, uplinks []*uplink) {
	var ids []rpc.NodeID
	for i, network := range rpctest.New(t, len(urls)) {
		ids = append(ids, network.Self())
		uplinks = append(uplinks, &uplink{})
		clients = append(clients, NewClient(Config{
			URLs: urls[i : i+1], TenantURLs: func(string) []string { return nil }, Transport: uplinks[i],
			Network: network, Nodes: func() []rpc.NodeID { return ids }, Clock: clock.System(),
		}))
	}
	return clients, uplinks
}

func postOne(c *Client, destination string) error {
	return c.Post(context.Background(), destination, "acme", []Alert{{Labels: model.FromStrings("alertname", "Hot")}})
}

func TestAlertsGoOnceThroughANodeThatReachesAlertmanager(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const own = "http://user:secret@first"
		clients, uplinks := newClients(t, own, "http://second", "http://third")
		uplinks[0].cut.Store(true)
		uplinks[1].cut.Store(true)
		require.Error(t, postOne(clients[0], own))
		// Two partitions retry at once, and neither may waste its attempt while the other looks for a relay.
		other := make(chan error)
		go func() { other <- postOne(clients[0], own) }()
		require.NoError(t, errors.Join(postOne(clients[0], own), <-other))
		require.Equal(t, []string{"third", "third"}, uplinks[2].hosts)
		detours := clients[0].Detours()
		require.Len(t, detours, 1)
		require.Equal(t, Detour{"http://first", 3, detours[0].Error}, detours[0])
		require.NotContains(t, detours[0].Error, "secret")

		uplinks[0].cut.Store(false)
		time.Sleep(checkEvery)
		require.NoError(t, postOne(clients[0], own))
		time.Sleep(checkTimeout)
		require.NoError(t, postOne(clients[0], own))
		require.Equal(t, []string{"first"}, uplinks[0].hosts)
		require.Len(t, uplinks[2].hosts, 3)
		require.Empty(t, clients[0].Detours())
	})
}

func TestARelayPostsNeitherLateNorToAnAlertmanagerThatItDoesNotKnow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		clients, uplinks := newClients(t, "http://shared", "http://shared")
		require.ErrorContains(t, clients[0].postThrough(t.Context(), 2, "http://own", "acme", make([]postable, 1)), "does not know")
		late := relayRequest{Destination: 1, Alerts: make([]postable, 1), Deadline: time.Now().Add(-time.Minute)}
		_, err := clients[1].serveRelay(t.Context(), 1, late)
		require.ErrorContains(t, err, "too late")
		require.Empty(t, uplinks[1].hosts)
	})
}
