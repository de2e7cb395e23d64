package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/tidemark/internal/rules"
)

// A point that is filled in stays for good, and carries no warning. So a window is left out if its input may be short:
// because that has expired, or is a rule's output that is itself left out, or was not recorded before the replay's range.

var errExpired = errors.New("they may read points that retention_days or retention_rules no longer keep, or once deleted; " +
	"if you have raised the retention and imported that time since, give --imported")

// A hole is the time, up to its end, in which a rule's output is not stored. cause is what its readers are told.
type hole struct {
	end   int64
	cause error
	// isBeginning says that the rule is filled in from the first window in which it could have run.
	isBeginning bool
}

type holes map[*rules.Rule]hole

func date(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// after returns the windows of a rule that come after all those that read a hole, and the cause of the last such hole.
// There is no cause if the rule only waits for its input's first window, as a new live rule does.
func (all holes) after(reader Member, g grid) (sound grid, cause error) {
	sound, explained := g, g.first
	for writer, h := range all {
		for _, read := range reader.reads {
			from := read.RangesFrom(g.first)
			if from > h.end || !writer.MayBeSeenBy(read) {
				continue
			}
			first := g.first + ((h.end-from)/g.step+1)*g.step
			if read.RangesFrom(first) <= h.end { // It reads a fixed time.
				first = max(first, g.last+1)
			}
			sound.first = max(sound.first, first)
			if onlyWaits := h.isBeginning && from == g.first; !onlyWaits && first > explained {
				explained, cause = first, h.cause
			}
		}
	}
	return sound, cause
}

// holesInAlerts finds the alerting rules that are read by recording rules, and whose stored ALERTS are not what they give.
func (r *Replay) holesInAlerts(ctx context.Context, groups []Group, readers []Member, starts []int64) (holes, error) {
	found := holes{}
	for _, m := range membersOf(groups) {
		if m.Rule.Recording || !slices.ContainsFunc(readers, func(reader Member) bool { return reader.readsByName(m.Rule) }) {
			continue
		}
		longer := *r
		longer.From = min(r.From, r.firstRead(m, readers, starts))
		last, err := longer.lastWithOtherAlerts(ctx, m, longer.recordedGrid(m.Group))
		r.Warnings = longer.Warnings
		if err != nil {
			return nil, err
		} else if last != 0 {
			found[m.Rule] = hole{end: m.Group.SeenUntil(last), cause: fmt.Errorf("they read the ALERTS of %s, which a replay does not write", m.Rule.Name)}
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

// lastLacking returns the last of some windows that are not to be filled in, and in which a rule has no point although it
// may have given one, or 0. What a metric's only rule has recorded under other labels counts as its own.
func (r *Replay) lastLacking(ctx context.Context, rec Member, known holes, whole grid) (last int64, _ error) {
	selector := fmt.Sprintf("{__name__=%q}", rec.Rule.Name)
	if r.Namesakes[rec.Rule.Name] {
		selector = rec.Rule.Selector()
	}
	sound, _ := known.after(rec, whole)
	first, err := r.inUnexpiredParts(ctx, rec, sound, func(part grid, given results) error {
		empty, err := r.emptyWindows(ctx, selector, part)
		for _, at := range empty {
			if len(given[at]) > 0 {
				last = at
			}
		}
		return err
	})
	if last != 0 || err != nil {
		return last, err
	}
	return r.lastUnrecorded(ctx, rec.Rule, selector, grid{whole.first, min(whole.last, first-1), whole.step})
}

// lastUnrecorded returns the last of a recording rule's windows in which a selector finds no point, or 0.
func (r *Replay) lastUnrecorded(ctx context.Context, rule *rules.Rule, selector string, whole grid) (last int64, _ error) {
	err := inParts(whole, rule, func(part grid) error {
		empty, err := r.emptyWindows(ctx, selector, part)
		if len(empty) > 0 {
			last = empty[len(empty)-1]
		}
		return err
	})
	return last, err
}

// emptyWindows returns the windows in whose interval a selector finds no point.
func (r *Replay) emptyWindows(ctx context.Context, selector string, part grid) (empty []int64, _ error) {
	counts, err := r.stored(ctx, fmt.Sprintf("count(count_over_time(%s[%dms]))", selector, part.step), part)
	for at := part.first; at <= part.last && err == nil; at += part.step {
		if len(counts[at]) == 0 {
			empty = append(empty, at)
		}
	}
	return empty, err
}
