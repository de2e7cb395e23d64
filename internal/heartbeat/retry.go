package heartbeat

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A request that failed is no trouble once its retry has been stored. The retry may come through any intake, and
// usually before the partitions know of the failure. So each intake remembers the requests that it has just accepted,
// the leaders' acks list those that they await, and the intake's next heartbeat reports the ones in both.

const (
	// acceptedMemory is long enough for a failure's hold to reach a leader, and for that leader's ack to come back.
	acceptedMemory = 4 * second
	// maxAwaited bounds the requests that one ack lists. The troubles of the others run out in time.
	maxAwaited = 1024
	// maxPrefix bounds the bytes of a body that are hashed.
	maxPrefix = 1024
)

// firstPointKey knows a request by its tenant and its first point, which even an upload that was cut short may have delivered.
func firstPointKey(tenant string, batch []model.Series) uint64 {
	if len(batch) == 0 {
		return 0
	}
	var at int64
	if first := &batch[0]; len(first.Points) > 0 {
		at = first.Points[0].T
	} else if len(first.Histograms) > 0 {
		at = first.Histograms[0].T
	}
	var timestamp [8]byte
	binary.LittleEndian.PutUint64(timestamp[:], uint64(at))
	return xxh3.HashSeed(timestamp[:], xxh3.HashSeed(batch[0].Labels, xxh3.HashString(tenant)))
}

// PrefixOf returns the bytes by which a body of the given length is known if it is cut short before its
// first point can be decoded: its first half, or a kibibyte. It returns nil if fewer have arrived.
func PrefixOf(body []byte, length int64) []byte {
	n := min(length/2, maxPrefix)
	if n <= 0 || int64(len(body)) < n {
		return nil
	}
	return body[:n]
}

// retries is an intake's part in this. It is pure, and not safe for concurrent use.
type retries struct {
	// accepted has the requests of each second, the latest last.
	accepted [acceptedMemory/second + 1][]watermark.Retry
	second   int64
	awaited  map[uint64]bool
}

func (r *retries) accept(u watermark.Retry, now int64) {
	r.age(now)
	latest := &r.accepted[len(r.accepted)-1]
	*latest = append(*latest, u)
}

// forget keeps an accepted request from passing for its own retry.
func (r *retries) forget(u watermark.Upload) {
	for i, some := range r.accepted {
		if at := slices.IndexFunc(some, func(a watermark.Retry) bool { return a.Upload == u }); at >= 0 {
			r.accepted[i] = slices.Delete(some, at, at+1)
			return
		}
	}
}

// age reuses the oldest list for each second that has begun.
func (r *retries) age(now int64) {
	for range min(max(now/second-r.second, 0), int64(len(r.accepted))) {
		oldest := r.accepted[0]
		copy(r.accepted[:], r.accepted[1:])
		r.accepted[len(r.accepted)-1] = oldest[:0]
	}
	r.second = now / second
}

func (r *retries) await(keys []uint64) {
	for _, key := range keys {
		if r.awaited == nil {
			r.awaited = map[uint64]bool{}
		}
		r.awaited[key] = true
	}
}

// stored returns the accepted requests that acks have listed since the last call.
func (r *retries) stored(now int64) (uploads []watermark.Retry) {
	r.age(now)
	if len(r.awaited) == 0 {
		return nil
	}
	for _, u := range slices.Concat(r.accepted[:]...) {
		if (r.awaited[u.Key] || r.awaited[u.Prefix]) && len(uploads) < maxAwaited {
			uploads = append(uploads, u)
		}
	}
	r.awaited = nil
	return uploads
}
