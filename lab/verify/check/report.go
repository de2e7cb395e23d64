package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harborlight/tidemark/lab/verify/delay"
)

// Check names one way to break a promise.
type Check string

// lab/verify/README.md says what each check looks for.
const (
	LostPoint        Check = "lost-point"
	AckWithoutQuorum Check = "ack-without-quorum"
	Duplicate        Check = "duplicate"
	WrongValue       Check = "wrong-value"
	PhantomPoint     Check = "phantom-point"
	LostFromBackup   Check = "lost-from-backup"
	DeletedPoint     Check = "deleted-point"
	LostItem         Check = "lost-item"
	StrayItem        Check = "stray-item"
	WrongUsage       Check = "wrong-usage"

	ShortAnswer Check = "short-answer"
	OutOfOrder  Check = "out-of-order"
	Unmarked    Check = "unmarked"
	NotVisible  Check = "not-visible"

	EarlyWatermark  Check = "early-watermark"
	WrongWindow     Check = "wrong-window"
	FalsePage       Check = "false-page"
	FalseResolution Check = "false-resolution"
	DoublePage      Check = "double-page"
	MissedPage      Check = "missed-page"
	StuckAlert      Check = "stuck-alert"
	LostState       Check = "lost-state"
	AlertsStalled   Check = "alerts-stalled"
	SilentDelay     Check = "silent-delay"
	LatePage        Check = "late-page"

	WrongRefusal  Check = "wrong-refusal"
	WritesStalled Check = "writes-stalled"
	Disturbed     Check = "disturbed"
	NoRecovery    Check = "no-recovery"
)

// Promise is one of Tidemark's six, with the checks that guard it.
type Promise struct {
	Text   string
	Checks []Check
}

// Promises lists them in the order of docs/guarantees.md.
func Promises() []Promise {
	return []Promise{
		{"An acknowledged point survives, and is stored once", []Check{LostPoint, AckWithoutQuorum, Duplicate, WrongValue, PhantomPoint, LostFromBackup, DeletedPoint,
			LostItem, StrayItem, WrongUsage}},
		{"An answer is in order, and whole or marked", []Check{ShortAnswer, OutOfOrder, Unmarked, NotVisible}},
		{"Late data never pages; a real page is never missed", []Check{EarlyWatermark, WrongWindow, FalsePage, FalseResolution,
			DoublePage, MissedPage, StuckAlert, LostState, AlertsStalled, SilentDelay, LatePage}},
		{"A refusal can be retried", []Check{WrongRefusal}},
		{"A neighbour or a failed node stops no one", []Check{WritesStalled, Disturbed}},
		{"A node comes back by itself", []Check{NoRecovery}},
	}
}

// listedPerCheck bounds the violations that a report spells out. All are counted.
const listedPerCheck = 10

// Violation is one broken promise.
type Violation struct {
	Check  Check
	At     time.Duration
	During string // which faults were in force
	Detail string
}

func (v Violation) String() string {
	promise := 1 + slices.IndexFunc(Promises(), func(p Promise) bool { return slices.Contains(p.Checks, v.Check) })
	return fmt.Sprintf("promise %d, %s, at %s, %s: %s", promise, v.Check, seconds(v.At), v.During, v.Detail)
}

// Report is a verdict, and the figures that show how hard the run was.
// "With majority" means asked of a sound node while every partition had a live majority.
type Report struct {
	Finished   bool // the record reaches the end of the audit
	Elapsed    time.Duration
	Broken     map[Check]int
	Violations []Violation
	Faults     map[string]int
	Delays     map[delay.Class]delay.Summary // of the real pages around the faults

	Points, PointsChecked       int64
	Writes, Refused, Unanswered int
	RefusedWithMajority         int
	SlowestWrite                time.Duration // of those acknowledged with majority
	Reads                       int
	ReadsWithTenantWatermark    int           // that followed a reading of /api/v1/watermark, and were judged by it too
	SlowestRead                 time.Duration // of those answered completely with majority
	Incomplete                  int           // marked, refused or unanswered
	IncompleteWithMajority      int
	RecentWithoutBucket         int   // reads of recent points, with a majority, while the bucket was failing
	RecentIncomplete            int   // those of them that were marked, refused or unanswered
	Deletions                   int   // that got a 204
	DeletedChecked              int64 // deleted points that answers would otherwise have held
	Items, Listings             int   // that were acknowledged; that were not marked
	PagerPages, RepeatedPages   int   // items that paged through a tenant's pager; pages that came again
	UsageReadings               int
	Notices, Windows, Pages     int
	TenantsWarned               int           // that got TidemarkAlertsDelayed
	PendingAtFault              int           // alerts that were in the middle of their `for` when a fault began
	OnTimeInOutage              int           // windows that were on time though nodes had been out for two retry horizons
	LongestDelay                time.Duration // from a window's end to its page
	HealthyDelay                time.Duration // its 99th percentile before the first fault
	UntouchedDelay              time.Duration // the same, for tenants that no fault had yet touched
	CatchUp                     time.Duration // from the last fault or refusal until every group was on time again
	ControlFalsePages           int           // of an evaluator with a fixed delay
	ControlFalsePagesComplete   int           // those of them that rested on complete answers
	Tardy, Excused              int           // scrapes that the test took late; verdicts not judged for that reason
}

