package bench

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/pager"
)

// These scenarios are there to show how late pages come, and whether false ones do. Any system can be put through them.

const (
	crashLasts, crashEvery = 5 * time.Second, time.Minute
	balancerOutage         = time.Minute

	// A page belongs to the phase in which the data showed its incident, and is timed from then.
	breachPages = "pages: values"
	deathPages  = "pages: dead hosts"
)

func (a *scenarioRun) crashLoop() error {
	for a.during.Err() == nil {
		next := time.Now().Add(crashEvery)
		if err := a.quickRestart(); err != nil {
			return err
		}
		agents.Sleep(a.during, time.Until(next))
	}
	return nil
}

func (a *scenarioRun) quickRestart() error {
	if !a.running() {
		return a.crash(crashLasts, false)
	}
	if err := runShell(a.ctx, a.killCommand); err != nil {
		return err
	}
	agents.Sleep(a.ctx, crashLasts)
	return runShell(a.ctx, a.startCommand)
}

func (a *scenarioRun) stopBalancer() error {
	a.client.SetOutage(true)
	defer a.client.SetOutage(false)
	agents.Sleep(a.during, balancerOutage)
	return nil
}

func runShell(ctx context.Context, command string) error {
	if out, err := exec.CommandContext(ctx, "sh", "-c", command).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, out)
	}
	return nil
}

// sumUpPages adds the delays of a phase's real pages to it, and the number of its false ones.
func (p *phase) sumUpPages(v pager.Verdict) {
	during := func(t time.Time) bool { return !t.Before(p.from) && t.Before(p.to) }
	p.Latencies[breachPages] = pageDelays(v, func(page pager.Page) bool { return during(page.Due) && !page.Death })
	p.Latencies[deathPages] = pageDelays(v, func(page pager.Page) bool { return during(page.Due) && page.Death })
	for _, page := range v.FalsePages {
		if during(page.To) {
			p.Figures["false_pages"]++
		}
	}
}

func pageDelays(v pager.Verdict, counts func(pager.Page) bool) latency {
	var delays []time.Duration
	for _, page := range v.Pages {
		if counts(page) {
			delays = append(delays, page.Delay)
		}
	}
	return spread(delays)
}
