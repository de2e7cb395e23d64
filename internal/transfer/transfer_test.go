package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/remoteread"
	"github.com/harborlight/tidemark/internal/transfer/promdir"
)

const minute, hour = 60_000, 3_600_000

var allTime = Selection{Span: Span{0, 20 * hour}}

// points is a Sink that spells each point, by its series and time.
type points map[string]string

func (got points) Take(ctx context.Context, p Part) (n int64, _, err error) {
	err = p.read(ctx, p.Span, func(s *promql.Series) error {
		n += got.add(promql.NewStorageSeries(*s))
		return nil
	})
	return n, nil, err
}

func (got points) add(s storage.Series) (n int64) {
	it := s.Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		key := fmt.Sprint(s.Labels(), it.AtT())
		if kind == chunkenc.ValFloat {
			_, v := it.At()
			got[key] = fmt.Sprintf("%x", math.Float64bits(v))
		} else {
			_, h := it.AtFloatHistogram(nil)
			got[key] = h.String()
		}
		n++
	}
	return n
}

func selectAll(t *testing.T, db *tsdb.DB) (all []storage.Series) {
	q, err := db.Querier(allTime.MinT, allTime.MaxT)
	require.NoError(t, err)
	t.Cleanup(func() { _ = q.Close() })
	for set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchNotEqual, "__name__", "")); set.Next(); {
		all = append(all, set.At())
	}
	return all
}

func pointsOf(t *testing.T, db *tsdb.DB) points {
	all := points{}
	for _, s := range selectAll(t, db) {
		all.add(s)
	}
	return all
}

func open(t *testing.T, dir string, c compression.Type) *tsdb.DB {
	options := tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = 20 * hour
	options.WALCompression = c
	options.WALSegmentSize = 64 << 10
	db, err := tsdb.Open(dir, nil, nil, options, nil)
	require.NoError(t, err)
	db.DisableCompactions()
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// running returns a Prometheus that has blocks, a checkpoint, and deletions and out-of-order points in both blocks and log.
func running(t *testing.T, c compression.Type) *tsdb.DB {
	db := open(t, t.TempDir(), c)
	scrape := func(from, to int64) {
		for at := from; at < to; at += 5 * minute {
			a := db.Appender(t.Context())
			for host := range 20 {
				// The labels are long, so that the record of the series has several fragments.
				ls := labels.FromStrings("__name__", "load", "host", fmt.Sprint(host), "note", strings.Repeat(fmt.Sprint(host), 2000))
				_, err := a.Append(0, ls, at, -float64(at%7)/3)
				require.NoError(t, err)
			}
			_, err := a.AppendHistogram(0, labels.FromStrings("__name__", "wait"), at, tsdbutil.GenerateTestHistogram(at), nil)
			require.NoError(t, err)
			_, err = a.AppendHistogram(0, labels.FromStrings("__name__", "size"), at, nil, tsdbutil.GenerateTestCustomBucketsFloatHistogram(at))
			require.NoError(t, errors.Join(err, a.Commit()))
		}
	}
	for h := range int64(11) {
		scrape(h*hour, (h+1)*hour)
		scrape(h*hour/2+minute, h*hour/2+2*minute)
		require.NoError(t, db.Compact(t.Context()))
	}
	require.NoError(t, db.Delete(t.Context(), 7*hour, 10*hour, labels.MustNewMatcher(labels.MatchEqual, "host", "3")))
	scrape(2*minute, 20*minute)
	checkpoints, _ := filepath.Glob(filepath.Join(db.Dir(), "wal", "checkpoint.*"))
	require.NotEmpty(t, checkpoints)
	return db
}

func copyAll(t *testing.T, parts []Part, to Sink) error {
	_, err := Copy(t.Context(), parts, to, ProgressFile{Path: filepath.Join(t.TempDir(), "progress")}, func(Part, Progress) {})
	return err
}

func partsOf(t *testing.T, dir string, sel Selection) []Part {
	folder, err := promdir.Open(dir)
	require.NoError(t, err)
	t.Cleanup(folder.Close)
	return FolderParts(folder, sel)
}

func TestAFolderGivesWhatPrometheusWouldAnswer(t *testing.T) {
	for _, c := range compression.Types() {
		db := running(t, c)
		got := points{}
		require.NoError(t, copyAll(t, partsOf(t, db.Dir(), allTime), got))
		require.True(t, fmt.Sprint(pointsOf(t, db)) == fmt.Sprint(got), "with %s, there are %d points and not %d", c, len(got), len(pointsOf(t, db)))

		clear(got)
		some := Selection{Span{7 * hour, 10*hour - 1}, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "wait")}}
		require.NoError(t, copyAll(t, partsOf(t, db.Dir(), some), got))
		require.Len(t, got, 36)
	}
}

