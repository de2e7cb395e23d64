package intake_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A storedReader reads series, and no hosts' tags.
type storedReader struct {
	intake.Reader
	cluster *cluster
}

func (r storedReader) StoredTimes(ctx context.Context, id string, matchers []*labels.Matcher, minT, maxT int64) (found []model.Series, _ error) {
	t, _ := r.cluster.Tenant(id)
	set, err := r.cluster.nodes[2].store.Select(ctx, shard.Selection{Tenant: id, Partitions: t.Layout.Partitions(), Matchers: matchers, MinT: minT, MaxT: maxT}, budget.Unlimited{})
	if err != nil {
		return nil, err
	}
	defer set.Close()
	for i := 0; i < set.Len() && err == nil; i++ {
		var samples shard.Samples
		err = set.Read(ctx, i, &samples)
		found = append(found, model.Series{Labels: set.Labels(i, nil)})
		for n, at := range samples.T {
			found[i].Points = append(found[i].Points, model.Point{T: at, V: samples.V[n]})
		}
	}
	return found, err
}

// renamingTest plays a history of a tenant, which may make buckets a label.
func renamingTest(t *testing.T, play func(f *fleet, rename func(), write func(bucket string, lines ...string))) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.InfluxBucketLabel = false })
		f := &fleet{cluster: c}
		rename := func() {
			f.edit(func(t *tenant.Tenant) {
				t.Renamings = []tenant.Renaming{{At: time.Now().UnixMilli(), Former: t.Settings.Naming()}}
				t.Settings.InfluxBucketLabel = true
			})
			time.Sleep(time.Second)
		}
		play(f, rename, func(bucket string, lines ...string) {
			w := httptest.NewRecorder()
			for _, route := range writeapi.Routes(c.intake) {
				if route.Pattern == "POST /api/v2/write" {
					route.Serve(w, httptest.NewRequest(http.MethodPost, "/api/v2/write?bucket="+bucket, strings.NewReader(strings.Join(lines, "\n"))), "team")
				}
			}
			response{ResponseRecorder: w}.is(t, http.StatusNoContent, "")
		})
	})
}

func lineAt(metric string, v int, at time.Time) string {
	return fmt.Sprintf("%s v=%d %d", metric, v, at.UnixNano())
}

// shown spells the stored values of each series.
func (f *fleet) shown() map[string]string {
	shown := map[string]string{}
	for name, values := range f.stored("team") {
		shown[name] = fmt.Sprint(values)
	}
	return shown
}

func requireARetryCountsOnce(t *testing.T, after time.Duration) {
	renamingTest(t, func(f *fleet, rename func(), write func(string, ...string)) {
		first := []string{lineAt("m", 1, time.Now()), lineAt("n", 2, time.Now())}
		write("a", first[0]) // The rest got 503.
		time.Sleep(5 * time.Second)
		rename()
		time.Sleep(after)
		write("a", first...)
		require.Equal(f.t, map[string]string{`{__name__="m_v"}`: "[1]", `{__name__="n_v"}`: "[2]"}, f.shown(), "the retry has other names")
	})
}

func TestARetrySoonAfterAChangeOfNamingCountsOnce(t *testing.T) {
	requireARetryCountsOnce(t, time.Minute)
}

func TestARetryLongAfterAChangeOfNamingCountsOnce(t *testing.T) {
	if knownbug.Open(t, "G103", "the retry has other names") {
		return
	}
	requireARetryCountsOnce(t, tenant.RenamingLasts)
}

// G361
func TestARepeatedLineDoesNotMakeItsRequestARetry(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * time.Minute} {
		renamingTest(t, func(f *fleet, rename func(), write func(string, ...string)) {
			old := lineAt("backup", 7, time.Now())
			write("a", lineAt("m", 1, time.Now()), old)
			time.Sleep(time.Second)
			rename()
			time.Sleep(after)
			write("a", lineAt("m", 2, time.Now()), old)
			want := map[string]string{`{__name__="backup_v"}`: "[7]", `{__name__="m_v"}`: "[1 NaN]", `{__name__="m_v", influx_bucket="a"}`: "[2]"}
			require.Equal(f.t, want, f.shown())
		})
	}
}

// G362
func TestAnotherBucketsHistoryIsNoRetryAndEndsNothing(t *testing.T) {
	for _, shift := range []time.Duration{0, 7 * time.Second} {
		renamingTest(t, func(f *fleet, rename func(), write func(string, ...string)) {
			began := time.Now().Add(-time.Hour)
			for n := range time.Duration(4) {
				write("a", lineAt("m", 1, began.Add(n*time.Minute)))
			}
			rename()
			for n := range time.Duration(4) {
				write("b", lineAt("m", 2, began.Add(n*time.Minute+shift)))
			}
			require.Equal(f.t, map[string]string{`{__name__="m_v"}`: "[1 1 1 1]", `{__name__="m_v", influx_bucket="b"}`: "[2 2 2 2]"}, f.shown())
		})
	}
}

func TestAnotherBucketLosesNoValueThatHappensToBeEqual(t *testing.T) {
	renamingTest(t, func(f *fleet, rename func(), write func(string, ...string)) {
		at := time.Now().Add(-time.Hour)
		write("a", lineAt("m", 0, at), lineAt("n", 1, at))
		rename()
		write("b", lineAt("m", 0, at), lineAt("n", 2, at))
		require.Len(f.t, f.shown(), 4)
	})
}
