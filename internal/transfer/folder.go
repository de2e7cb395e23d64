package transfer

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/transfer/promdir"
)

// FolderParts returns the parts of a Prometheus data folder: those of its blocks, oldest first, and then its
// write-ahead log.
func FolderParts(f *promdir.Folder, sel Selection) (parts []Part) {
	for _, b := range f.Blocks {
		read := func(ctx context.Context, s Span, yield func(*promql.Series) error) error {
			return b.Read(ctx, sel.filter(s), yield)
		}
		for s := range (Span{max(sel.MinT, b.MinTime), min(sel.MaxT, b.MaxTime-1)}).cut() {
			parts = append(parts, Part{Span: s, Origin: "block " + b.ULID, read: read})
		}
	}
	if f.HasLog() {
		read := func(ctx context.Context, s Span, yield func(*promql.Series) error) error {
			return f.ReadLog(ctx, sel.filter(s), yield)
		}
		parts = append(parts, Part{Span: sel.Span, Origin: "the write-ahead log", read: read})
	}
	return parts
}

func (sel Selection) filter(s Span) promdir.Filter {
	return promdir.Filter{MinT: s.MinT, MaxT: s.MaxT, Matches: func(ls labels.Labels) bool {
		return !slices.ContainsFunc(sel.Matchers, func(m *labels.Matcher) bool { return !m.Matches(ls.Get(m.Name)) })
	}}
}

// CheckFolder returns an error if two of a selection's series would become one on their way to a cluster. It returns
// the external labels that some series hide by their own, and by which they could meet the series of another import.
func CheckFolder(ctx context.Context, f *promdir.Folder, sel Selection, to *Backfill) (hidden []string, _ error) {
	if err := f.CheckDropped(ctx, sel.filter(sel.Span).Matches); err != nil {
		return nil, err
	}
	hidden, err := f.HiddenLabels(ctx, to.Labels)
	if len(hidden) == 0 || f.ExportLabels {
		return nil, err
	}
	return hidden, f.CheckApart(ctx, to.Labels, sel.filter(sel.Span).Matches)
}

// FolderHasEarlier reports whether a folder has a point of a selection's series from before its span.
func FolderHasEarlier(ctx context.Context, f *promdir.Folder, sel Selection) (bool, error) {
	earlier := sel.filter(Span{math.MinInt64, sel.MinT - 1})
	var err error
	for _, b := range f.Blocks {
		if err == nil && b.MinTime < sel.MinT {
			err = b.Read(ctx, earlier, stopAtAPoint)
		}
	}
	if err == nil {
		err = f.ReadLog(ctx, earlier, stopAtAPoint)
	}
	if errors.Is(err, errFound) || errors.Is(err, promdir.ErrUnnamed) {
		return true, nil
	}
	return false, err
}

// Blocks is a Sink that writes each part as one of Prometheus's blocks, in the folder that it names. The parts must
// yield their series in order, as those of a Remote do.
type Blocks string

// Take implements Sink.
func (folder Blocks) Take(ctx context.Context, p Part) (points int64, rejection, err error) {
	points, err = promdir.WriteBlock(ctx, string(folder), func(yield func(*promql.Series) error) error { return p.read(ctx, p.Span, yield) })
	return points, nil, err
}
