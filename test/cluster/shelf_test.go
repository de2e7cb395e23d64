package cluster

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// noise returns text that compression shortens by a quarter at most.
func noise(size int) string {
	random := make([]byte, size/4*3)
	_, _ = rand.Read(random)
	return base64.RawStdEncoding.EncodeToString(random)
}

func TestRulesAreReadFromTheSavedCatalogAndOutliveItsDamage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 4, Partitions: 16})
	const path = "/prometheus/config/v1/rules/n"
	groups := map[string]string{}
	for i := range 60 {
		id := fmt.Sprint("t", i)
		groups[id] = fmt.Sprintf("name: g\nrules:\n- {alert: A, expr: up == 0} # %s\n", noise(20_000))
		var a answer
		for a.status = http.StatusServiceUnavailable; a.status == http.StatusServiceUnavailable; {
			a = call("POST", c.Nodes[0].URL+path, groups[id], "X-Scope-OrgID", id)
		}
		require.Equal(t, http.StatusAccepted, a.status, a.body)
	}
	// answersAll fails the test if a node gives another text, and reports whether it gave all.
	answersAll := func(n *localcluster.Node) bool {
		for id, text := range groups {
			a := call("GET", n.URL+path+"/g", "", "X-Scope-OrgID", id)
			if a.status != http.StatusOK {
				return false
			}
			require.True(t, a.body == text, "the text of tenant %s", id)
		}
		return true
	}

	// The node saves its catalog soon, and has no replica of a quarter of the groups. Until then damage goes unnoticed.
	damaged, patience := c.Nodes[3], patiently(t)
	for damaged.Running() {
		require.NoError(t, patience.Err(), "the node has all texts in its memory")
		f, err := os.OpenFile(filepath.Join(damaged.Data, "catalog"), os.O_WRONLY, 0)
		require.NoError(t, err)
		info, err := f.Stat()
		require.NoError(t, err)
		_, err = f.Write(make([]byte, info.Size()))
		require.NoError(t, err)
		require.NoError(t, f.Close())
		answersAll(damaged)
		time.Sleep(100 * time.Millisecond)
	}
	log, err := os.ReadFile(damaged.Log())
	require.NoError(t, err)
	require.Contains(t, string(log), "a rule group cannot be read back from the saved catalog")

	require.NoError(t, damaged.Start())
	for _, n := range c.Nodes {
		for !answersAll(n) {
			require.NoError(t, patience.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
}
