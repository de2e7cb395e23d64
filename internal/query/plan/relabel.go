package plan

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// labelReplace is label_replace.
type labelReplace struct {
	in                                  node
	label, replacement, source, pattern string
}

func (r *labelReplace) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := r.in.evaluate(e)
	if err != nil {
		return nil, err
	}
	re, err := regex.Compile(r.pattern)
	if err != nil || !model.UTF8Validation.IsValidLabelName(r.label) {
		return nil, kernel.ErrNeedsEngine // for the engine's error
	}
	template := []byte(r.replacement)
	references := strings.Count(r.replacement, "$")
	for i, row := range rows {
		source := row.Labels.Get(r.source)
		found, err := re.Find(e.ctx, source)
		if err != nil {
			return nil, err
		}
		if found == nil {
			continue
		}
		// Each reference may stand for the whole source. The value is made, and then copied among the labels.
		if err := e.grow(len(r.label) + 2*(len(template)+references*len(source))); err != nil {
			return nil, err
		}
		rows[i].Labels = with(row.Labels, r.label, re.Expand(template, source, found))
	}
	return e.distinct(rows)
}

// with returns a copy of l in which a label has the given value. An empty value removes it.
func with(l series.Labels, name string, value []byte) (changed series.Labels) {
	for n, v := range l.All() {
		if string(n) >= name && len(value) > 0 {
			changed = series.AppendLabel(changed, []byte(name), value)
			value = nil
		}
		if string(n) != name {
			changed = series.AppendLabel(changed, n, v)
		}
	}
	if len(value) > 0 {
		changed = series.AppendLabel(changed, []byte(name), value)
	}
	return changed
}

// without differs from a Grouping in keeping the metric's name.
func without(l series.Labels, names ...string) (rest series.Labels) {
	for name, value := range l.All() {
		if !slices.Contains(names, string(name)) {
			rest = series.AppendLabel(rest, name, value)
		}
	}
	return rest
}

func dropName(l series.Labels) series.Labels { return kernel.Grouping{Without: true}.Append(nil, l) }
