package transfer

import (
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/remoteread"
)

// proxyOf passes on so many frames of each answer, and then ends it as if it were whole.
func proxyOf(t *testing.T, source Remote, frames int) Remote {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, err := http.Post(source.URL, "", r.Body)
		require.NoError(t, err)
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
		for range frames {
			if size, n := binary.Uvarint(body); n > 0 {
				_, _ = w.Write(body[:n+4+int(size)])
				body = body[n+4+int(size):]
			}
		}
	}))
	t.Cleanup(proxy.Close)
	return Remote{URL: proxy.URL}
}

func TestAStreamThatBreaksOffBetweenTwoSeriesIsNotTakenForWhole(t *testing.T) {
	p := startPrometheus(t, func(*tsdb.Options) {})
	p.scrape(0, 30, "a", "b", "c")
	source := serve(t, p.DB, true, func(remoteread.Query) bool { return true })
	sel := Selection{Span: Span{0, 30 * minute}}
	for frames := 1; frames <= 3; frames++ {
		require.ErrorIs(t, copyAll(t, proxyOf(t, source, frames).Parts(sel), points{}), errBroken, "after %d frames", frames)
	}
	p.requireCopy(proxyOf(t, source, 100).Parts(sel))
}

func TestAStreamThatBreaksOffBeforeItsFirstSeriesIsNotTakenForEmpty(t *testing.T) {
	p := startPrometheus(t, func(*tsdb.Options) {})
	p.scrape(0, 30, "a", "b", "c")
	sel := Selection{Span: Span{0, 30 * minute}}
	// The second request is the search for an end marker. If that finds none, the third asks for samples.
	for _, c := range []struct {
		empty           int64
		streams, breaks bool
	}{{1, true, false}, {2, false, false}, {2, true, true}} {
		source := serve(t, p.DB, c.streams, func(remoteread.Query) bool { return true })
		var answers atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if answers.Add(1) <= c.empty {
				w.Header().Set("Content-Type", "application/x-streamed-protobuf")
			} else {
				http.Redirect(w, r, source.URL, http.StatusTemporaryRedirect)
			}
		}))
		defer proxy.Close()
		if parts := (Remote{URL: proxy.URL}).Parts(sel); c.breaks {
			require.ErrorIs(t, copyAll(t, parts, points{}), errBroken)
		} else {
			p.requireCopy(parts)
		}
	}
}
