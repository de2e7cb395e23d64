package pagerapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/notify/pager"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// maxSilenceBytes bounds one silence: its matchers, its author and its comment.
const maxSilenceBytes = 16 << 10

// The states of a silence, in the order in which they are listed.
const (
	active  = "active"
	pending = "pending"
	expired = "expired"
)

// A Silence is as in Alertmanager's API.
type Silence struct {
	ID        string    `json:"id,omitempty"`
	Matchers  []Matcher `json:"matchers"`
	StartsAt  Time      `json:"startsAt"`
	EndsAt    Time      `json:"endsAt"`
	UpdatedAt Time      `json:"updatedAt,omitzero"`
	CreatedBy string    `json:"createdBy"`
	Comment   string    `json:"comment"`
	Status    struct {
		State string `json:"state"`
	} `json:"status,omitzero"`
}

// A Matcher is one of a silence's. IsEqual is true if it is left out.
type Matcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
	IsEqual *bool  `json:"isEqual"`
}

func stateOf(s *pagerstate.Silence, now int64) string {
	switch {
	// The node that expired it may have a clock that is a little ahead of this one's.
	case s.EndsAt <= max(now, s.UpdatedAt):
		return expired
	case s.StartsAt > max(now, s.UpdatedAt):
		return pending
	}
	return active
}

func describeSilence(s *pagerstate.Silence, now int64) Silence {
	d := Silence{
		ID: s.Id, StartsAt: timeOf(s.StartsAt), EndsAt: timeOf(s.EndsAt), UpdatedAt: timeOf(s.UpdatedAt), CreatedBy: s.CreatedBy, Comment: s.Comment,
	}
	d.Status.State = stateOf(s, now)
	for _, m := range s.Matchers {
		d.Matchers = append(d.Matchers, Matcher{Name: m.Name, Value: m.Value, IsRegex: m.Regex, IsEqual: new(!m.Negated)})
	}
	return d
}

func (a api) silences(r *request) ([]*pagerstate.Silence, error) {
	if _, err := a.source(r); err != nil {
		return nil, err
	}
	state, err := a.read(r, false)
	return state.GetSilences(), err
}

func (a api) silence(r *request, id string) (*pagerstate.Silence, error) {
	all, err := a.silences(r)
	if err != nil && !errors.Is(err, pager.ErrNotConfigured) {
		return nil, err
	}
	if i := slices.IndexFunc(all, func(s *pagerstate.Silence) bool { return s.Id == id }); i >= 0 {
		return all[i], nil
	}
	return nil, refuse(http.StatusNotFound, "there is no such silence")
}

