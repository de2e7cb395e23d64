package bucket

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestOfManySwapsOfOneContentAtMostOneSucceeds(t *testing.T) {
	store := s3mem.New()
	require.NoError(t, store.CreateBucket("metrics"))
	for name, b := range map[string]Bucket{
		"a folder": InFolder(vfstest.NewMemory()), "S3": servedBy(t, gofakes3.New(store).Server()),
	} {
		require.NoError(t, CheckFit(t.Context(), b, "p/check"), name)
		// Each swap that succeeds adds a byte, so one that overwrote another's would show in the length.
		var succeeded atomic.Int64
		var writers sync.WaitGroup
		for range 8 {
			writers.Go(func() {
				for succeeded.Load() < 100 && !t.Failed() {
					data, tag, _ := b.Load(t.Context(), "p/head")
					if err := b.Swap(t.Context(), "p/head", append(data, 'x'), tag); err == nil {
						succeeded.Add(1)
					} else {
						assert.ErrorIs(t, err, ErrChanged, name)
					}
				}
			})
		}
		writers.Wait()
		data, _, err := b.Load(t.Context(), "p/head")
		require.NoError(t, err)
		require.Len(t, data, int(succeeded.Load()), name)
		left, err := b.List(t.Context(), "p")
		require.NoError(t, err)
		require.Equal(t, []string{"head"}, left, name)
	}
}

// A pausedFolder calls a function before each rename.
type pausedFolder struct {
	vfs.FS
	meanwhile func()
}

func (f pausedFolder) Rename(from, to string) error {
	f.meanwhile()
	return f.FS.Rename(from, to)
}

func TestAWriterThatIsPausedInASwapNeitherStopsNorOverwritesAnother(t *testing.T) {
	root := vfs.OS(t.TempDir())
	paused := pausedFolder{root, func() {
		require.NoError(t, InFolder(root).Swap(t.Context(), "p/head", []byte("b"), Absent))
	}}
	require.ErrorIs(t, InFolder(paused).Swap(t.Context(), "p/head", []byte("a"), Absent), ErrChanged)
	data, _, err := InFolder(root).Load(t.Context(), "p/head")
	require.NoError(t, err)
	require.Equal(t, "b", string(data))
}

func TestAStoreThatIgnoresAConditionIsUnfit(t *testing.T) {
	for _, header := range []string{"If-Match", "If-None-Match"} {
		store := s3mem.New()
		require.NoError(t, store.CreateBucket("metrics"))
		server := gofakes3.New(store).Server()
		err := CheckFit(t.Context(), servedBy(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del(header)
			server.ServeHTTP(w, r)
		})), "check")
		require.ErrorIs(t, err, ErrUnfit)
		require.ErrorContains(t, err, header)
	}
}
