package transfer

import (
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/transfer/promdir"
)

// A prometheus is Prometheus's own database, which can be restarted.
type prometheus struct {
	*tsdb.DB
	t       *testing.T
	dir     string
	options tsdb.Options
	// revivable has out-of-order points that were deleted. After a restart Prometheus may wrongly answer with those again.
	revivable []string
}

func startPrometheus(t *testing.T, configure func(*tsdb.Options)) *prometheus {
	p := &prometheus{t: t, dir: t.TempDir(), options: *tsdb.DefaultOptions()}
	p.options.MaxBlockChunkSegmentSize = 1 << 20
	configure(&p.options)
	p.restart()
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func (p *prometheus) restart() {
	if p.DB != nil {
		require.NoError(p.t, p.Close())
	}
	options := p.options
	db, err := tsdb.Open(p.dir, nil, nil, &options, nil)
	require.NoError(p.t, err)
	db.DisableCompactions()
	p.DB = db
}

func (p *prometheus) add(metric string, at int64, v float64) {
	a := p.Appender(p.t.Context())
	_, err := a.Append(0, labels.FromStrings("__name__", metric), at, v)
	require.NoError(p.t, err)
	require.NoError(p.t, a.Commit())
}

// scrape gives some metrics a point every minute, and compacts whenever the server would.
func (p *prometheus) scrape(fromMinute, toMinute int64, metrics ...string) {
	for m := fromMinute; m < toMinute; m++ {
		for _, metric := range metrics {
			p.add(metric, m*minute, float64(m))
		}
		require.NoError(p.t, p.Compact(p.t.Context()))
	}
}

func (p *prometheus) delete(metric string, fromMinute, toMinute int64) {
	require.NoError(p.t, p.Delete(p.t.Context(), fromMinute*minute, toMinute*minute, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)))
}

// requireCopy requires that some parts have exactly what the server answers.
func (p *prometheus) requireCopy(parts []Part) {
	got := points{}
	require.NoError(p.t, copyAll(p.t, parts, got))
	want := pointsOf(p.t, p.DB)
	for _, key := range p.revivable {
		if _, copied := got[key]; !copied {
			delete(want, key)
		}
	}
	require.Equal(p.t, countByMetric(want), countByMetric(got), "points of each metric, in Prometheus and in the import")
	require.Equal(p.t, want, got)
}

func countByMetric(all points) map[string]int {
	counts := map[string]int{}
	for key := range all {
		counts[key[:strings.Index(key, "}")+1]]++
	}
	return counts
}

// The newest series ends and leaves the head. After a start from a snapshot, the next new series gets its number.
func TestASeriesThatGetsAnEarlierOnesNumberKeepsItsPoints(t *testing.T) {
	p := startPrometheus(t, func(o *tsdb.Options) { o.EnableMemorySnapshotOnShutdown = true })
	p.scrape(0, 10, "up")
	p.scrape(10, 20, "up", "ALERTS")
	p.scrape(20, 200, "up")
	p.restart()
	p.scrape(200, 260, "up", "orders_total")
	p.requireCopy(partsOf(t, p.dir, allTime))
}

// Prometheus 2.53 leaves such a log. A series that has come back has two numbers. After a restart the server knows only
// the first, so its next checkpoint drops the record of the second, and keeps that one's points. The server still has them.
func TestPointsWhoseSeriesTheLogDoesNotNameAreNotLeftOutInSilence(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(slog.New(slog.DiscardHandler), nil, filepath.Join(dir, "wal"), compression.None)
	require.NoError(t, err)
	var e record.Encoder
	require.NoError(t, log.Log(
		e.Series([]record.RefSeries{{Ref: 1, Labels: labels.FromStrings("__name__", "up")}}, nil),
		e.Samples([]record.RefSample{{Ref: 2, T: 1 * minute, V: 1}, {Ref: 2, T: 2 * minute, V: 1}}, nil),
		e.Samples([]record.RefSample{{Ref: 1, T: 3 * minute, V: 1}}, nil),
	))
	require.NoError(t, log.Close())

	got := points{}
	require.ErrorContains(t, copyAll(t, partsOf(t, dir, allTime), got), "2 points are left out")
	require.Len(t, got, 1)

	// An import sends the rest, and goes on.
	var requests atomic.Int64
	cluster := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
	defer cluster.Close()
	to := &Backfill{To: client.Cluster{URL: cluster.URL}}
	progress, err := Copy(t.Context(), partsOf(t, dir, allTime), to, ProgressFile{Path: filepath.Join(t.TempDir(), "progress")}, func(Part, Progress) {})
	require.NoError(t, err)
	require.Len(t, progress.Rejections, 1)
	require.EqualValues(t, 1, requests.Load())
}