// Passed reports whether the run was whole and kept every promise.
func (r Report) Passed() bool { return r.Finished && len(r.Broken) == 0 }

func (r *Report) add(v Violation) {
	r.Broken[v.Check]++
	if r.Broken[v.Check] <= listedPerCheck {
		r.Violations = append(r.Violations, v)
	}
}

func (r Report) clone() Report {
	r.Broken = maps.Clone(r.Broken)
	r.Faults = maps.Clone(r.Faults)
	r.Violations = slices.Clone(r.Violations)
	return r
}

// Print writes the report for people.
func (r Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	short := func(d time.Duration) time.Duration { return d.Round(10 * time.Millisecond) }
	fmt.Fprintf(w, "Faults\t%s\n", counts(r.Faults, slices.Sorted(maps.Keys(r.Faults)), "none"))
	fmt.Fprintf(w, "Writes\t%d, with %d points acknowledged; %d refused (%d with a live majority), %d unanswered; slowest with a majority %s\n",
		r.Writes, r.Points, r.Refused, r.RefusedWithMajority, r.Unanswered, short(r.SlowestWrite))
	fmt.Fprintf(w, "Queries\t%d, covering %d points; %d marked or failed (%d with a live majority); slowest with a majority %s\n",
		r.Reads, r.PointsChecked, r.Incomplete, r.IncompleteWithMajority, short(r.SlowestRead))
	if r.Deletions > 0 {
		fmt.Fprintf(w, "Deletions\t%d; queries covered %d points that had to be gone\n", r.Deletions, r.DeletedChecked)
	}
	if r.Items > 0 {
		fmt.Fprintf(w, "Items\t%d, in %d listings; %d pages through tenants' pagers, and %d repeats; %d readings of usage\n",
			r.Items, r.Listings, r.PagerPages, r.RepeatedPages, r.UsageReadings)
	}
	fmt.Fprintf(w, "Alerts\t%d windows, %d real pages; delay %s at p99 in good health, %s where no fault was, %s at most; caught up in %s; %d tenants told of a long wait\n",
		r.Windows, r.Pages, short(r.HealthyDelay), short(r.UntouchedDelay), short(r.LongestDelay), short(r.CatchUp), r.TenantsWarned)
	for _, class := range delay.Classes() {
		if delays, ok := r.Delays[class]; ok {
			fmt.Fprintf(w, "Delay\t%s: p50/p99/max %s\n", class, delays)
		}
	}
	fmt.Fprintf(w, "Control\ta fixed delay would have raised %d false pages, %d of them from complete answers\n",
		r.ControlFalsePages, r.ControlFalsePagesComplete)
	if r.Tardy > 0 {
		fmt.Fprintf(w, "Caution\tthis machine took %d scrapes late, so %d verdicts were not judged\n", r.Tardy, r.Excused)
	}
	fmt.Fprintln(w)
	for i, p := range Promises() {
		verdict := "kept"
		if broken := counts(r.Broken, p.Checks, ""); broken != "" {
			verdict = "BROKEN: " + broken
		} else if !r.Finished {
			verdict = "kept until the run was cut short"
		}
		fmt.Fprintf(w, "%d. %s\t%s\n", i+1, p.Text, verdict)
	}
	return w.Flush()
}

func counts[K ~string](n map[K]int, keys []K, none string) string {
	var parts []string
	for _, k := range keys {
		if n[k] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", n[k], k))
		}
	}
	if parts == nil {
		return none
	}
	return strings.Join(parts, ", ")
}
