package backup

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
)

func openS3(t *testing.T, url string) Store {
	t.Setenv("AWS_ENDPOINT_URL", url)
	t.Setenv("AWS_REGION", "here")
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	opened, err := OpenStore("s3://backups/today", true)
	require.NoError(t, err)
	return opened
}

func TestAStoreThatRefusesIsNotMistakenForTheCluster(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
	}))
	defer store.Close()

	_, err := openS3(t, store.URL).open(t.Context(), manifestName)
	require.ErrorContains(t, err, "bucket backups at "+store.URL)
	require.ErrorContains(t, err, "AWS_ACCESS_KEY_ID")
}

func TestAnArchiveThatIsCutShortIsNotStored(t *testing.T) {
	objects := s3mem.New()
	require.NoError(t, objects.CreateBucket("backups"))
	s3 := httptest.NewServer(gofakes3.New(objects).Server())
	defer s3.Close()
	dying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "the first half")
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer dying.Close()
	answer, err := http.Get(dying.URL)
	require.NoError(t, err)
	defer answer.Body.Close()
	store := openS3(t, s3.URL)

	err = store.put(t.Context(), "archive", answer.Body)
	require.Error(t, err)
	require.NotErrorAs(t, err, new(client.Permanent), "another replica must get its turn")
	_, err = store.open(t.Context(), "archive")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAStoreThatThrottlesIsWaitedForAndKeepsNoUpload(t *testing.T) {
	for status, code := range map[int]string{429: "TooManyRequests", 503: "SlowDown", 400: "RequestTimeout"} {
		objects := s3mem.New()
		require.NoError(t, objects.CreateBucket("backups"))
		s3 := gofakes3.New(objects).Server()
		var refusals, uploads atomic.Int64
		var throttleParts sync.Once
		door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			query := r.URL.Query()
			if query.Has("partNumber") {
				throttleParts.Do(func() { refusals.Store(7) }) // That is more than the client's tries of the part and of the abort.
			}
			if refusals.Add(-1) >= 0 {
				w.WriteHeader(status)
				_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
				return
			}
			if query.Has("uploads") {
				uploads.Add(1)
			} else if query.Has("uploadId") && r.Method != http.MethodPut {
				uploads.Add(-1)
			}
			s3.ServeHTTP(w, r)
		}))
		defer door.Close()
		store := openS3(t, door.URL)
		require.NoError(t, retry(t.Context(), func() error { return store.put(t.Context(), "archive", strings.NewReader("text")) }), code)
		require.Zero(t, uploads.Load(), "uploads that are left open after %s", code)

		refusals.Store(10)
		has, err := store.has(t.Context(), "archive")
		require.NoError(t, err, code)
		require.True(t, has)
	}
}
