package watermarkapi

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// After a round, its tenant's next waits restFactor times as long as that took, but longestRound from its start at most.
	restFactor   = 3
	longestRound = time.Second
)

// rounds keep the cost of a tenant's status from growing with its callers, which are most when the cluster is in trouble.
// All that wait share the next round. None shares one that has begun, so no answer is older than its question.
type rounds struct {
	waiting singleflight.Group
	// taken has, by a tenant's name, a channel that is closed when its next round may begin.
	taken sync.Map
}

func (r *rounds) share(t *tenant.Tenant, work func() Status) Status {
	key := fmt.Sprint(t.Generation, " ", t.ID)
	status, _, _ := r.waiting.Do(key, func() (any, error) {
		pass := r.awaitTurn(t.ID)
		r.waiting.Forget(key)
		began := time.Now()
		time.AfterFunc(longestRound, pass)
		status := work()
		time.AfterFunc(restFactor*time.Since(began), pass)
		return status, nil
	})
	return status.(Status)
}

func (r *rounds) awaitTurn(id string) (pass func()) {
	own := make(chan struct{})
	for {
		other, isTaken := r.taken.LoadOrStore(id, own)
		if !isTaken {
			return sync.OnceFunc(func() {
				r.taken.Delete(id)
				close(own)
			})
		}
		<-other.(chan struct{})
	}
}