// The log is read last, perhaps hours after the folder was opened.
func TestSeriesThatPrometheusMovesToABlockDuringTheImportAreCopied(t *testing.T) {
	p := startPrometheus(t, func(*tsdb.Options) {})
	p.scrape(0, 100, "up", "of_an_old_pod")
	p.add("of_an_old_pod", 100*minute, math.Float64frombits(value.StaleNaN))
	parts := partsOf(t, p.dir, allTime)
	require.NoError(t, p.CompactStaleHead())
	p.requireCopy(parts)
}

// The series has two numbers in the log, and the deletion names only the first.
func TestADeletionCoversASeriesThatHadComeBack(t *testing.T) {
	p := startPrometheus(t, func(*tsdb.Options) {})
	p.scrape(0, 10, "up", "secret")
	p.scrape(10, 200, "up")
	p.scrape(200, 260, "up", "secret")
	p.restart()
	p.delete("secret", 0, 300)
	p.requireCopy(partsOf(t, p.dir, allTime))
}

func TestADeletionSparesWhatWasSentAgainLater(t *testing.T) {
	p := startPrometheus(t, func(o *tsdb.Options) { o.OutOfOrderTimeWindow = 10 * hour })
	p.scrape(0, 100, "load")
	p.delete("load", 30, 60)
	p.scrape(100, 200, "load")
	for m := int64(30); m <= 60; m++ {
		p.add("load", m*minute, -1)
	}
	p.requireCopy(partsOf(t, p.dir, allTime))
}

// Points that were deleted in a block of stale series are still in the log, and must stay deleted.
func TestADeletionInABlockOfStaleSeriesHolds(t *testing.T) {
	p := startPrometheus(t, func(*tsdb.Options) {})
	p.scrape(0, 100, "up", "of_an_old_pod")
	p.add("of_an_old_pod", 100*minute, math.Float64frombits(value.StaleNaN))
	require.NoError(t, p.CompactStaleHead())
	p.delete("of_an_old_pod", 30, 60)
	p.scrape(110, 130, "up", "of_an_old_pod")
	p.requireCopy(partsOf(t, p.dir, allTime))
}

// The server is not told of the block, as it would not be for a minute, and goes on serving all that is in its log.
func TestABlockThatWasPutIntoTheFolderHidesNoPointOfTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		metric string
		times  []int64
	}{
		"by promtool":                      {"invoices", []int64{250 * minute, 330 * minute}},
		"of a series that the log has":     {"up", []int64{250*minute + 1, 330*minute + 1}},
		"with some of the log's points":    {"up", []int64{250 * minute, 330 * minute}},
		"from another server, on the hour": {"up", []int64{240*minute + 1, 300*minute - 1}},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrometheus(t, func(*tsdb.Options) {})
			p.scrape(0, 350, "up", "load")
			p.delete("load", 200, 220)
			want, added := pointsOf(t, p.DB), promql.Series{Metric: labels.FromStrings("__name__", c.metric)}
			for _, at := range c.times {
				added.Floats = append(added.Floats, promql.FPoint{T: at, F: float64(at / minute)})
			}
			want.add(promql.NewStorageSeries(added))
			_, err := promdir.WriteBlock(t.Context(), p.dir, func(yield func(*promql.Series) error) error { return yield(&added) })
			require.NoError(t, err)
			got := points{}
			require.NoError(t, copyAll(t, partsOf(t, p.dir, allTime), got))
			require.Equal(t, countByMetric(want), countByMetric(got))
			require.Equal(t, want, got)
		})
	}
}

