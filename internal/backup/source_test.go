package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
)

func TestAnArchiveIsTakenOnlyFromTheSameCluster(t *testing.T) {
	serve := func(h http.HandlerFunc) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.URL
	}
	// The state in a node's archive is its cluster's ID. One of an earlier release tells that only in its catalog.
	node := func(cluster uint64, earlierRelease bool) string {
		return serve(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == catalogPath {
				fmt.Fprintf(w, `{"initial_cluster": {"cluster": {"id": %d}}}`, cluster)
				return
			}
			if !earlierRelease {
				w.Header().Set(ClusterHeader, blockstore.ClusterFolder(cluster))
			}
			_ = WriteArchive(w, fmt.Append(nil, cluster), nil) // The client hangs up on another cluster's.
		})
	}
	refusing := serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	for _, earlierRelease := range []bool{false, true} {
		s := &sources{named: client.Cluster{URL: refusing + "/named"}, cluster: blockstore.ClusterFolder(1)}
		var got multiraft.Snapshot
		replicas := []string{node(2, earlierRelease), refusing, node(1, earlierRelease)}
		_, err := s.copy(t.Context(), 0, replicas, func(ctx context.Context, from source, p model.Partition) (Archive, error) {
			body, _, err := from.openArchive(ctx, p)
			if err == nil {
				defer body.Close()
				got, err = readChecked(body, nil, nil, anyFile)
			}
			return Archive{}, err
		})
		require.NoError(t, err)
		require.Equal(t, "1", string(got.State))
	}
}

// No replica is listed for a moving partition whose nodes were slow to answer the status poll. The named node holds none.
func TestAMovingPartitionIsCopiedFromANodeThatItLeavesOrGoesTo(t *testing.T) {
	answers := map[string]string{
		"/admin/partitions": `[{"replicas": [], "moving_to": ["b"], "moving_from": ["forgotten", "a"]}]`,
		"/admin/nodes":      `[{"id": "a", "url": "http://a", "state": "down"}, {"id": "b", "url": "http://b", "state": "down"}]`,
	}
	named := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, answers[r.URL.Path]) }))
	defer named.Close()
	for _, holder := range []string{"http://a", "http://b"} {
		err := new(Manifest).copyPartitions(t.Context(), client.Cluster{URL: named.URL}, func(int) {},
			func(_ context.Context, from source, _ model.Partition) (Archive, error) {
				switch from.node.URL {
				case holder:
					return Archive{}, nil
				case "http://a", "http://b":
					return Archive{}, errors.New("it holds no replica")
				}
				return Archive{}, client.Permanent{Err: fmt.Errorf("%q was asked before %s", from.node.URL, holder)}
			})
		require.NoError(t, err)
	}
}
