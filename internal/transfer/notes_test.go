package transfer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
)

func TestOnlyRemoteReadItselfTellsWhetherASourceHasNotes(t *testing.T) {
	for _, c := range []struct {
		header  string
		ofNotes int
		want    error
	}{
		{"", http.StatusNotFound, nil},
		{"", http.StatusServiceUnavailable, nil},
		{"true", http.StatusOK, nil},
		{"false", http.StatusOK, nil},
		{"false", http.StatusForbidden, nil},
		{"true", http.StatusForbidden, ErrNotesWithheld},
		{"true", http.StatusNotFound, ErrNotesWithheld},
	} {
		source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			isNotes := r.URL.Path == "/api/v1/notes"
			if isNotes && c.ofNotes != http.StatusOK {
				w.WriteHeader(c.ofNotes)
			} else if c.header != "" {
				w.Header().Set(client.NotesHeader, c.header)
				fmt.Fprint(w, `{"rejections": [{"from": 1, "until": 2}]}`)
			}
		}))
		notes, err := Remote{URL: source.URL + "/api/v1/read?timeout=1m"}.Notes(t.Context(), Span{MinT: 0, MaxT: 10})
		source.Close()
		require.ErrorIs(t, err, c.want, c)
		require.Equal(t, c.ofNotes == http.StatusOK, len(notes.Rejections) == 1, c)
	}
}
