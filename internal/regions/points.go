package regions

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has how a standby stores points, and asks for those that no tap has.

const (
	// copiesAtOnce is how many partitions one share reads at a time.
	copiesAtOnce = 4
	// writesAtOnce is high since each mostly waits for a flush.
	writesAtOnce, seriesPerWrite = 256, 8192
	// A write or a copy is given up for this round once it has failed so often in a row.
	mostTries, retryAfter = 4, 250 * time.Millisecond
)

// storePage stores the points of the tenants that it is given.
func (p *peer) storePage(ctx context.Context, page []byte, tenantOf func(id string) *tenant.Tenant) error {
	all, err := decodePage(page)
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	for id, series := range all {
		if t := tenantOf(id); t != nil {
			for some := range slices.Chunk(series, seriesPerWrite) {
				writes.Go(func() error { return p.write(ctx, t, some) })
			}
		}
	}
	return writes.Wait()
}

func (p *peer) write(ctx context.Context, was *tenant.Tenant, series []model.Series) error {
	for tries := 1; ; tries++ {
		t, ok := p.cfg.Catalog.Tenant(was.ID)
		if !ok || t.Generation != was.Generation || !(t.Region.Standby || t.HasGap()) {
			return fmt.Errorf("tenant %s: %w", was.ID, errGone)
		}
		err := p.cfg.Write(ctx, t, series)
		if err == nil {
			break
		} else if tries == mostTries || !clock.Sleep(ctx, retryAfter<<tries) {
			return fmt.Errorf("this cluster cannot store the points of tenant %s: %w", t.ID, err)
		}
	}
	points := 0
	for i := range series {
		points += len(series[i].Points) + len(series[i].Histograms)
	}
	p.copied.Add(float64(points))
	return nil
}

// copyAll copies stored points, and returns why it could not for each partition that has failed.
func (p *peer) copyAll(ctx context.Context, wants map[model.Partition][]wanted, tenants map[string]*tenant.Tenant) map[model.Partition]error {
	failed := map[model.Partition]error{}
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(copiesAtOnce)
	for from, own := range wants {
		all.Go(func() error {
			if err := p.copy(ctx, from, own, tenants); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed[from] = fmt.Errorf("copying partition %d of the other cluster: %w", from, err)
			}
			return nil
		})
	}
	_ = all.Wait() // None fails.
	return failed
}

// copy goes on at another replica after a failure, with the first tenant that it has not got whole.
func (p *peer) copy(ctx context.Context, from model.Partition, all []wanted, tenants map[string]*tenant.Tenant) error {
	for turn, tries := 0, 1; ; turn, tries = turn+1, tries+1 {
		done, err := p.read(ctx, copyRequest{Cluster: p.id, Partition: from, Wanted: all, Cursor: cursor{Turn: turn}}, tenants)
		if all = all[done:]; done > 0 {
			tries = 0
		}
		if err == nil || tries == mostTries || !clock.Sleep(ctx, retryAfter) {
			return err
		}
	}
}

func (p *peer) read(ctx context.Context, r copyRequest, tenants map[string]*tenant.Tenant) (done int, _ error) {
	for count := len(r.Wanted); done < count; {
		var answer copyAnswer
		pages, err := p.ask(ctx, CopyPath, copyTimeout, r, &answer)
		for i := 0; err == nil && i < len(pages); i++ {
			err = p.storePage(ctx, pages[i], func(id string) *tenant.Tenant { return tenants[id] })
		}
		if err != nil {
			return done, err
		}
		done, r.Wanted, r.Cursor = min(max(answer.Done, done), count), nil, answer.Cursor
	}
	return done, nil
}
