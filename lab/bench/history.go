package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

const (
	day = 24 * time.Hour
	// A node writes a snapshot every five minutes, and on a fast clock once in strideTime.
	// So in strides of slowStride it writes the files that it would in real time.
	slowStride = 5 * time.Minute
	// An intake takes a leap for a pause, and the partitions' clocks follow only its second heartbeat after that.
	// So the clock leaps every other second, by whole seconds, and halfway between two heartbeats.
	strideTime = 2 * time.Second
	leapPhase  = 600 * time.Millisecond
	// The first hours are lived slowly, to count the bytes written. The last have an outage of the bucket and an absent node.
	slowHours   = 3 * time.Hour
	outageHours = 12 * time.Hour
	lastHours   = outageHours + 6*time.Hour
	// minHistory leaves a day between those.
	minHistory = 2 * day

	longMetric = "http_requests_total"
)

// A past is the history that --history gives a cluster before the run proper. The nodes' clocks are set back, and then
// moved forward in strides. After each stride its points are written, so the nodes cut, seal, merge and evict as they
// would have in real time. One tenant has counters that live long, and another has pods that each report once.
type past struct {
	*run
	counters, pods *fleet.Tenant
	// began and ended are the span of its timestamps, which has been written up to ended.
	began, ended int64
	behind       time.Duration // how far the nodes' clocks are behind the true time
	written      int64         // points of the counters
	// ownFilesPerPoint is the bytes that a replica wrote to its own files for each point of the first hours.
	ownFilesPerPoint float64
	blocksOfRetired  float64
	figures          []figure
}

// A figure is one line of the report on history.
type figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

func (p *past) note(value float64, format string, args ...any) {
	f := figure{fmt.Sprintf(format, args...), round(value)}
	p.figures = append(p.figures, f)
	fmt.Fprintf(p.log, "%s %s: %.10g\n", time.Now().Format(time.TimeOnly), f.Name, f.Value)
}

func clockFile(dir string) string { return filepath.Join(dir, "clock") }

// setClock tells the nodes in a folder how far behind the true time they are.
func setClock(dir string, behind time.Duration) error {
	if err := os.WriteFile(clockFile(dir)+".new", []byte(behind.String()), 0o644); err != nil {
		return err
	}
	return os.Rename(clockFile(dir)+".new", clockFile(dir))
}

// patientArgs end the nodes' commands while the clock is fast, since a node that misses one poll has then been silent for hours.
func patientArgs() []string { return []string{"--dead-after", "100000h"} }

func newPast(r *run) *past {
	tenant := func(prefix string, hosts int) *fleet.Tenant {
		return fleet.New(fleet.Config{Seed: r.fleet.Config.Seed, Hosts: hosts, Prefix: prefix, Lifetime: r.history / 4}).Tenants[0]
	}
	began := time.Now().Add(-r.history).UnixMilli()
	return &past{
		run: r, counters: tenant("history", r.historySeries/len(fleet.Slots(longMetric))), pods: tenant("pods", 1),
		began: began, ended: began, behind: r.history,
	}
}

// live takes the cluster through its history, measures it, and leaves it running on the true time.
func (p *past) live(ctx context.Context) error {
	limits := ingestLimits(0)
	limits["retention_days"] = math.Ceil(p.history.Hours()/24) + 1
	for _, t := range []*fleet.Tenant{p.counters, p.pods} {
		if err := p.system.configure(ctx, t.ID, limits); err != nil {
			return err
		}
	}
	stages := []func(context.Context) error{p.liveFirstHours, p.liveDays, p.liveOutage, p.liveAbsence, p.noteWritten, p.leaveFastClock, p.measureReads}
	for _, stage := range stages {
		if err := stage(ctx); err != nil {
			return fmt.Errorf("history, on day %.1f: %w", p.days(), err)
		}
	}
	return nil
}

func (p *past) days() float64 { return float64(p.ended-p.began) / float64(day.Milliseconds()) }

// advance lives through a span of time in strides.
func (p *past) advance(ctx context.Context, span, stride time.Duration) error {
	for target := max(p.behind-span, 0).Truncate(time.Second); p.behind > target; {
		began := time.Now().Add(strideTime - leapPhase).Truncate(strideTime).Add(leapPhase)
		if !agents.Sleep(ctx, time.Until(began)) {
			return ctx.Err()
		}
		p.behind = max(p.behind-stride.Truncate(time.Second), target)
		if err := setClock(p.servers.dir, p.behind); err != nil {
			return err
		}
		if err := p.writeUntil(ctx, began.Add(-p.behind).UnixMilli()); err != nil {
			return err
		}
	}
	return nil
}

// catchUp waits until every node reads from blocks all the periods that have ended, and no block has been built for a while.
func (p *past) catchUp(ctx context.Context) error {
	// A leader looks for blocks to merge every ten seconds.
	const quiet = 11 * time.Second
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for built := -1.0; agents.Sleep(ctx, quiet); {
		m := p.scrape(ctx)
		if m[unsealedPeriods] == 0 && m[blocksWritten] == built {
			return nil
		}
		built = m[blocksWritten]
	}
	return fmt.Errorf("the nodes have not finished sealing and merging: %w", ctx.Err())
}

func (p *past) liveFirstHours(ctx context.Context) error {
	if err := p.advance(ctx, slowHours, slowStride); err != nil {
		return err
	}
	agents.Sleep(ctx, 2*strideTime)
	m := p.scrape(ctx)
	p.ownFilesPerPoint = (m.sum("tidemark_shard_written_bytes_total") - m[blocksWritten]) / float64(p.servers.copies()) / float64(p.written)
	return nil
}

