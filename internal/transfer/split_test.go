package transfer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefusedPartIsCutThoughItsOwnTimeListsNoSeries(t *testing.T) {
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.FormValue("end") == "60":
			fmt.Fprint(w, `{"data": []}`)
		case r.URL.Path == "/labels":
			fmt.Fprint(w, `{"data": ["pod"]}`)
		default:
			fmt.Fprint(w, `{"data": ["a", "b"]}`)
		}
	}))
	defer source.Close()
	minute := Span{MinT: 0, MaxT: 60_000}
	parts, err := Remote{URL: source.URL + "/read"}.splitBySeries(t.Context(), Selection{Span: minute})
	require.NoError(t, err)
	require.Len(t, parts, 2)
	for _, p := range parts {
		require.Equal(t, minute, p.Span)
	}
}
