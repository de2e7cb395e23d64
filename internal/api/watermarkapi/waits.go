package watermarkapi

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	surveyInterval = 10 * time.Second
	// Thousands of tenants at once would keep a core from dashboards for a quarter of a second.
	surveyedAtOnce, surveyPause = 100, 300 * time.Millisecond
	// When an outage holds all tenants at once, asking why must not add to it.
	maxExplained = 100

	someWait = "alerts are waiting for data that may still be on its way"
)

// NoteWaits adds to the history when a tenant's watermark begins and ceases to be held, until ctx ends. It watches the
// tenants for which isMine holds, and any other until the end of a wait that it has noted.
func NoteWaits(ctx context.Context, cfg Config, isMine func(*tenant.Tenant) bool, recorder *history.Recorder) error {
	// waiting has the reason for each wait, as it was last noted.
	waiting := map[string]string{}
	for clock.Sleep(ctx, surveyInterval) {
		watched := slices.DeleteFunc(slices.Clone(cfg.Tenants.Tenants()), func(t *tenant.Tenant) bool {
			return waiting[t.ID] == "" && !isMine(t)
		})
		held, reasons := cfg.heldInTurns(ctx, watched), map[string]string{}
		if ctx.Err() != nil {
			break
		}
		// Over several surveys, each of many held tenants gets its turn to be explained.
		rand.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
		asking, cancel := context.WithTimeout(ctx, surveyInterval)
		for i, t := range held {
			reason, detail := cmp.Or(waiting[t.ID], someWait), ""
			if i < maxExplained && asking.Err() == nil {
				if causes := cfg.statusOf(asking, t, cfg.Watermarks.Explain).HeldBy; len(causes) > 0 {
					reason, detail = someWait+": "+causes[0].Summary, " ("+rpc.Anonymize(causes[0].Detail)+")"
				}
			}
			if reasons[t.ID] = reason; reason != waiting[t.ID] {
				recorder.Note(t.ID, history.Waiting, reason+detail)
			}
		}
		cancel()
		for id := range waiting {
			if reasons[id] == "" {
				recorder.Note(id, history.Resumed, "the wait is over, and the windows that waited are being evaluated")
			}
		}
		waiting = reasons
	}
	return nil
}

// heldInTurns is heldAmong for a few tenants at a time.
func (cfg Config) heldInTurns(ctx context.Context, tenants []*tenant.Tenant) (held []*tenant.Tenant) {
	for some := range slices.Chunk(tenants, surveyedAtOnce) {
		held = append(held, cfg.heldAmong(ctx, some)...)
		if len(some) == surveyedAtOnce && !clock.Sleep(ctx, surveyPause) {
			break
		}
	}
	return held
}
