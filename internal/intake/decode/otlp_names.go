package decode

import (
	"bytes"
	"slices"

	"github.com/prometheus/otlptranslator"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Translation says what OTLP's names and resources become. The zero value keeps all names, and promotes all attributes.
type Translation struct {
	Strategy otlptranslator.TranslationStrategyOption
	// PromotesSome says that of a resource's attributes, only job, instance and Promoted label its series.
	PromotesSome bool
	Promoted     []string
	// OldLabels gives series the labels that release 0.3.0 gave them, for a tenant without otlp_exact_labels.
	OldLabels bool
}

// TranslationOf returns the one that a tenant has chosen.
func TranslationOf(t *tenant.Tenant) Translation {
	s := &t.Settings
	return Translation{
		OldLabels:    !s.OTLPExactLabels,
		Strategy:     otlptranslator.TranslationStrategyOption(s.OTLPTranslationStrategy),
		PromotesSome: !slices.Contains(s.OTLPPromoteResourceAttributes, tenant.AllAttributes),
		Promoted:     s.OTLPPromoteResourceAttributes,
	}
}

// A translator gives one request's metrics and labels the names that Prometheus would.
type translator struct {
	b       *Builder
	metrics otlptranslator.MetricNamer
	// escaped has the names of labels, by the names that they were sent with.
	escaped map[string][]byte
	// spellings has a hash of the names that each series was sent with, by a hash of the labels that it has now.
	spellings map[uint64]uint64
}

// The memory that an entry of each of a translator's maps takes, besides its text.
const bytesPerEscaped, bytesPerSpelling = 96, 40

func newTranslator(b *Builder) *translator {
	strategy := b.rules.Translation.Strategy
	if !strategy.ShouldEscape() && !strategy.ShouldAddSuffixes() {
		return nil
	}
	return &translator{b, otlptranslator.NewMetricNamer("", strategy), map[string][]byte{}, map[uint64]uint64{}}
}

// labels renames and sorts attributes. Those that get one name have their values joined by semicolons, as in Prometheus.
func (t *translator) labels(a *attributes) { t.rename(a, false) }

// promotedLabels is labels for a resource, which often has one attribute in two spellings. Prometheus keeps one value.
// Values that differ are joined all the same, since either may tell two resources apart.
func (t *translator) promotedLabels(a *attributes) {
	t.rename(a, t != nil && !t.b.rules.Translation.OldLabels)
}

func (t *translator) rename(a *attributes, dropsRepeats bool) {
	if t == nil || t.metrics.UTF8Allowed {
		return
	}
	sortPairs(a.pairs)
	for i, p := range a.pairs {
		a.spelling += xxh3.Hash(p.name)
		a.pairs[i].name = t.escape(p.name)
	}
	if disorder(a.pairs) >= 0 {
		slices.SortStableFunc(a.pairs, func(a, b pair) int { return bytes.Compare(a.name, b.name) })
		if dropsRepeats {
			a.pairs = slices.CompactFunc(a.pairs, pair.equals)
		}
		a.pairs = joinValues(a.pairs, ';')
	}
}

// escape keeps a name that has no translation, such as one without any letter or digit.
func (t *translator) escape(name []byte) []byte {
	escaped, known := t.escaped[string(name)]
	if known {
		return escaped
	}
	//lint:ignore SA1019 It is still Prometheus's default.
	namer := otlptranslator.LabelNamer{PreserveMultipleUnderscores: true, UnderscoreLabelSanitization: !t.b.rules.Translation.OldLabels}
	escaped = name
	if built, err := namer.Build(string(name)); err == nil {
		escaped = []byte(built)
	}
	if t.b.scratch += bytesPerEscaped + len(name) + len(escaped); t.b.fits(0) {
		t.escaped[string(name)] = escaped
	}
	return escaped
}

func (p pair) equals(other pair) bool {
	return bytes.Equal(p.name, other.name) && bytes.Equal(p.value, other.value)
}

// joinValues makes one pair of each run that has one name, in place.
func joinValues(pairs []pair, separator byte) []pair {
	joined := pairs[:0]
	for _, p := range pairs {
		if last := len(joined) - 1; last >= 0 && bytes.Equal(joined[last].name, p.name) {
			joined[last].value = append(append(joined[last].value, separator), p.value...)
		} else {
			joined = append(joined, pair{p.name, slices.Clip(p.value)}) // The value lies in the request.
		}
	}
	return joined
}

// nameMetric names the current metric, in its metadata too.
func (d *otlpDecoder) nameMetric(about *model.Metadata, kind uint64) {
	const longest = 4 << 10 // The library takes many times a name's length.
	d.name = about.Metric
	if d.names == nil || len(d.name) == 0 {
		return
	}
	if len(about.Metric)+len(about.Unit) > longest {
		d.refusal = "its name and unit are too long to translate"
		return
	}
	metric := otlptranslator.Metric{Name: string(about.Metric), Unit: string(about.Unit)}
	switch {
	case about.Type == model.TypeCounter:
		metric.Type = otlptranslator.MetricTypeMonotonicCounter
	case kind == otlpGauge:
		metric.Type = otlptranslator.MetricTypeGauge
	}
	name, err := d.names.metrics.Build(metric)
	if err != nil {
		d.refusal = "otlp_translation_strategy leaves nothing of its name"
		d.b.BreaksSettings = true
		return
	}
	if d.spelling = xxh3.Hash(about.Metric); d.names.metrics.WithMetricSuffixes {
		d.spelling = xxh3.HashSeed(about.Unit, d.spelling)
	}
	d.name = []byte(name)
	d.b.scratch += len(name)
	about.Metric = d.name
}

// sumOfPairs returns a hash of labels that does not depend on their order, and adds up over parts of them.
func sumOfPairs(pairs []pair) (sum uint64) {
	for _, p := range pairs {
		if len(p.value) > 0 {
			sum += xxh3.HashSeed(p.value, xxh3.Hash(p.name))
		}
	}
	return sum
}

// isMerged reports whether translation has made a series the same as an earlier one of the request. shared is
// sumOfPairs of its labels that are not among own. It leaves those series to the leaders that they will judge.
func (d *otlpDecoder) isMerged(own []pair, shared uint64) bool {
	if d.names == nil || (d.b.rules.JudgesWriters && !d.delta) {
		return false
	}
	labels := shared + sumOfPairs(own)
	spelling := d.spelling + d.resource.spelling + d.scope.spelling + d.point.spelling
	first, seen := d.names.spellings[labels]
	if !seen {
		d.names.spellings[labels] = spelling
		d.b.scratch += bytesPerSpelling
	}
	return seen && first != spelling
}

// noteDoubt widens one of b's rejections, so that it covers a metric until the time of a point.
func (b *Builder) noteDoubt(noted **tenant.Rejection, cause tenant.Causes, metric []byte, from, t int64) {
	if !b.rules.allows(t) {
		return
	}
	r := tenant.Rejection{Causes: cause, From: from, Until: t, Metrics: []string{string(metric)}}
	if *noted == nil {
		*noted = &r
	} else if !(*noted).Covers(r) {
		**noted = (*noted).Union(r)
	}
}
