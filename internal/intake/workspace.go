package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
)

// A request's decoded series take over ten times the memory of its batches, and are seldom needed once those are encoded.
// If each request kept its own until its answer, the next would decode into memory that has long left the processor's
// cache. So a request sheds them while it waits. If a leader then asks about a series, the body is decoded again.

// A workspace is the memory in which a request is decoded and sorted. It is pooled.
type workspace struct {
	buffers decode.Buffers
	sorter  sorter
	// largest is as in job.
	largest int
}

// A keptBody is what a job needs in order to decode its request again.
type keptBody struct {
	body  decode.Body
	rules decode.Rules
	// series is the sorter's checksum from the first time.
	series uint64
}

// borrowWorkspace lends a job the memory that it lacks. It must be returned.
func (in *Intake) borrowWorkspace(j *job, expected int) {
	j.workspace = in.workspaces.get(expected)
	j.exchangeWorkspace()
}

func (in *Intake) returnWorkspace(j *job) {
	if w := j.workspace; w != nil {
		j.exchangeWorkspace()
		j.workspace, w.largest = nil, max(w.largest, j.largest)
		in.workspaces.put(w, w.largest)
	}
}

func (j *job) exchangeWorkspace() {
	j.builder.Exchange(&j.workspace.buffers)
	j.sorter, j.workspace.sorter = j.workspace.sorter, j.sorter
}

// keepBody lets a job shed its series later, unless it will need them in any case or they were dear to decode.
func (j *job) keepBody(body *decode.Body, r *request) {
	b := &j.builder
	needsSeries := b.HasMoreParts() || len(b.Exemplars) > 0 || !r.tenant.Layout.Fixed() || r.lacksRepeats
	// Backfill does not wait for a flush, and its series are often new.
	pays := !r.Backfill && len(body.Bytes()) < b.Size()
	if j.mayShed = pays && !needsSeries; j.mayShed {
		j.kept.body.CopyFrom(body)
	}
}

// A shedder is the seriesKeeper of an agent's request.
type shedder struct {
	intake  *Intake
	job     *job
	request *request
}

func (s *shedder) shed() {
	if j := s.job; j.mayShed {
		j.mayShed, j.kept.series = false, j.checksum()
		s.intake.returnWorkspace(j)
	}
}

func (s *shedder) restore(ctx context.Context) error {
	in, j, r := s.intake, s.job, s.request
	r.Task.StepAside() // A request that a leader sends back may wait for the tenant's limits.
	if j.workspace != nil {
		return nil
	}
	err := in.decompress(ctx, &j.kept.body, j, r, r.deadline-in.clock.Mono(), func(plain []byte) error {
		j.base = len(plain)
		defer func() { j.base = 0 }()
		return j.builder.Decode(r.Decoder, plain, j.kept.rules)
	})
	if err != nil {
		return err
	}
	j.sortWithVariants(model.NewHasher(r.tenant.Seed(in.writer.seed), r.tenant.ID), r.tenant.Layout, j.builder.Series, j.hasVariants)
	if j.checksum() != j.kept.series {
		return limits.Refuse(limits.Unavailable, time.Second, "the request was read differently the second time; send it again")
	}
	return nil
}
