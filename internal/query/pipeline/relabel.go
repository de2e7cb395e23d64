package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// Relabel is label_replace or label_join. If it gives two series the same labels at one step, the result is kernel.ErrNeedsEngine,
// so that Prometheus's engine can say so.
type Relabel struct {
	Label, Replacement, Source, Pattern string
	// Joined, unless it is empty, makes it label_join of these labels, with the Replacement between them.
	Joined []string
}

// CanBeStage reports whether a pipeline can run r. Each worker compiles the pattern, so that must be small. And the
// label must not describe the metric, since the plan relies on knowing whether all series have the same one.
func (r *Relabel) CanBeStage() bool {
	return !schema.IsMetadataLabel(r.Label) && regex.Size(r.Pattern, regex.Small) <= regex.Small
}

// A Relabeler applies a Relabel to one series after another. It is not safe for concurrent use.
type Relabeler struct {
	*Relabel
	re         *regex.Regexp
	template   []byte
	references int
	parts      [][]byte
}

// NewRelabeler fails with kernel.ErrNeedsEngine if a label or the pattern is not valid.
func NewRelabeler(r *Relabel) (*Relabeler, error) {
	re, err := regex.Compile(r.Pattern)
	isInvalid := func(name string) bool { return name == "" || !utf8.ValidString(name) }
	if err != nil || isInvalid(r.Label) || slices.ContainsFunc(r.Joined, isInvalid) {
		return nil, kernel.ErrNeedsEngine
	}
	return &Relabeler{Relabel: r, re: re, template: []byte(r.Replacement), references: strings.Count(r.Replacement, "$")}, nil
}

// Apply returns l if the pattern does not match. Otherwise it tells room how many bytes the new labels may take,
// and appends them to dst.
func (r *Relabeler) Apply(ctx context.Context, dst, l model.Labels, room func(bytes int) error) (changed model.Labels, matched bool, _ error) {
	if len(r.Joined) > 0 {
		return r.join(dst, l, func(bytes int) error { return cmp.Or(ctx.Err(), room(bytes)) })
	}
	source := l.Get(r.Source)
	found, err := r.re.Find(ctx, source)
	if err != nil || found == nil {
		return l, false, err
	}
	// Each reference may stand for the whole source. The value is made, and then copied among the labels.
	if err := room(len(l) + len(r.Label) + 2*(len(r.template)+r.references*len(source))); err != nil {
		return nil, false, err
	}
	return kernel.AppendWith(dst, l, r.Label, r.re.Expand(r.template, source, found)), true, nil
}

func (r *Relabeler) join(dst, l model.Labels, room func(bytes int) error) (_ model.Labels, matched bool, _ error) {
	r.parts = r.parts[:0]
	size := 0
	for _, name := range r.Joined {
		part := l.Get(name)
		r.parts = append(r.parts, part)
		size += len(part) + len(r.template)
	}
	if err := room(len(l) + len(r.Label) + 2*size); err != nil {
		return nil, false, err
	}
	return kernel.AppendWith(dst, l, r.Label, bytes.Join(r.parts, r.template)), true, nil
}

func (r *Run) prepareRelabel(s *stageState, relabel *Relabel) (err error) {
	if err := r.memory.Grow(int64(len(relabel.Replacement) + regex.BytesPerStep*regex.Size(relabel.Pattern, regex.Small))); err != nil {
		return err
	}
	s.relabeler, err = NewRelabeler(relabel)
	return err
}

// relabel takes a row's labels through the Relabel that is stage i.
func (w *Worker) relabel(ctx context.Context, i int, l model.Labels, row []float64) (model.Labels, error) {
	// Matching a pattern takes about as long as reading so many points.
	const effort = 50
	s := &w.stages[i]
	l, matched, err := s.relabeler.Apply(ctx, s.labels[:0], l, func(bytes int) error {
		more := max(0, bytes-s.labelBytes)
		s.labelBytes += more
		return w.run.memory.Grow(int64(more))
	})
	if err != nil {
		return nil, err
	}
	if matched {
		s.labels = l
	}
	w.effort += effort + len(l)/16
	return l, w.noteMatch(xxh3.Hash(l)+uint64(i), row, row)
}