// listSilences gives the silences that have each filter among their matchers, or whose matchers' values the filters accept as labels.
func (a api) listSilences(r *request) error {
	filter, err := parseFilter(r)
	if err != nil {
		return err
	}
	all, err := a.silences(r)
	if err != nil {
		return r.orEmpty(err)
	}
	now := a.Pagers.Now()
	listed := []Silence{}
	err = a.Pagers.InTurns(r.ctx, r.tenant, false, func(ctx context.Context) error {
		for _, s := range all {
			values := map[string]string{}
			for _, m := range s.Matchers {
				values[m.Name] = m.Value
			}
			if filter.Accepts(ctx, fromMap(values)) || filter.IsPartOf(s.Matchers) {
				listed = append(listed, describeSilence(s, now))
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	states := []string{active, pending, expired}
	slices.SortFunc(listed, func(a, b Silence) int {
		return cmp.Or(slices.Index(states, a.Status.State)-slices.Index(states, b.Status.State), a.EndsAt.Compare(b.EndsAt.Time), cmp.Compare(a.ID, b.ID))
	})
	return r.answer(listed)
}

func (a api) getSilence(r *request) error {
	s, err := a.silence(r, r.PathValue("id"))
	if err != nil {
		return err
	}
	return r.answer(describeSilence(s, a.Pagers.Now()))
}

func (a api) expireSilence(r *request) error {
	s, err := a.silence(r, r.PathValue("id"))
	if now := a.Pagers.Now(); err == nil && stateOf(s, now) != expired {
		return a.putSilences(r, endedAt(s, now))
	}
	return err
}

func endedAt(s *pagerstate.Silence, now int64) *pagerstate.Silence {
	s = proto.CloneOf(s)
	s.StartsAt = min(s.StartsAt, now)
	s.EndsAt = now
	s.UpdatedAt = max(now, s.UpdatedAt+1)
	return s
}

// postSilence creates a silence, or edits the one whose ID is given. As in Alertmanager, an edit that would change what the
// silence has muted so far expires it, and creates another.
func (a api) postSilence(r *request) error {
	var posted Silence
	if err := r.decode(&posted); err != nil {
		return err
	}
	now := a.Pagers.Now()
	s, err := posted.stored(r.ctx, now)
	if err != nil {
		return err
	}
	// amtool begins a silence at once by naming its own time. After a step forwards that is ahead of now. The request may have
	// waited for its turn or its body, and its client may have read the clock before that wait or after it.
	meansNow := a.SteppedTo(s.StartsAt) || a.SteppedTo(s.StartsAt+time.Since(r.arrived).Milliseconds())
	if meansNow {
		s.StartsAt = now
	}
	var old *pagerstate.Silence
	if posted.ID == "" {
		_, err = a.source(r)
	} else {
		old, err = a.silence(r, posted.ID)
	}
	if err != nil {
		return err
	}
	// An edit that keeps the stored start says nothing of the client's clock.
	if start := posted.StartsAt.or(now); !meansNow && start != old.GetStartsAt() && a.IsWithinStep(start) {
		return refuse(http.StatusServiceUnavailable, "this node's clock has stepped, and the cluster has not followed, so it cannot tell "+
			"whether startsAt is in the past or the future. To mute at once, leave out startsAt, as `tidemark silence add` and the UI do. "+
			"Otherwise try again when the clocks agree, or at another node")
	}
	changes := []*pagerstate.Silence{s}
	switch {
	case old == nil || stateOf(old, now) == expired:
	case !slices.EqualFunc(old.Matchers, s.Matchers, func(a, b *pagerstate.Matcher) bool { return proto.Equal(a, b) }),
		stateOf(old, now) == active && s.StartsAt > now:
		changes = append(changes, endedAt(old, now))
	default:
		s.Id = old.Id
		s.UpdatedAt = max(now, old.UpdatedAt+1)
		if stateOf(old, now) == active {
			s.StartsAt = old.StartsAt
		}
	}
	if err := a.putSilences(r, changes...); err != nil {
		return err
	}
	rest.Describe(r.Request, "silence", s.Id)
	return r.answer(map[string]string{"silenceID": s.Id})
}

// stored returns a new silence.
func (posted Silence) stored(ctx context.Context, now int64) (*pagerstate.Silence, error) {
	s := &pagerstate.Silence{
		Id: uuid.NewString(), StartsAt: max(posted.StartsAt.or(now), now), EndsAt: posted.EndsAt.or(0), UpdatedAt: now,
		CreatedBy: posted.CreatedBy, Comment: posted.Comment,
	}
	for _, m := range posted.Matchers {
		if m.Name == "" {
			return nil, refuse(http.StatusBadRequest, "each matcher needs a name")
		}
		s.Matchers = append(s.Matchers, &pagerstate.Matcher{Name: m.Name, Value: m.Value, Regex: m.IsRegex, Negated: m.IsEqual != nil && !*m.IsEqual})
	}
	if proto.Size(s) > maxSilenceBytes {
		return nil, refuse(http.StatusBadRequest, "a silence may have %d bytes at most", maxSilenceBytes)
	}
	matchers, err := match.Compile(s.Matchers)
	negated := slices.ContainsFunc(s.Matchers, func(m *pagerstate.Matcher) bool { return m.Negated })
	switch {
	case err != nil:
		return nil, refuse(http.StatusBadRequest, "%v", err)
	case !negated && matchers.Accepts(ctx, nil):
		return nil, refuse(http.StatusBadRequest, "a silence needs at least one matcher that does not match the empty string")
	case s.EndsAt <= s.StartsAt:
		return nil, refuse(http.StatusBadRequest, "a silence's endsAt must be in the future, and after its startsAt")
	}
	s.CompiledBytes = int64(matchers.Bytes())
	return s, nil
}

func (a api) putSilences(r *request, silences ...*pagerstate.Silence) error {
	result, err := a.Pagers.Put(r.ctx, r.tenant, nil, silences)
	if err == nil && result.RefusedSilences > 0 {
		return refuse(http.StatusBadRequest, "the pager has no room for another silence: a tenant may have %d, of %d bytes in all; expire some",
			pagerstate.MaxSilences, pagerstate.MaxSilenceBytes)
	}
	return err
}
