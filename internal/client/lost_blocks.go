package client

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	// LostBlockReason begins the refusal of backfill that cannot be compared with a block of its time, because that is lost.
	LostBlockReason = "lost_block"
	// repairPatience is how long a partition is given to get such a block from another replica.
	repairPatience = 30 * time.Second
)

// LostBlocks keeps one command from waiting for what only an operator can end. The zero value is ready, and it is safe
// for concurrent use.
type LostBlocks struct {
	// since has the time of each partition's first refusal, by the words that name the partition.
	since sync.Map
}

// PassOver takes what Backfill returned for so many points. If a lost block has been refusing points for
// repairPatience, they count as left out, and there is no error to try again for.
func (l *LostBlocks) PassOver(points int64, receipt Receipt, err error) (Receipt, error) {
	refusal, ok := errors.AsType[*Refusal](err)
	if !ok {
		return receipt, err
	}
	detail, isLost := strings.CutPrefix(refusal.Message, LostBlockReason+": ")
	if !isLost {
		return receipt, err
	}
	partition, _, _ := strings.Cut(detail, ":")
	if first, _ := l.since.LoadOrStore(partition, time.Now()); time.Since(first.(time.Time)) < repairPatience {
		return receipt, err
	}
	return Receipt{LeftOut: points, Reason: fmt.Errorf(
		`%w; put the block back or give it up (see "Giving up a lost block" in docs/storage.md), and run this again`, err)}, nil
}
