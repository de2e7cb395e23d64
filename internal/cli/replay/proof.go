package replay

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"github.com/harborlight/tidemark/internal/client"
)

// That a rule gives something else today does not prove a record wrong: its input or the record itself may have been
// deleted since, or the point may be a sender's. So the rules are also evaluated before the lost points come back, which
// is the survey. If that reproduces all the records of a series, then what differs afterwards is owed to those points.
// That holds only if the tenant has had the same deletions as the backup, up to the end of the restore.

var (
	errUnproven  = errors.New("some differ from what its rules give, and stay, since a deletion, a sender or an interrupted restore may be the cause")
	errOutdated  = errors.New("some differ from what its rules give, and stay, since their group was edited or deleted in the lost time")
	errInputGone = errors.New("some differ from what its rules give, and stay, since the tenant has deleted points since the backup or the loss, " +
		"or the backup is from before the upgrade was finalized")
)

// A proof says which of a metric's series may be replaced by what its rules give.
type proof struct {
	// reproduced has every series that the survey found stored or that the rules gave then, and whether the two were alike.
	reproduced map[string]bool
	// distrust, unless nil, is why no series may.
	distrust error
}

func (m *Mending) survey(ctx context.Context, metric string) {
	p := m.spans[metric]
	p.reproduced = map[string]bool{}
	end := m.evaluatedThrough(p)
	for s := range m.stretches(ctx, metric, end) {
		if err := s.read(ctx); err != nil {
			p.distrust = cmp.Or(p.distrust, err)
			return
		}
		s.noteReproduced()
	}
}

func (m *Mending) readDeletionSteps(ctx context.Context) (steps uint64, _ error) {
	c := m.replay.Cluster
	err := client.Retry(ctx, patience, nil, func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		answer, err := c.Do(ctx, http.MethodGet, "/admin/tenants/"+url.PathEscape(c.Tenant), nil)
		if err != nil {
			return err
		}
		steps, _ = strconv.ParseUint(answer.Header.Get(client.DeletionStepsHeader), 10, 64) // An older node has no provisional records either.
		return answer.Body.Close()
	})
	return steps, err
}

// checkInputs fails if a deletion has been under way since the survey, other than the mending's own.
func (m *Mending) checkInputs(ctx context.Context) error {
	if steps, err := m.readDeletionSteps(ctx); err != nil || steps != m.deletionSteps {
		return cmp.Or(err, errInputGone)
	}
	return nil
}

func (s *stretch) noteReproduced() {
	for p := range s.stored {
		if _, seen := s.p.reproduced[p.labels]; !seen && p.at >= s.from {
			s.p.reproduced[p.labels] = s.ruled[p.labels]
		}
	}
	for p := range s.differing() {
		s.p.reproduced[p.labels] = false
	}
}

// isOfRules reports whether the rules give a series, with the lost points or without.
func (s *stretch) isOfRules(series string) bool { return s.ruled[series] || s.p.reproduced[series] }

// wantOnlyProven has the stretch want the backup's records, and what is stored wherever the rules' result is not proven to
// be better. It returns why it has kept any of that.
func (s *stretch) wantOnlyProven() (doubt error) {
	covered := map[int64]bool{}
	for p, v := range s.backup {
		s.wanted[p], covered[p.at] = v, true
	}
	for p := range s.differing() {
		if _, isBackedUp := s.backup[p]; isBackedUp || s.isProven(p, covered[p.at]) {
			continue
		}
		doubt = cmp.Or(s.p.distrust, errUnproven)
		delete(s.wanted, p)
		if v, isStored := s.stored[p]; isStored {
			s.wanted[p] = v
		}
	}
	return doubt
}

// isProven takes a place that the backup lacks, and whether the backup has other records of that window.
func (s *stretch) isProven(p place, isCovered bool) bool {
	_, isGiven := s.wanted[p]
	if s.p.distrust != nil || (isGiven && isCovered) {
		return false
	}
	reproduced, seen := s.p.reproduced[p.labels]
	return reproduced || (!seen && isGiven)
}
