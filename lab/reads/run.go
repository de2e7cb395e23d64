package reads

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// A system keeps its data in a folder.
type system interface {
	fill(ctx context.Context, c *cluster, dir string) error
	start(ctx context.Context, c *cluster, dir string) (*server, error)
}

// A run measures one data set.
type run struct {
	options
	log        io.Writer
	dir        string
	cluster    *cluster
	references []reference
	ours, peer *server // peer may be nil
	started    []*server
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.log, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

func measureSet(ctx context.Context, o options, log io.Writer, set dataSet, entries []entry) (results []result, err error) {
	r := &run{options: o, log: log, dir: filepath.Join(o.keep, fmt.Sprintf("%s-v%d-seed%d-scale%g", set.name, dataVersion, o.seed, o.scale))}
	end, kept := r.end()
	r.cluster = newCluster(set, o.seed, o.scale, end)
	queries := slices.DeleteFunc(r.cluster.queries(entries), func(q query) bool { return !o.matches.MatchString(q.name) })
	if len(queries) == 0 {
		return nil, nil
	}
	if !kept {
		if err := r.begin(); err != nil {
			return nil, err
		}
	}
	defer r.stopServers()
	if err := r.prepare(ctx, queries); err != nil {
		return nil, err
	}
	r.say("%s: timing %d queries", set.name, len(queries))
	for _, q := range queries {
		res, err := r.measure(ctx, q)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return results, err
		}
		if res.Wrong != "" || o.verbose {
			r.say("%s: %.2f ms, the peer %.2f %s", q.name, res.Ours.Wall, res.Peer.Wall, res.Wrong+res.Refused)
		}
		results = append(results, res)
	}
	if o.profile != "" {
		err = r.saveProfile(ctx, queries)
	}
	return results, err
}

// end is the time at which the queries end: that of a kept folder, or else a moment ago.
func (r *run) end() (end int64, kept bool) {
	text, _ := os.ReadFile(filepath.Join(r.dir, "end"))
	if end, err := strconv.ParseInt(string(text), 10, 64); err == nil && !r.reload {
		return end, true
	}
	return time.Now().Add(-90 * time.Second).Truncate(time.Minute).UnixMilli(), false
}

// begin makes the data set's folder anew.
func (r *run) begin() error {
	if err := os.RemoveAll(r.dir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(r.dir, "answers"), 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.dir, "end"), strconv.AppendInt(nil, r.cluster.end, 10), 0o644)
}

// prepare works out the answers while the servers load, and returns once all is quiet.
func (r *run) prepare(ctx context.Context, queries []query) error {
	var both errgroup.Group
	both.Go(func() error { return r.prepareAnswers(ctx, queries) })
	both.Go(func() error { return r.startServers(ctx) })
	if err := both.Wait(); err != nil {
		return err
	}
	// Collecting the series' labels again and again would take the servers' cores.
	r.cluster.series = nil
	debug.FreeOSMemory()
	for _, s := range r.started {
		s.settle(ctx, r.settle)
	}
	return nil
}

func (r *run) prepareAnswers(ctx context.Context, queries []query) error {
	r.references = []reference{{r.cluster, 0, filepath.Join(r.dir, "answers")}}
	if r.cluster.pair {
		r.references = append(r.references, reference{r.cluster, 1, r.references[0].dir})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(12, runtime.GOMAXPROCS(0)))
	for _, q := range queries {
		for _, ref := range r.references {
			group.Go(func() error { return ref.prepare(ctx, q) })
		}
	}
	return group.Wait()
}

// startServers always starts them afresh after loading, so that a first run times the same state as a later one.
func (r *run) startServers(ctx context.Context) (err error) {
	open := func(name string, sys system) (*server, error) {
		dir := filepath.Join(r.dir, name)
		if err := r.fillOnce(ctx, sys, dir); err != nil {
			return nil, fmt.Errorf("loading %s: %w", dir, err)
		}
		s, err := sys.start(ctx, r.cluster, dir)
		if err == nil {
			r.started = append(r.started, s)
		}
		return s, err
	}
	r.ours, err = open(fmt.Sprintf("tidemark-%d", r.nodes), tidemark{r.options})
	if command := r.options.peer + r.victoriaMetrics; err == nil && command != "" {
		r.peer, err = open(fmt.Sprintf("peer-%08x", uint32(xxh3.HashString(command))), peer{r.options})
	}
	return err
}

func (r *run) stopServers() {
	for _, s := range r.started {
		s.stop()
	}
}

func (r *run) fillOnce(ctx context.Context, sys system, dir string) error {
	if _, err := os.Stat(dir + ".loaded"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.say("%s: loading %d series into %s", r.cluster.name, len(r.cluster.series()), dir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if err := sys.fill(ctx, r.cluster, dir); err != nil {
		return err
	}
	return os.WriteFile(dir+".loaded", nil, 0o644)
}

// saveProfile has the first node profile itself while it is asked the queries. Each gets the same time, as it has the same weight in the means.
func (r *run) saveProfile(ctx context.Context, queries []query) error {
	asking, done := context.WithCancel(ctx)
	defer done()
	go func() {
		spent := make([]time.Duration, len(queries))
		for asking.Err() == nil {
			i, began := slices.Index(spent, slices.Min(spent)), time.Now()
			_, _, _ = r.ours.call(asking, http.MethodGet, ourURL(queries[i]), "") // A refusal has been reported.
			spent[i] += time.Since(began)
		}
	}()
	profile, _, err := r.ours.call(ctx, http.MethodGet, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(1, r.profileFor.Seconds())), "")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(r.profile, 0o755); err != nil {
		return err
	}
	file := filepath.Join(r.profile, r.cluster.name+".pprof")
	r.say("%s: the profile is in %s", r.cluster.name, file)
	return os.WriteFile(file, profile, 0o644)
}
