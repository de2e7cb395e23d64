package backup

import (
	"archive/tar"
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestAnArchiveCannotWriteOutsideItsFolder(t *testing.T) {
	for _, name := range []string{"../x", "files/../x", "files//x", "/x"} {
		var b bytes.Buffer
		w := tar.NewWriter(&b)
		require.NoError(t, w.WriteHeader(&tar.Header{Name: name}))
		require.NoError(t, w.Close())
		_, err := readArchive(&b, vfstest.NewMemory(), anyFile)
		require.ErrorContains(t, err, "does not belong", name)
	}
}

func FuzzArchive(f *testing.F) {
	var b bytes.Buffer
	block := multiraft.ExportedFile{Name: "block", Size: 6, Copy: func(w io.Writer) error {
		_, err := io.WriteString(w, "points")
		return err
	}}
	require.NoError(f, WriteArchive(&b, []byte("state"), []multiraft.ExportedFile{block}))
	f.Add(b.Bytes())
	f.Fuzz(func(_ *testing.T, b []byte) { _, _ = readArchive(bytes.NewReader(b), vfstest.NewMemory(), anyFile) })
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"format": 2, "catalog": {"initial_cluster": {"cluster": {"partitions": 2}}, "tenants": {"a": {"spans": [{"from": 0, "shard_size": 1}]}}}}`))
	f.Fuzz(func(t *testing.T, manifest []byte) {
		dir := vfstest.NewMemory()
		store := Store{bucket: bucket.InFolder(dir)}
		require.NoError(t, vfs.WriteFile(dir, manifestName, fmt.Appendf(nil, `{"crc32": %d, "manifest": %s}`, crc32.ChecksumIEEE(manifest), manifest)))
		if m, err := loadManifest(t.Context(), store); err == nil {
			_ = (&restore{Manifest: m}).plan()
		}
	})
}

func TestTheBackupOfALaterReleaseIsRefused(t *testing.T) {
	store, err := OpenStore(t.TempDir(), true)
	require.NoError(t, err)
	m := Manifest{Format: formatVersion}
	m.Catalog.Versions.Target = release.Supported().Newest + 1
	require.NoError(t, m.save(t.Context(), store))
	_, err = loadManifest(t.Context(), store)
	require.ErrorContains(t, err, "use a later release")
}
