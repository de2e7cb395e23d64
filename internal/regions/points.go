package regions

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a standby stores points, and asks for those that no tap has.

const (
	// writesAtOnce is high since each mostly waits for a flush.
	writesAtOnce, seriesPerWrite = 256, 8192
	// A write or a copy is given up for now once it has failed so often in a row.
	mostTries, retryAfter = 4, 250 * time.Millisecond
	// liveTimeout is how long one tenant's points may hold up a round. It outlasts an election.
	liveTimeout = 4 * time.Second
	// memoryHolder is no tenant's name.
	memoryHolder = "/standby"
)

// A target stores the points of some tenants, and passes over those of any other. It is safe for concurrent use.
type target struct {
	*peer
	tenants map[string]*tenant.Tenant
	// isLive says that the points are a round's.
	isLive bool
	// keeps, if set, takes the points out of a tenant's series that are not to be stored.
	keeps func(*tenant.Tenant, []model.Series) []model.Series

	mu sync.Mutex
	// failed has why a tenant lacks some of its points. It is given no more of them.
	failed map[string]error
}

func (to *target) fail(id string, err error) {
	to.mu.Lock()
	defer to.mu.Unlock()
	if to.failed == nil {
		to.failed = map[string]error{}
	}
	to.failed[id] = cmp.Or(to.failed[id], err)
}

func (to *target) hasFailed(id string) bool {
	to.mu.Lock()
	defer to.mu.Unlock()
	return to.failed[id] != nil
}

// store returns an error only for what concerns the whole page.
func (to *target) store(ctx context.Context, page []byte) error {
	size, _ := s2.DecodedLen(page) // decodePage says what is wrong.
	waiting, cancel := context.WithTimeout(ctx, copyTimeout/2)
	defer cancel()
	_, give, err := takeMemory(waiting, to.cfg.Memory.Writes, budget.Holder{Tenant: memoryHolder, Backfill: !to.isLive}, int64(size)*bytesPerPageByte)
	if err != nil {
		return err
	}
	defer give()
	all, err := decodePage(page)
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	for id, series := range all {
		t := to.tenants[id]
		if t == nil {
			continue
		} else if to.keeps != nil {
			series = to.keeps(t, series)
		}
		for some := range slices.Chunk(series, seriesPerWrite) {
			writes.Go(func() error {
				if err := to.write(ctx, t, some); err != nil {
					to.fail(id, fmt.Errorf("this cluster cannot store the points of tenant %s: %w", id, err))
				}
				return nil
			})
		}
	}
	return writes.Wait()
}

// write stamps the points with an epoch that the tenant had during this run, so that they do not outlive a later run's deletion.
func (to *target) write(ctx context.Context, was *tenant.Tenant, series []model.Series) error {
	pause := retryAfter
	if to.isLive {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, liveTimeout)
		defer cancel()
		pause /= 16
	}
	for tries := 1; !to.hasFailed(was.ID); tries++ {
		t, ok := to.cfg.Catalog.Tenant(was.ID)
		if !ok || t.Generation != was.Generation || t.Region.Term != was.Region.Term || !(t.Region.Standby || t.HasGap()) {
			return errGone
		} else if !to.isRunning() {
			return catalog.ErrOtherRun
		}
		err := to.cfg.Write(ctx, t, series)
		if err == nil {
			to.count(series)
			break
		} else if tries == mostTries || !clock.Sleep(ctx, pause<<tries) {
			return err
		}
	}
	return nil
}

func (p *peer) count(series []model.Series) {
	points := 0
	for i := range series {
		points += len(series[i].Points) + len(series[i].Histograms)
	}
	p.copied.Add(float64(points))
}

// copyAll copies stored points from several partitions.
func (to *target) copyAll(ctx context.Context, wants map[model.Partition][]wanted) {
	var all errgroup.Group
	all.SetLimit(quickCopies)
	for from, own := range wants {
		all.Go(func() error {
			to.copy(ctx, from, slices.Clone(own))
			return nil
		})
	}
	_ = all.Wait() // None fails.
}

// copy goes on at another replica after a failure, with the first tenant that it has not got whole. It leaves a tenant whose points
// cannot be stored for the next.
func (to *target) copy(ctx context.Context, from model.Partition, all []wanted) {
	for turn, tries := 0, 1; ; turn, tries = turn+1, tries+1 {
		if all = slices.DeleteFunc(all, func(w wanted) bool { return to.hasFailed(w.Tenant) }); len(all) == 0 {
			return
		}
		done, err := to.read(ctx, copyRequest{Cluster: to.id, Partition: from, Wanted: all, Cursor: cursor{Turn: turn}, Bytes: to.cfg.copyBytes()})
		if all = all[done:]; done > 0 || err == nil {
			tries = 0
		}
		if err != nil && (tries == mostTries || !clock.Sleep(ctx, retryAfter)) {
			for _, w := range all {
				to.fail(w.Tenant, fmt.Errorf("copying partition %d of the other cluster: %w", from, err))
			}
		}
	}
}

// read returns how many of the wanted it has got whole. It stops early, and without an error, at a tenant that has failed.
func (to *target) read(ctx context.Context, r copyRequest) (done int, err error) {
	all := r.Wanted
	for err == nil && done < len(all) && !to.hasFailed(all[done].Tenant) {
		var answer copyAnswer
		pages, failure := to.ask(ctx, CopyPath, copyTimeout, r, &answer)
		if failure != nil {
			return done, failure
		}
		r.Wanted, r.Cursor = nil, answer.Cursor
		for i := 0; err == nil && i < len(pages); i++ {
			err = to.store(ctx, pages[i])
		}
		if err == nil {
			done = min(max(answer.Done, done), len(all))
		}
	}
	if r.Abandons = true; done < len(all) && r.Wanted == nil {
		_, _ = to.ask(ctx, CopyPath, answerPatience, r, new(copyAnswer)) // Otherwise the other cluster keeps it for a while.
	}
	return done, err
}
