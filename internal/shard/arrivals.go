package shard

import (
	"iter"
	"math"

	"github.com/harborlight/tidemark/internal/model"
)

// An Arrival is what every replica knows of how a running series was last written.
type Arrival = struct {
	Tenant string
	// Via is its source, and Roams says that it often changes that.
	Via   uint32
	Roams bool
	// At is the start of the second of the write. The series' newest point was then from LeastAge to MostAge old.
	At, LeastAge, MostAge int64
}

// Arrivals yields one for each running series of some tenants that has been written since a time. The caller must not
// use the shard meanwhile.
func (sh *Shard) Arrivals(since int64, wanted func(tenant string) bool) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		sh.mu.RLock()
		defer sh.mu.RUnlock()
		names := make([]string, len(sh.tenantsByNumber))
		for name, t := range sh.tenants {
			if wanted(name) {
				names[t.number] = name
			}
		}
		for _, rec := range sh.table.All() {
			if rec.At < seconds(since) || names[rec.Tenant] == "" || rec.Forgotten() || !rec.Running() {
				continue
			}
			earliest, latest, known := rec.Lifetime.End()
			if !known {
				continue
			}
			w := Arrival{Tenant: names[rec.Tenant], Via: rec.Via &^ model.SourceMayDrop, Roams: rec.Roams(), At: int64(rec.At) * 1000}
			w.LeastAge, w.MostAge = w.At-latest, w.At-earliest
			if rec.Lag < math.MaxUint8 {
				w.MostAge = min(w.MostAge, int64(rec.Lag)*1000)
			}
			if !yield(w) {
				return
			}
		}
	}
}
