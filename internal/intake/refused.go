package intake

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// refused keeps something of requests that were refused: points from the future, in case the node's date is corrected, and
// the time that was given to lines without one, in case they come again.
type refused struct {
	mu     sync.Mutex
	future []futurePoints
	bytes  int
	times  map[[sha256.Size]byte]int64
}

type futurePoints struct {
	tenant *tenant.Tenant
	series []model.Series
	newest int64
	// date is the wall clock less the monotonic one, as they were refused.
	date time.Duration
}

const mostFutureBytes = 16 << 20

func (in *Intake) dateOffset() time.Duration {
	return time.Duration(in.clock.Now().UnixNano()) - in.clock.Mono()
}

// findFuture decodes the points that a request has beyond its rules.
func (in *Intake) findFuture(plain []byte, j *job, r *request) {
	if r.Backfill || j.builder.Future() == 0 {
		return
	}
	rules := j.kept.rules
	rules.MinT, rules.MaxT, rules.Reserve = rules.MaxT+1, j.builder.Future(), nil
	var b decode.Builder
	defer b.Close()
	if b.Decode(r.Decoder, plain, rules) == nil {
		for _, s := range b.Series {
			r.future = append(r.future, model.Series{Labels: slices.Clone(s.Labels), Points: slices.Clone(s.Points)})
		}
	}
}

// keepFuture precedes their 400.
func (in *Intake) keepFuture(r *request, newest int64) {
	in.refused.mu.Lock()
	defer in.refused.mu.Unlock()
	size := 0
	for i := range r.future {
		size += maxEncodedSize(&r.future[i])
	}
	if in.refused.bytes+size <= mostFutureBytes {
		in.refused.bytes += size
		in.refused.future = append(in.refused.future, futurePoints{r.tenant, r.future, newest, in.dateOffset()})
	}
}

// storeOvertaken stores the points that a jump of the date has covered.
func (in *Intake) storeOvertaken(ctx context.Context) {
	in.refused.mu.Lock()
	defer in.refused.mu.Unlock()
	in.refused.future = slices.DeleteFunc(in.refused.future, func(f futurePoints) bool {
		isCovered := in.dateOffset()-f.date > time.Minute && f.newest <= in.clock.Now().Add(limits.MaxAhead).UnixMilli()
		return isCovered && in.writer.Copy(ctx, f.tenant, f.series) == nil
	})
}

// redate gives undated lines the time that they had when this node last answered them with 503.
func (in *Intake) redate(plain []byte, j *job, r *request) error {
	if !j.builder.Undated() {
		return nil
	}
	r.undated, r.dated = sha256.Sum256(append([]byte(r.Tenant+"\x00"), plain...)), j.kept.rules.Now
	in.refused.mu.Lock()
	at, isKnown := in.refused.times[r.undated]
	delete(in.refused.times, r.undated)
	in.refused.mu.Unlock()
	if !isKnown || r.dated-at > int64(1000*r.tenant.Settings.RetryHorizonSeconds) {
		return nil
	}
	r.dated, j.kept.rules.Now = at, at
	return j.builder.Decode(r.Decoder, plain, j.kept.rules)
}

func (in *Intake) keepTime(r *request, err error) {
	if r.dated == 0 || err == nil || IsFinal(err) {
		return
	}
	in.refused.mu.Lock()
	defer in.refused.mu.Unlock()
	if in.refused.times == nil {
		in.refused.times = map[[sha256.Size]byte]int64{}
	}
	in.refused.times[r.undated] = r.dated
}
