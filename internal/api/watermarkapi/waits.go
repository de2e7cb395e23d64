package watermarkapi

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	surveyInterval = 10 * time.Second
	// When an outage holds all tenants at once, asking why must not add to it.
	maxExplained = 100
)

// NoteWaits adds to the history when a tenant's watermark begins and ceases to be held, until ctx ends. It watches the
// tenants for which isMine holds, and any other until the end of a wait that it has noted.
func NoteWaits(ctx context.Context, cfg Config, isMine func(*tenant.Tenant) bool, recorder *history.Recorder) error {
	waiting := map[string]bool{}
	for clock.Sleep(ctx, surveyInterval) {
		watched := slices.DeleteFunc(slices.Clone(cfg.Tenants.Tenants()), func(t *tenant.Tenant) bool {
			return !waiting[t.ID] && !isMine(t)
		})
		held, explained := map[string]bool{}, 0
		heldTenants := cfg.heldAmong(ctx, watched)
		asking, cancel := context.WithTimeout(ctx, surveyInterval)
		for _, t := range heldTenants {
			if held[t.ID] = true; waiting[t.ID] {
				continue
			}
			detail := "alerts are waiting for data that may still be on its way"
			if explained++; explained <= maxExplained && asking.Err() == nil {
				detail += whyHeld(statusOf(asking, t, cfg.Watermarks.Explain))
			}
			recorder.Note(t.ID, history.Waiting, detail)
		}
		cancel()
		for id := range waiting {
			if !held[id] {
				recorder.Note(id, history.Resumed, "the data is complete again, and the windows that waited are being evaluated")
			}
		}
		waiting = held
	}
	return nil
}

func whyHeld(s Status) string {
	if len(s.HeldBy) == 0 {
		return ""
	}
	return fmt.Sprintf(": %s (%s)", s.HeldBy[0].Summary, rpc.Anonymize(s.HeldBy[0].Detail))
}
