package budget

import (
	"errors"
	"math"
	"sync"
	"time"
)

// historyShare is for the series that only backfill has written. They never have more, so they shut out no live series.
const historyShare = whole / 8

// ErrHistoryFull says that a backfill must wait for a moment.
var ErrHistoryFull = errors.New("a node has all the history that it has room for, and is writing that to its disk")

// historyPromise is the history that has just been allowed, and that no shard counts yet.
type historyPromise struct {
	mu     sync.Mutex
	series float64
	at     time.Duration
}

// historyRoom is how many series of history the node may have in memory.
func (b *Budget) historyRoom() int { return int(historyShare.Of(b.limit) / BytesPerSeries) }

// MustShedHistory reports whether the node, which has some history, should forget all of it now.
func (b *Budget) MustShedHistory(has int, follower Fullness) bool {
	return 2*has >= b.historyRoom() || max(b.Fullness(), follower) >= Tight
}

// MayCreateHistory decides whether the node, which has some history, may create more. It takes the place of MayCreate,
// so that history does not make its tenant the culprit of a shortage. The error is ErrHistoryFull if room is being made.
func (b *Budget) MayCreateHistory(has, series int, follower Fullness) error {
	p := &b.history
	p.mu.Lock()
	defer p.mu.Unlock()
	now := b.clock.Mono()
	p.series, p.at = p.series*math.Exp2(-float64(now-p.at)/float64(promiseHalfLife)), now
	switch has, fullest := has+int(p.series), max(b.Fullness(), follower); {
	// Up to a quarter of the room may be forgotten history that is not worth a snapshot, and waiting for that would not end.
	case has >= b.historyRoom(), 3*has >= b.historyRoom() && fullest >= Tight:
		return ErrHistoryFull
	case fullest >= critical:
		return b.shortageBeside(follower, "it takes no backfill")
	}
	p.series += float64(series)
	return nil
}
