package backup

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoreThatRefusesIsNotMistakenForTheCluster(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
	}))
	defer store.Close()
	t.Setenv("AWS_ENDPOINT_URL", store.URL)
	t.Setenv("AWS_REGION", "here")
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	opened, err := OpenStore("s3://backups/today")
	require.NoError(t, err)

	_, err = opened.Open(t.Context(), manifestName)
	require.ErrorContains(t, err, "bucket backups at "+store.URL)
	require.ErrorContains(t, err, "AWS_ACCESS_KEY_ID")
}