func TestALogMayEndWithinARecordButMayNotBeDamaged(t *testing.T) {
	db := open(t, t.TempDir(), compression.None)
	for at := range int64(3) {
		a := db.Appender(t.Context())
		_, err := a.Append(0, labels.FromStrings("__name__", "up"), at, 1)
		require.NoError(t, errors.Join(err, a.Commit()))
	}
	segment := filepath.Join(db.Dir(), "wal", "00000000")
	data, err := os.ReadFile(segment)
	require.NoError(t, err)

	got := points{}
	require.NoError(t, os.WriteFile(segment, data[:len(data)-3], 0o644))
	require.NoError(t, copyAll(t, partsOf(t, db.Dir(), allTime), got))
	require.Len(t, got, 2)

	data[len(data)/2]++
	require.NoError(t, os.WriteFile(segment, data, 0o644))
	require.ErrorContains(t, copyAll(t, partsOf(t, db.Dir(), allTime), got), "damaged")
}

// serve answers remote reads of up to 40 minutes, if allow agrees. Its answers go on beyond the range, as a server's may.
func serve(t *testing.T, db *tsdb.DB, streamed bool, allow func(remoteread.Query) bool) Remote {
	all := selectAll(t, db)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, err := remoteread.Decode(body)
		require.NoError(t, err)
		q := request.Queries[0]
		switch {
		case !allow(q):
			http.Error(w, "no", http.StatusForbidden)
		case q.MaxT-q.MinT > 40*minute:
			http.Error(w, "too much", http.StatusUnprocessableEntity)
		default:
			request.Streamed = streamed
			response, err := request.Encode(r.Context(), slices.Repeat([][]storage.Series{all}, len(request.Queries)), func(int64) error { return nil })
			require.NoError(t, err)
			w.Header().Set("Content-Type", response.ContentType)
			for _, piece := range response.Pieces {
				_, _ = w.Write(piece)
			}
		}
	}))
	t.Cleanup(server.Close)
	return Remote{URL: server.URL, Waiting: func(err error) { t.Error(err) }}
}

func TestAnExportThatWasInterruptedCarriesOnAndPrometheusReadsIt(t *testing.T) {
	db := running(t, compression.Snappy)
	want := pointsOf(t, db)
	for _, streamed := range []bool{true, false} {
		folder := t.TempDir()
		export := func(allow func(remoteread.Query) bool) (Progress, error) {
			return Copy(t.Context(), serve(t, db, streamed, allow).Parts(allTime), Blocks(folder), ProgressFile{Path: filepath.Join(folder, "progress")}, func(Part, Progress) {})
		}
		_, err := export(func(q remoteread.Query) bool { return q.MinT < 5*hour })
		require.ErrorContains(t, err, "HTTP 403")
		progress, err := export(func(q remoteread.Query) bool { return q.MinT >= 4*hour })
		require.NoError(t, err)
		require.Equal(t, 2, progress.Resumed)
		require.NoFileExists(t, filepath.Join(folder, "progress"))

		got := pointsOf(t, open(t, folder, compression.None))
		require.Len(t, got, len(want))
		for key, value := range want {
			require.Equal(t, value, got[key])
		}
	}
}

func TestAPartThatWasNotOverYetIsCopiedAgain(t *testing.T) {
	now := time.Now().UnixMilli()
	source := promql.Series{Metric: labels.FromStrings("__name__", "up"), Floats: []promql.FPoint{{T: now}}}
	interruption := errors.New("interrupted")
	parts := []Part{
		{Span: Span{now, now + hour}, read: func(_ context.Context, _ Span, yield func(*promql.Series) error) error { return yield(&source) }},
		{Span: Span{now + hour + 1, now + 2*hour}, read: func(context.Context, Span, func(*promql.Series) error) error { return interruption }},
	}
	got := points{}
	progressFile := filepath.Join(t.TempDir(), "progress")
	_, err := Copy(t.Context(), parts, got, ProgressFile{Path: progressFile}, func(Part, Progress) {})
	require.ErrorIs(t, err, interruption)

	source.Floats = append(source.Floats, promql.FPoint{T: now + minute})
	interruption = nil
	_, err = Copy(t.Context(), parts, got, ProgressFile{Path: progressFile}, func(Part, Progress) {})
	require.NoError(t, err)
	require.Len(t, got, 2)
}

func TestACopyPassesOverNothingThatAnotherHasNotedInItsFile(t *testing.T) {
	db := running(t, compression.Snappy)
	path := filepath.Join(t.TempDir(), "progress")
	export := func(owner string, until int64) (Progress, error) {
		parts := serve(t, db, true, func(q remoteread.Query) bool { return q.MinT < until }).Parts(allTime)
		return Copy(t.Context(), parts, Blocks(t.TempDir()), ProgressFile{Path: path, Owner: owner}, func(Part, Progress) {})
	}
	for _, run := range []struct {
		owner   string
		resumed int
	}{{"first", 0}, {"second", 0}, {"first", 2}} {
		progress, err := export(run.owner, 5*hour)
		require.ErrorContains(t, err, "HTTP 403")
		require.Equal(t, run.resumed, progress.Resumed, run.owner)
	}
}