// liveDays stops three times to see whether a node's needs grow with its history.
func (p *past) liveDays(ctx context.Context) error {
	const strides = 120
	span := p.history - slowHours - lastHours
	stride := max(span/strides, time.Hour)
	stop := showProgress(p.log, "history", func() (float64, string) {
		behind, _ := os.ReadFile(clockFile(p.servers.dir))
		left, _ := time.ParseDuration(string(behind))
		return 1 - left.Hours()/p.history.Hours(), fmt.Sprintf("%.0f days left", left.Hours()/24)
	})
	defer stop()
	for _, tenths := range []time.Duration{1, 4, 5} {
		if err := p.advance(ctx, span/10*tenths, stride); err != nil {
			return err
		}
		if err := p.catchUp(ctx); err != nil {
			return err
		}
		took, err := p.restart(ctx, p.victim)
		if err != nil {
			return err
		}
		when := fmt.Sprintf("day %.0f", p.days())
		p.note(took.Seconds(), "%s: restart, s", when)
		p.noteNeeds(ctx, when)
	}
	return nil
}

// restart kills a node, and returns how long it then took to be ready.
func (p *past) restart(ctx context.Context, node int) (time.Duration, error) {
	p.retire(ctx, node)
	began := time.Now()
	err := p.servers.restart(ctx, node)
	return time.Since(began), err
}

// liveOutage goes on for hours without the bucket. Writes must be taken, the last hour answered, and a new rule must fire.
func (p *past) liveOutage(ctx context.Context) error {
	if err := p.faultEverywhere(ctx, `{"bucket": "down", "seconds": 3600}`); err != nil {
		return err
	}
	rule := fmt.Sprintf("{name: outage, interval: 30m, rules: [{alert: DuringOutage, expr: count(%s)}]}", longMetric)
	if err := p.system.postRules(ctx, p.counters.ID, rule); err != nil {
		return err
	}
	const parts = 2
	for part := range time.Duration(parts) {
		if err := p.advance(ctx, outageHours/parts, time.Hour/2); err != nil {
			return err
		}
		if _, err := p.ask(ctx, longQuery{span: time.Hour, steps: 240, window: 5 * time.Minute}); err != nil {
			return fmt.Errorf("the last hour, with the bucket down: %w", err)
		}
		p.noteNeeds(ctx, fmt.Sprintf("bucket down for %.0f h", (outageHours/parts*(part+1)).Hours()))
	}
	alerts, err := p.system.operate(ctx, http.MethodGet, "/api/v1/alerts", p.counters.ID, "")
	if err != nil || !strings.Contains(string(alerts), "DuringOutage") {
		return fmt.Errorf("no alert fired while the bucket was down: %s %v", alerts, err)
	}
	if _, err := p.system.operate(ctx, http.MethodDelete, rulesPath, p.counters.ID, ""); err != nil {
		return err
	}
	if err := p.faultEverywhere(ctx, `{"bucket": "down", "seconds": 0}`); err != nil {
		return err
	}
	if err := p.advance(ctx, p.behind-2*time.Hour, time.Hour); err != nil {
		return err
	}
	return p.catchUp(ctx)
}

// liveAbsence keeps a node down for the last hour, and counts the files that it then has and did not have before.
func (p *past) liveAbsence(ctx context.Context) error {
	if err := p.advance(ctx, time.Hour, slowStride); err != nil {
		return err
	}
	victim := p.servers.nodes()[p.victim]
	replicas := p.scrapeNode(ctx, victim)[raftReplicas] / p.scrape(ctx)[raftReplicas] * float64(p.servers.copies())
	p.retire(ctx, p.victim)
	had := shardFiles(victim.Data)
	before := p.written
	if err := p.advance(ctx, time.Hour, slowStride); err != nil {
		return err
	}
	if err := p.servers.restart(ctx, p.victim); err != nil {
		return err
	}
	if err := p.catchUp(ctx); err != nil {
		return err
	}
	var moved int64
	for name, size := range shardFiles(victim.Data) {
		if _, ok := had[name]; !ok {
			moved += size
		}
	}
	p.note(float64(moved)/1e6, "a node back after an hour: new files, MB")
	p.note(float64(moved)/(float64(p.written-before)*replicas), "a node back after an hour: bytes for each point missed")
	return nil
}

func (p *past) noteWritten(ctx context.Context) error {
	m := p.scrape(ctx)
	kept := m[blockBytes] / float64(p.servers.copies())
	perPoint := kept / float64(p.written)
	p.note(float64(p.written)/1e6, "points, millions")
	p.note(perPoint, "bytes kept for each point")
	p.note(p.ownFilesPerPoint/perPoint, "bytes written for each byte kept: a replica's own files, in the first hours")
	p.note((m[blocksWritten]+p.blocksOfRetired)/kept, "bytes written for each byte kept: blocks, on the leader")
	return nil
}

// leaveFastClock starts all nodes again on the true time. That also empties their caches.
func (p *past) leaveFastClock(ctx context.Context) error {
	p.servers.cluster.Stop()
	if err := os.Remove(clockFile(p.servers.dir)); err != nil {
		return err
	}
	for _, n := range p.servers.nodes() {
		n.Command = n.Command[:len(n.Command)-len(patientArgs())]
		if err := n.Start(); err != nil {
			return err
		}
	}
	return p.servers.cluster.WaitReady(ctx)
}

func (r *run) faultEverywhere(ctx context.Context, fault string) error {
	return forEach(ctx, r.servers.cluster.URLs(), func(ctx context.Context, url string) error {
		_, err := r.system.call(ctx, http.MethodPost, url+"/admin/faults", "", fault)
		return err
	})
}