func TestPointsThatWereCleanedOutOfABlockDoNotComeBackFromTheLog(t *testing.T) {
	p := startPrometheus(t, func(*tsdb.Options) {})
	p.scrape(0, 200, "up", "secret")
	before := t.TempDir()
	require.NoError(t, os.CopyFS(before, os.DirFS(p.dir)))
	p.delete("secret", 0, 100)
	require.NoError(t, p.CleanTombstones())
	p.requireCopy(partsOf(t, p.dir, allTime))

	// The server has stopped before it could delete the block that it had replaced.
	replaced, _ := filepath.Glob(filepath.Join(before, "0*"))
	require.NoError(t, os.CopyFS(filepath.Join(p.dir, filepath.Base(replaced[0])), os.DirFS(replaced[0])))
	p.requireCopy(partsOf(t, p.dir, allTime))
}

var folderSeeds = flag.Int("folder-seeds", 12, "how many seeds TestARandomFolderGivesWhatPrometheusAnswers runs")

// Series come and go, and are deleted and sent late, while the server compacts and restarts.
func TestARandomFolderGivesWhatPrometheusAnswers(t *testing.T) {
	for seed := range uint64(*folderSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			late := rng.IntN(2) == 0
			p := startPrometheus(t, func(o *tsdb.Options) {
				o.EnableMemorySnapshotOnShutdown = rng.IntN(2) == 0
				o.StripeSize = 16
				if late {
					o.OutOfOrderTimeWindow = 20 * hour
				}
			})
			anyMetric := func() string { return fmt.Sprint("m", rng.IntN(4)) }
			sentLate := map[string][]int64{}
			p.scrape(0, 1, "up")
			for now := int64(1); now < 400; {
				switch rng.IntN(6) {
				case 0:
					p.restart()
				case 1:
					from := rng.Int64N(now)
					metric, to := anyMetric(), from+rng.Int64N(now-from)
					p.delete(metric, from, to)
					if rng.IntN(3) == 0 {
						require.NoError(t, p.CleanTombstones())
					}
					for _, at := range sentLate[metric] {
						if from*minute <= at && at <= to*minute {
							p.revivable = append(p.revivable, fmt.Sprint(labels.FromStrings("__name__", metric), at))
						}
					}
				case 2:
					if late {
						// No scrape has this time.
						metric, at := anyMetric(), rng.Int64N(now)*minute-rng.Int64N(minute-1)+minute-1
						p.add(metric, at, -1)
						sentLate[metric] = append(sentLate[metric], at)
					}
				default:
					until := now + 1 + rng.Int64N(100)
					p.scrape(now, until, slices.Compact([]string{"up", anyMetric(), anyMetric()})...)
					now = until
				}
			}
			p.requireCopy(partsOf(t, p.dir, allTime))
		})
	}
}

// A block of out-of-order points names a parent, though it has replaced none.
func TestABlockOfOutOfOrderPointsHidesNothingOfTheLog(t *testing.T) {
	p := startPrometheus(t, func(o *tsdb.Options) { o.OutOfOrderTimeWindow = hour })
	p.scrape(0, 100, "load")
	p.add("load", 50*minute+1, 1)
	require.NoError(t, p.CompactOOOHead(t.Context()))
	want := pointsOf(t, p.DB)
	added := promql.NewStorageSeries(promql.Series{Metric: labels.FromStrings("__name__", "invoices"), Floats: []promql.FPoint{{T: 70*minute - 1}}})
	want.add(added)
	_, err := tsdb.CreateBlock([]storage.Series{added}, p.dir, 0, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	got := points{}
	require.NoError(t, copyAll(t, partsOf(t, p.dir, allTime), got))
	require.Equal(t, countByMetric(want), countByMetric(got))
}
