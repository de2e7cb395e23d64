package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

const unknownVersion = 99

func TestANodeRefusesAnotherReleasesDataAndLeavesItUntouched(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1), &feed{tenant: "a"}
	n, good := c.Nodes[0], filepath.Join(t.TempDir(), "good")
	f.write(t, n.URL)
	partition := partitionOf(t, n, f.tenant)
	takeSnapshot(t, n, partition)
	f.write(t, n.URL)
	n.Stop()
	require.NoError(t, n.SaveDisk(good))

	for name, change := range map[string]func(){
		"the identity": func() { setEnvelopeVersion(t, filepath.Join(n.Data, "node", "identity")) },
		"the catalog, beside a damaged identity": func() {
			setEnvelopeVersion(t, filepath.Join(n.Data, "catalog"))
			require.NoError(t, os.WriteFile(filepath.Join(n.Data, "node", "identity"), []byte("rubbish"), 0o644))
		},
		"the cluster version": func() {
			dir := datadir.Dir{FS: vfs.OS(n.Data)}
			saved, err := dir.Catalog()
			require.NoError(t, err)
			saved.Versions.Target = unknownVersion
			require.NoError(t, dir.SaveCatalog(*saved))
		},
		"a snapshot": func() {
			folder := snapshot.Folder{FS: logsOf(n), Path: fmt.Sprint("groups/", partition)}
			manifest, err := folder.Read()
			require.NoError(t, err)
			manifest.State[0] = unknownVersion
			require.NoError(t, folder.Commit(manifest))
		},
		"a partition's entry": func() { commitOffline(t, n, partition, []byte{unknownVersion, 1}) },
		"the catalog's entry": func() { commitOffline(t, n, catalog.Group, []byte(`{"novel": 1}`)) },
	} {
		require.NoError(t, n.RestoreDisk(good))
		change()
		before := contents(t, n.Data)
		require.NoError(t, os.Truncate(n.Log(), 0))
		require.ErrorContains(t, n.Restart(patiently(t)), "run the release that wrote it", name)
		require.True(t, maps.Equal(before, contents(t, n.Data)), "%s: the data folder has changed", name)
	}

	require.NoError(t, n.RestoreDisk(good))
	require.NoError(t, n.Restart(patiently(t)))
	f.check(t, n)
}

func TestAReplicaThatCannotApplyAnEntryStopsServingAndSaysSo(t *testing.T) {
	t.Parallel()
	c, f := start(t, 1), &feed{tenant: "a"}
	n := c.Nodes[0]
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/_default", `{"partitions": 1}`).status)
	f.write(t, n.URL)
	group := partitionOf(t, n, f.tenant)
	other := &feed{tenant: "b"}
	for other.write(t, n.URL); partitionOf(t, n, other.tenant) == group; other.write(t, n.URL) {
		other = &feed{tenant: other.tenant + "b"}
	}
	n.Stop()
	commitOffline(t, n, group, []byte{partition.FormatVersion}) // It ends after its version.
	require.NoError(t, n.Restart(patiently(t)))

	answer := decode[reading](t, f.ask(n.URL, ""))
	require.False(t, answer.Tidemark.Complete)
	require.Equal(t, []int{int(group)}, answer.Tidemark.Missing)
	other.write(t, n.URL)
	other.check(t, n)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("GET", n.URL+"/metrics", "").body, "\ntidemark_raft_halted_replicas 1\n")
		require.Equal(t, 1, decode[[]struct{ Halted int }](t, call("GET", n.URL+"/admin/nodes", ""))[0].Halted)
	})
	require.Contains(t, logOf(t, n), "cannot apply a committed log entry")
}

func TestNodesThatAreAllDamagedDoNotFoundAnEmptyCluster(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(n.Data, "catalog"), []byte("rubbish"), 0o644))
	}
	// The first start puts the logs aside. The second must remember that.
	for _, sign := range []string{"will join one but found none|still looking", "still looking for the cluster|msg=ready"} {
		for _, n := range c.Nodes {
			require.NoError(t, os.Truncate(n.Log(), 0))
			require.NoError(t, n.Start())
		}
		for _, n := range c.Nodes {
			eventually(t, func(t *assert.CollectT) { require.Regexp(t, sign, logOf(t, n)) })
			require.NotContains(t, logOf(t, n), "msg=ready")
			require.NotEmpty(t, contents(t, filepath.Join(n.Data, "discarded")))
		}
		c.Kill()
	}
}

func logOf(t require.TestingT, n *localcluster.Node) string {
	log, err := os.ReadFile(n.Log())
	require.NoError(t, err)
	return string(log)
}

func logsOf(n *localcluster.Node) vfs.FS { return vfs.OS(filepath.Join(n.Data, "node", "log")) }

// partitionOf returns the first of a tenant's partitions.
func partitionOf(t *testing.T, n *localcluster.Node, tenant string) multiraft.Group {
	return decode[struct {
		IDs []multiraft.Group `json:"partition_ids"`
	}](t, call("GET", n.URL+"/admin/tenants/"+tenant, "")).IDs[0]
}

// takeSnapshot relies on a backup of a partition beginning with a snapshot.
func takeSnapshot(t *testing.T, n *localcluster.Node, partition multiraft.Group) {
	require.Equal(t, http.StatusOK, call("GET", fmt.Sprint(n.URL, "/admin/backup/partitions/", partition), "").status)
}

// contents returns all files under a folder, by name.
func contents(t *testing.T, folder string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

// setEnvelopeVersion gives the identity or the catalog an unknown version, under a good checksum.
func setEnvelopeVersion(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data = data[:len(data)-4]
	data[0] = unknownVersion
	require.NoError(t, os.WriteFile(path, binary.LittleEndian.AppendUint32(data, codec.Checksum(0, data)), 0o644))
}

// commitOffline commits an entry to a log of a stopped node that has no peers.
func commitOffline(t *testing.T, n *localcluster.Node, g multiraft.Group, entry []byte) {
	self, err := rpc.ParseID(n.ID())
	require.NoError(t, err)
	host, err := multiraft.Open(multiraft.Config{
		Self: self, FS: logsOf(n), Network: standIn{},
		Open: func(multiraft.Group, vfs.FS, multiraft.Snapshot) (multiraft.StateMachine, error) {
			return standIn{}, nil
		},
	})
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	outcome := make(chan error, 1)
	go func() {
		defer stop()
		for status, _ := host.Status(g); !status.Leading && ctx.Err() == nil; status, _ = host.Status(g) {
			time.Sleep(10 * time.Millisecond)
		}
		committed := make(chan error, 1)
		host.Propose(g, entry, func(_ any, err error) { committed <- err })
		outcome <- <-committed
	}()
	require.NoError(t, host.Run(ctx))
	require.NoError(t, <-outcome)
}

// A standIn is a network without peers, and a machine that takes any entry and leaves the real one's snapshot alone.
type standIn struct{}

func (standIn) Send(rpc.NodeID, rpc.Class, rpc.Method, []byte) bool { return false }
func (standIn) Receive(rpc.Method, func(rpc.NodeID, []byte))        {}
func (standIn) Apply(uint64, []byte) (any, error)                   { return nil, nil }
func (standIn) Close()                                              {}

func (standIn) Capture() func() (multiraft.Snapshot, error) {
	return func() (multiraft.Snapshot, error) { return multiraft.Snapshot{}, errors.ErrUnsupported }
}
