package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
)

const (
	// These are a tenant's defaults, which the benchmark leaves alone.
	lateness, retryHorizon = 15 * time.Second, 90 * time.Second
	// An attempt is not logged if it is acknowledged while its sender is less than this far behind.
	prompt = 5 * time.Second

	maxFindings, printedFindings, hostsInFinding = 1000, 5, 3

	clockTime = "15:04:05.000"
	// stillUnderWay is the Message of an attempt that has not ended.
	stillUnderWay = "still under way"
)

// A attemptLog is the attempts of senders that were in trouble, kept to say where a false page's points were.
type attemptLog struct {
	mu       sync.Mutex
	attempts map[*agents.Sender][]attempt
}

type attempt struct {
	agents.Reply
	oldest, newest int64 // of its scrapes
}

func attemptOf(a agents.Attempt) attempt {
	byTime := func(a, b fleet.Scrape) int { return cmp.Compare(a.T, b.T) }
	return attempt{a.Reply, slices.MinFunc(a.Scrapes, byTime).T, slices.MaxFunc(a.Scrapes, byTime).T}
}

// of returns a sender's logged attempts, and those under way as if they ended now. The caller holds the lock.
func (t *attemptLog) of(sender *agents.Sender) []attempt {
	attempts := slices.Clone(t.attempts[sender])
	for _, a := range sender.UnderWay() {
		a.Ended, a.Message = time.Now(), stillUnderWay
		attempts = append(attempts, attemptOf(a))
	}
	return attempts
}

func (t *attemptLog) note(a agents.Attempt) {
	if a.Acknowledged() && a.Ended.Sub(time.UnixMilli(a.Sender.Settled())) < prompt {
		return
	}
	kept := attemptOf(a)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.attempts == nil {
		t.attempts = map[*agents.Sender][]attempt{}
	}
	t.attempts[a.Sender] = append(t.attempts[a.Sender], kept)
}

// A finding explains a false page. The page fails the run whoever is to blame.
type finding struct {
	Page string `json:"page"`
	// Unseen is set only if no node could have known in time of any of the points that were missing.
	Unseen bool `json:"unseen"`
	// Queued is set if a request that bore on those points waited a second or more inside the benchmark.
	Queued bool     `json:"queued"`
	Story  []string `json:"story"`
}

func (f finding) blame() string {
	switch {
	case f.Unseen && f.Queued:
		return "queued inside the benchmark"
	case f.Unseen:
		return "late in the sender"
	}
	return "the system's fault"
}

// A deliveryHistory is what became of one host's points of a window.
type deliveryHistory struct {
	acknowledged time.Time // the first of them, at the latest
	seen, queued bool
	story, tries []string
}

// explain follows the hosts that had no point acknowledged when the page came. If all had, it follows the last of them.
func (t *attemptLog) explain(page pager.FalsePage, a *agents.Agents) finding {
	t.mu.Lock()
	defer t.mu.Unlock()
	var journeys []deliveryHistory
	for _, h := range page.Hosts {
		sender := a.SenderOf(h)
		attempts := t.of(sender)
		j := deliveryHistory{acknowledged: time.UnixMilli(fleet.Forever / 2)}
		for s := range h.Scrapes(page.From.UnixMilli()+1, page.To.UnixMilli()+1) {
			j.follow(s, sender, attempts, page.Heard)
		}
		if j.story != nil {
			journeys = append(journeys, j)
		}
	}
	slices.SortFunc(journeys, func(a, b deliveryHistory) int { return b.acknowledged.Compare(a.acknowledged) })
	f := finding{
		Page:   fmt.Sprintf("%s, for the window that ended at %s, heard at %s", page.Rule, page.To.Format(clockTime), page.Heard.Format(clockTime)),
		Unseen: len(journeys) > 0 && journeys[0].acknowledged.After(page.To.Add(lateness)),
	}
	for i, j := range journeys {
		if i > 0 && j.acknowledged.Before(page.Heard) {
			break
		}
		if i < hostsInFinding || (j.seen && f.Unseen) {
			f.Story = slices.Concat(f.Story, j.story, j.tries)
		}
		f.Unseen = f.Unseen && !j.seen
		f.Queued = f.Queued || j.queued
	}
	return f
}

