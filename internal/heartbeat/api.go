package heartbeat

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// BeaconConfig is what a Beacon needs.
type BeaconConfig struct {
	// Name is the URL at which senders reach this intake.
	Name       string
	Partitions int
	Placement  Placement
	Network    Network
	Clock      clock.Clock
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

type Beacon struct{}

func NewBeacon(BeaconConfig) *Beacon                                 { return &Beacon{} }
func (b *Beacon) Run(ctx context.Context) error                      { <-ctx.Done(); return nil }
func (b *Beacon) Goodbye(ctx context.Context)                        {}
func (b *Beacon) Ready() bool                                        { return true }
func (b *Beacon) Begin(t *tenant.Tenant, sender string) Request      { return Request{} }
func (b *Beacon) TurnedAway(tenantID, sender, reason, detail string) {}

// Request is a handle on one write request. The zero Request, for backfill, does nothing.
type Request struct{}

func (r Request) Covers(oldest, newest int64)     {}
func (r Request) Await(ctx context.Context) error { return nil }
func (r Request) Accepted()                       {}
func (r Request) Refused(reason, detail string)   {}
func (r Request) Rejected()                       {}

// RecorderConfig is what a Recorder needs.
type RecorderConfig struct {
	Replicas Replicas
	// Intakes lists the members that have the intake role and have not been removed.
	Intakes func() []peer.ID
	Network Network
	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

type Recorder struct{}

func NewRecorder(RecorderConfig) *Recorder        { return &Recorder{} }
func (r *Recorder) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// MarksConfig is what Marks needs.
type MarksConfig struct {
	Replicas  Replicas
	Placement Placement
	Network   Network
	Clock     clock.Clock
}

// Cause is a reason for delay, and where it applies.
type Cause struct {
	watermark.Cause
	Partition series.Partition
}

type Marks struct{}

func NewMarks(MarksConfig) *Marks { return &Marks{} }
func (m *Marks) Of(ctx context.Context, tenants []*tenant.Tenant) []int64 {
	return make([]int64, len(tenants))
}
func (m *Marks) Explain(ctx context.Context, t *tenant.Tenant) (int64, []Cause) { return 0, nil }
func (m *Marks) Release(ctx context.Context, t *tenant.Tenant) error            { return nil }
