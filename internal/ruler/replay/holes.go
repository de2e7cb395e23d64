package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// A point that is filled in stays for good, and carries no warning. So a window is left out if its input may be short:
// because that has expired, or is a rule's output that is itself left out.

var errExpired = errors.New("they may read points that retention_days or retention_rules no longer keep")

// A hole is the windows of a rule, up to the last, whose output is not stored. cause is what its readers are told.
type hole struct {
	last  int64
	cause error
}

type holes map[*rules.Rule]hole

func date(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// after returns the windows of a rule that come after all those that read a hole, and the cause of the last such hole.
func (all holes) after(reader Member, g grid) (_ grid, cause error) {
	for writer, h := range all {
		for _, read := range reader.reads {
			if overlap := h.last - read.From(g.first); overlap >= 0 && writer.MayBeSeenBy(read) {
				g.first, cause = g.first+(overlap/g.step+1)*g.step, h.cause
				if read.From(g.first) <= h.last { // It reads a fixed time.
					g.first = max(g.first, g.last+1)
				}
			}
		}
	}
	return g, cause
}

// holesInAlerts finds the alerting rules that are read by recording rules, and whose stored ALERTS are not what they give.
func (r *Replay) holesInAlerts(ctx context.Context, groups []Group, readers []Member) (holes, error) {
	found := holes{}
	for _, m := range membersOf(groups) {
		if m.Rule.Recording || !slices.ContainsFunc(readers, func(reader Member) bool { return reader.readsByName(m.Rule) }) {
			continue
		}
		last, err := r.lastWithOtherAlerts(ctx, m, r.recordedGrid(m.Group))
		if err != nil {
			return nil, err
		} else if last != 0 {
			found[m.Rule] = hole{last, fmt.Errorf("they read the ALERTS of %s, which a replay does not write", m.Rule.Name)}
		}
	}
	return found, nil
}

// inUnexpiredParts is inParts for the results of a recording rule. It leaves out the windows that read expired times, and
// returns the first after those.
func (r *Replay) inUnexpiredParts(ctx context.Context, rec Member, whole grid, do func(grid, results) error) (first int64, _ error) {
	for first = whole.first; ; first = whole.first {
		err := inParts(whole, rec.Rule, func(part grid) error {
			whole.first = part.first
			results, err := r.evaluateRecorded(ctx, rec, part)
			if err != nil {
				return err
			}
			return do(part, results)
		})
		if !errors.Is(err, errExpired) {
			return first, err
		}
		// Only the cluster knows what it retains. A query that fails otherwise here will fail in its part too.
		whole.first += whole.step
		expired := sort.Search(int((whole.last-whole.first)/whole.step+1), func(i int) bool {
			at := whole.first + int64(i)*whole.step
			_, err := r.evaluateRecorded(ctx, rec, grid{at, at, whole.step})
			return !errors.Is(err, errExpired)
		})
		whole.first += int64(expired) * whole.step
	}
}

// lastUnrecorded returns the last of some windows in which a recording rule has no point, or 0.
func (r *Replay) lastUnrecorded(ctx context.Context, rule *rules.Rule, whole grid) (last int64, _ error) {
	err := inParts(whole, rule, func(part grid) error {
		counts, err := r.stored(ctx, fmt.Sprintf("count(count_over_time(%s[%dms]))", selectorOf(rule), part.step), part)
		for at := part.first; at <= part.last && err == nil; at += part.step {
			if len(counts[at]) == 0 {
				last = at
			}
		}
		return err
	})
	return last, err
}