// follow adds one scrape. A node has had a sign of it if, within the lateness, the sender wrote
// a request that carried it, or an earlier one that was still open or due to be sent again.
// The sign has lapsed if, when the page came, no request of the sender had left it for a retry horizon.
func (j *deliveryHistory) follow(s fleet.Scrape, sender *agents.Sender, attempts []attempt, paged time.Time) {
	taken := time.UnixMilli(s.T)
	var first, sign *attempt
	for _, a := range attempts {
		carries := a.oldest <= s.T && s.T <= a.newest
		sent := !a.Sent.IsZero()
		delays := a.newest < s.T && (a.Ended.After(taken) || (!a.Acknowledged() && taken.Sub(a.Ended) < retryHorizon))
		if !carries && !delays {
			continue
		}
		j.queued = j.queued || (a.Queued >= time.Second && a.Began.Before(paged))
		if try := a.describe(); !slices.Contains(j.tries, try) {
			j.tries = append(j.tries, try)
		}
		if sent && a.Sent.Sub(taken) <= lateness && (sign == nil || carries) {
			sign = &a
		}
		if carries && sent && first == nil {
			first = &a
		}
		if carries && a.Acknowledged() {
			j.acknowledge(a.Ended)
		}
	}
	var outcome string
	switch {
	case first == nil && s.T < sender.Settled():
		j.acknowledge(taken.Add(prompt))
		j.seen, outcome = true, fmt.Sprintf("was acknowledged within %v", prompt)
	case sign != nil && j.acknowledged.After(paged) && silence(attempts, paged) > retryHorizon:
		outcome = fmt.Sprintf("was awaited, but its sender had then sent nothing for %.1f s, past the retry horizon", silence(attempts, paged).Seconds())
	case sign != nil && sign.newest >= s.T:
		j.seen, outcome = true, fmt.Sprintf("had been sent to node %d at %s", sign.Node, sign.Sent.Format(clockTime))
	case sign != nil:
		j.seen, outcome = true, fmt.Sprintf("waited behind a request that was sent to node %d at %s", sign.Node, sign.Sent.Format(clockTime))
	case first == nil:
		outcome = "never left the sender"
	default:
		outcome = fmt.Sprintf("was held in the sender for %.1f s, past the tenant's lateness", first.Sent.Sub(taken).Seconds())
	}
	j.story = append(j.story, fmt.Sprintf("%s (%s, %s): the point of %s %s", s.Host.Name, s.Host.Tenant.ID, sender.Style.Name, taken.Format(clockTime), outcome))
}

// silence returns for how long a sender had had no request at any node, at a given time.
func silence(attempts []attempt, at time.Time) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, a := range attempts {
		if !a.Sent.IsZero() && a.Sent.Before(at) {
			least = min(least, at.Sub(a.Ended))
		}
	}
	return least
}

func (j *deliveryHistory) acknowledge(at time.Time) {
	if at.Before(j.acknowledged) {
		j.acknowledged = at
	}
}

func (a attempt) describe() string {
	sent := "never written"
	answer := "no answer"
	if !a.Sent.IsZero() {
		sent = "written " + a.Sent.Format(clockTime)
	}
	if a.Queued > 0 {
		sent = fmt.Sprintf("queued for %.1f s, %s", a.Queued.Seconds(), sent)
	}
	if a.Status != 0 {
		answer = fmt.Sprint("status ", a.Status)
	}
	end := fmt.Sprintf("ended %s with %s %.100q", a.Ended.Format(clockTime), answer, a.Message)
	if a.Message == stillUnderWay {
		end = stillUnderWay
	}
	return fmt.Sprintf("    the batch from %s, for node %d: begun %s, %s, %s",
		time.UnixMilli(a.oldest).Format(clockTime), a.Node, a.Began.Format(clockTime), sent, end)
}

// printFindings gives the first few, and the system's own faults before any others.
func printFindings(w io.Writer, findings []finding) {
	if len(findings) == 0 {
		return
	}
	seen := slices.DeleteFunc(slices.Clone(findings), func(f finding) bool { return f.Unseen })
	unseen := slices.DeleteFunc(slices.Clone(findings), func(f finding) bool { return !f.Unseen })
	queued := slices.DeleteFunc(slices.Clone(unseen), func(f finding) bool { return !f.Queued })
	fmt.Fprintf(w, "\nOf %d false pages traced, %d are the system's fault, and %d are for points that reached no node in time, %d of them after a wait inside the benchmark.\n",
		len(findings), len(seen), len(unseen), len(queued))
	for _, f := range append(seen, unseen...)[:min(len(findings), printedFindings)] {
		fmt.Fprintf(w, "  %s: %s\n", f.Page, f.blame())
		for _, line := range f.Story {
			fmt.Fprintln(w, "   ", line)
		}
	}
}
