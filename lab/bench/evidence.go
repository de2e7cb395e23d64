package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
)

const (
	evidenceFile = "evidence.txt"
	// overdueAfter is how late a true page is when its evidence is first kept. In good health it takes up to 50 s, or
	// 120 s if it waits for a gap to be confirmed.
	overdueAfter = 150 * time.Second
	// longStall is the shortest pause of the benchmark itself that is noted.
	longStall = time.Second
	// A starved node gets watermarkPatience to explain a watermark, but only lastPatience once the run is over.
	watermarkPatience, lastPatience = 30 * time.Second, 3 * time.Second
	// watermarkCalls bounds those under way, so that a storm of pages adds little to the nodes' load.
	watermarkCalls = 16
)

// An evidenceKeeper writes down what is known of each false or overdue page as soon as there is one, so that a run which
// is killed can still be traced. What the benchmark knows by itself never waits for a node's answer.
type evidenceKeeper struct {
	pager    *pager.Pager
	agents   *agents.Agents
	attempts *attemptLog
	system   *system
	dir      string // where the nodes' logs are too, if the benchmark started them
	log      io.Writer

	// falsePages counts those that have been traced, and systemsFault those of them that were not late in a sender.
	falsePages, systemsFault atomic.Int64
	overdue                  map[string]bool // by rule

	calls sync.WaitGroup
	turns chan struct{}
}

// run keeps evidence until ctx ends, and then that of every page which has not come.
func (k *evidenceKeeper) run(ctx context.Context) {
	k.overdue, k.turns = map[string]bool{}, make(chan struct{}, watermarkCalls)
	asking, stopAsking := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAsking()
	k.calls.Go(func() { k.noteStalls(ctx) })
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-k.pager.PagedFalsely():
		case <-time.After(time.Second):
		}
		verdict := k.pager.Verdict()
		for _, page := range verdict.FalsePages[k.falsePages.Load():min(verdict.False, maxFindings)] {
			k.keepFalse(asking, page)
		}
		for _, page := range verdict.MissedPages {
			if time.Since(page.Due) > overdueAfter && !k.overdue[page.Rule] {
				k.overdue[page.Rule] = true
				k.keepMissed(asking, "overdue", page)
			}
		}
	}
	for _, page := range k.pager.Verdict().MissedPages {
		k.keepMissed(asking, "missed", page)
	}
	defer time.AfterFunc(lastPatience, stopAsking).Stop()
	k.calls.Wait()
}

func (k *evidenceKeeper) keepFalse(ctx context.Context, page pager.FalsePage) {
	found := k.attempts.explain(page, k.agents)
	title := fmt.Sprintf("false page %s: %s", found.Page, found.blame())
	k.write(title, append(append([]string{page.Expr}, found.Story...), k.describeSender(page.Hosts))...)
	if !found.Unseen {
		k.systemsFault.Add(1)
	}
	if k.falsePages.Add(1) <= printedFindings {
		fmt.Fprintf(k.log, "%s; see %s\n", title, filepath.Join(k.dir, evidenceFile))
	}
	k.keepWatermark(ctx, page.Rule, page.Hosts[0].Tenant)
}

func (k *evidenceKeeper) keepMissed(ctx context.Context, state string, page pager.MissedPage) {
	k.write(fmt.Sprintf("%s page %s, due at %s", state, page.Rule, page.Due.Format(clockTime)), page.Expr, k.describeSender(page.Hosts))
	k.keepWatermark(ctx, page.Rule, page.Hosts[0].Tenant)
}

// describeSender describes the sender that is furthest behind, among those of some hosts.
func (k *evidenceKeeper) describeSender(hosts []*fleet.Host) string {
	last := k.agents.SenderOf(hosts[0])
	for _, h := range hosts[1:] {
		if s := k.agents.SenderOf(h); s.Settled() < last.Settled() {
			last = s
		}
	}
	clock := func(t int64) string { return time.UnixMilli(t).Format(clockTime) }
	buffered := "nothing"
	if from, to := last.Buffered(); from < to {
		buffered = clock(from) + " to " + clock(to)
	}
	return fmt.Sprintf("the sender furthest behind is %s: acknowledged before %s, %d requests under way, %s in its buffer",
		last.Name, clock(last.Settled()), len(last.UnderWay()), buffered)
}

// keepWatermark asks in the background for a tenant's watermark and what holds it. It tries nodes until one answers.
func (k *evidenceKeeper) keepWatermark(ctx context.Context, rule string, t *fleet.Tenant) {
	if !k.system.tidemark {
		return
	}
	k.calls.Go(func() {
		k.turns <- struct{}{}
		defer func() { <-k.turns }()
		urls := k.system.queryURLs
		for i := range urls {
			node := strings.TrimSuffix(urls[(t.Index+i)%len(urls)], "/")
			title := fmt.Sprintf("watermark of %s, for %s, asked of %s at %s", t.ID, rule, node, time.Now().Format(clockTime))
			within, cancel := context.WithTimeout(ctx, watermarkPatience)
			answer, err := k.system.call(within, http.MethodGet, node+"/admin/tenants/"+t.ID+"/watermark", "", "")
			cancel()
			if err != nil {
				answer = []byte(err.Error())
			}
			k.write(title, string(bytes.TrimSpace(answer)))
			if err == nil || ctx.Err() != nil {
				return
			}
		}
	})
}

// noteStalls writes down when the benchmark did not run, since its senders and its load balancer then stood still too.
func (k *evidenceKeeper) noteStalls(ctx context.Context) {
	const step = 100 * time.Millisecond
	for before := time.Now(); agents.Sleep(ctx, step); {
		now := time.Now()
		if stall := now.Sub(before) - step; stall >= longStall {
			k.write(fmt.Sprintf("the benchmark itself stood still for %.1f s", stall.Seconds()))
		}
		before = now
	}
}

// write appends one entry with one system call, so entries do not mix and none waits in a buffer.
func (k *evidenceKeeper) write(title string, lines ...string) {
	entry := strings.Join(append([]string{time.Now().Format(clockTime) + " " + title}, lines...), "\n    ") + "\n"
	file, err := os.OpenFile(filepath.Join(k.dir, evidenceFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		defer file.Close()
		_, err = file.WriteString(entry)
	}
	if err != nil {
		fmt.Fprintf(k.log, "%v, so the evidence follows here:\n%s", err, entry)
	}
}

// tally is for the end of a line of progress, which may be all that is kept of a run.
func (k *evidenceKeeper) tally() string {
	if k.falsePages.Load() == 0 {
		return ""
	}
	return fmt.Sprintf("; %d false pages traced, %d the system's fault", k.falsePages.Load(), k.systemsFault.Load())
}
