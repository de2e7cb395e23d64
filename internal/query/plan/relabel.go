package plan

import (
	"regexp"
	"slices"

	"github.com/prometheus/common/model"

	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// replaced is label_replace.
type replaced struct {
	in                                  node
	label, replacement, source, pattern string
}

func (r *replaced) evaluate(e *evaluation) ([]kernel.Row, error) {
	re, err := regexp.Compile("^(?s:" + r.pattern + ")$")
	if err != nil || !model.UTF8Validation.IsValidLabelName(r.label) {
		return nil, kernel.ErrIrregular // for the engine's error
	}
	rows, err := r.in.evaluate(e)
	if err != nil {
		return nil, err
	}
	for i, row := range rows {
		source := row.Labels.Get(r.source)
		if found := re.FindSubmatchIndex(source); found != nil {
			value := re.Expand(nil, []byte(r.replacement), source, found)
			if err := e.grow(len(r.label) + len(value)); err != nil {
				return nil, err
			}
			rows[i].Labels = with(row.Labels, r.label, value)
		}
	}
	return distinct(rows)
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

func nameless(l series.Labels) series.Labels { return kernel.Grouping{Without: true}.Append(nil, l) }
