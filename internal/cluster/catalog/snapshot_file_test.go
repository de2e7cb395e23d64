package catalog

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/vfs"
)

func TestTheLogsSnapshotIsAFile(t *testing.T) {
	dir := vfs.OS(t.TempDir())
	initial := roomyState(t, release.V11, 1<<30).InitialCluster
	r := NewReplica(initial)
	_, err := r.Open(Group, dir, multiraft.Snapshot{})
	require.NoError(t, err)
	for _, c := range []Change{configure("a", `{}`), textGroup("a", "g", []byte("name: g"))} {
		entry, err := json.Marshal(c)
		require.NoError(t, err)
		refusal, err := r.Apply(0, entry)
		require.True(t, refusal == nil && err == nil)
	}
	_, err = r.Capture()()
	require.NoError(t, err)
	captured, err := r.Capture()()
	require.NoError(t, err)
	names, err := dir.List(".")
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.ElementsMatch(t, names, captured.Files)

	reopened := NewReplica(initial)
	_, err = reopened.Open(Group, dir, captured)
	require.NoError(t, err)
	require.Equal(t, "name: g", string(reopened.state.RuleGroups["a"][0].YAML.Bytes()))

	var copied bytes.Buffer
	require.NoError(t, captured.Sums[0].Copy(&copied, dir), "another replica checks the file by this sum")
	require.NoError(t, vfs.WriteAtomic(dir, names[0], bytes.Replace(copied.Bytes(), []byte(`"g"`), []byte(`"h"`), 1)))
	_, err = reopened.Open(Group, dir, captured)
	require.ErrorIs(t, err, snapshot.ErrDamaged)
}
