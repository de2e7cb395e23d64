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
	// Thousands of tenants at once would keep a core from dashboards for a quarter of a second.
	surveyedAtOnce, surveyPause = 100, 400 * time.Millisecond
	// When an outage holds all tenants at once, asking why must not add to it.
	maxExplained = 100
)

// NoteWaits adds to the history when a tenant's watermark begins and ceases to be held, until ctx ends. It watches the
// tenants for which isMine holds, and any other until the end of a wait that it has noted.
func NoteWaits(ctx context.Context, cfg Config, isMine func(*tenant.Tenant) bool, recorder *history.Recorder) error {
	s := waitSurvey{Config: cfg, recorder: recorder, waiting: map[string]bool{}}
	for clock.Sleep(ctx, surveyInterval) {
		watched := slices.DeleteFunc(slices.Clone(cfg.Tenants.Tenants()), func(t *tenant.Tenant) bool {
			return !s.waiting[t.ID] && !isMine(t)
		})
		s.held, s.explained = map[string]bool{}, 0
		for some := range slices.Chunk(watched, surveyedAtOnce) {
			s.lookAt(ctx, some)
			if len(some) == surveyedAtOnce && !clock.Sleep(ctx, surveyPause) {
				return nil
			}
		}
		s.waiting = s.held
	}
	return nil
}

// A waitSurvey is one look at all the watched tenants.
type waitSurvey struct {
	Config
	recorder *history.Recorder
	// waiting has the tenants that the last survey found held, and held those that this one has so far.
	waiting, held map[string]bool
	explained     int
}

func (s *waitSurvey) lookAt(ctx context.Context, tenants []*tenant.Tenant) {
	ctx, cancel := context.WithTimeout(ctx, surveyInterval)
	defer cancel()
	for _, t := range s.heldAmong(ctx, tenants) {
		if s.held[t.ID] = true; s.waiting[t.ID] {
			continue
		}
		detail := "alerts are waiting for data that may still be on its way"
		if s.explained++; s.explained <= maxExplained && ctx.Err() == nil {
			detail += whyHeld(statusOf(ctx, t, s.Watermarks.Explain))
		}
		s.recorder.Note(t.ID, history.Waiting, detail)
	}
	for _, t := range tenants {
		if s.waiting[t.ID] && !s.held[t.ID] {
			s.recorder.Note(t.ID, history.Resumed, "the data is complete again, and the windows that waited are being evaluated")
		}
	}
}

func whyHeld(s Status) string {
	if len(s.HeldBy) == 0 {
		return ""
	}
	return fmt.Sprintf(": %s (%s)", s.HeldBy[0].Summary, rpc.Anonymize(s.HeldBy[0].Detail))
}
