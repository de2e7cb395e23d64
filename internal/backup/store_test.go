package backup

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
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
