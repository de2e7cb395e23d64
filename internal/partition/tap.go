package partition

import "github.com/harborlight/tidemark/internal/model"

// A Tap is told of the points that a replica stores, in the order of the log, before the next entry is applied.
type Tap interface {
	// Stored must not block or keep its arguments. The serial number beside a series that was not stored is 0.
	Stored(tenant string, series []model.Series, serials []uint64)
}

// SetTap replaces the replica's tap, which may be nil.
func (r *Replica) SetTap(t Tap) {
	if t == nil {
		r.tap.Store(nil)
	} else {
		r.tap.Store(&t)
	}
}

// tellTap takes the arguments of shard.Shard.AppendBySerial, and the positions that it did not know.
func (r *Replica) tellTap(tenant string, series []model.Series, serials []uint64, unknown []int) {
	tap := r.tap.Load()
	if tap == nil {
		return
	}
	if r.tapped = append(r.tapped[:0], serials...); len(serials) == 0 {
		r.tapped, _ = r.shard.IdentifyWithHistory(tenant, series, r.tapped)
	}
	for _, i := range unknown {
		r.tapped[i] = 0
	}
	(*tap).Stored(tenant, series, r.tapped)
}
