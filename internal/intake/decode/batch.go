// Package decode decodes the request formats that agents write in: remote write 1.0 and 2.0, OTLP, InfluxDB's line
// protocol, and Datadog's series and sketches.
//
// A [Decoder] knows one format and nothing else. It passes each series' labels and points to a [Builder], which sorts
// the labels, applies the [Rules], keeps what is valid and remembers the first error. So every format is validated
// alike, and one bad series does not cost a request its other series. A decoder fails only when the request as a whole
// cannot be read.
//
// A Builder copies what it keeps into its own buffers, which it reuses. Once it has seen a request of the same size,
// decoding float samples allocates nothing.
package decode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Decoder reads an uncompressed request into b. If it fails, nothing of the request is stored. It may be called
// again with the same body and Rules, and must then give the same series in the same order.
type Decoder func(body []byte, b *Builder) error

var (
	// ErrTooLarge is wrapped by errors about a request's size.
	ErrTooLarge = errors.New("request too large")
	// ErrUnsupported is wrapped by errors about a content type or encoding.
	ErrUnsupported = errors.New("unsupported content")
)

// A Reserve function is called before a buffer grows, with the total number of bytes that will then be in use. It
// stops the request by returning an error.
type Reserve func(bytes int) error

// Rules say what a valid series is.
type Rules struct {
	// MinT and MaxT bound timestamps, both included.
	MinT, MaxT int64
	// Now is the timestamp of a point that has none.
	Now int64
	// MaxLabels bounds the labels of a series, and MaxLabelBytes each name and each value. 0 is no limit.
	MaxLabels, MaxLabelBytes int
	// PartBytes, unless 0, is how many bytes of labels a Builder holds at a time. See NextPart.
	PartBytes int
	// PartSize, unless 0, also ends a part once the Builder's Size has reached it.
	PartSize int
	// ReplicaLabel, if set, names the label in which the halves of a pair of senders differ.
	ReplicaLabel string
	// ScopeLabels and BucketLabel add the labels of OTLP's scopes, and of InfluxDB's buckets.
	ScopeLabels, BucketLabel bool
	// ScopeVersions says when ScopeLabels includes the version. It is a tenant's otlp_scope_version_label.
	ScopeVersions string
	// HostTags adds the tags of those Datadog hosts that are among Learned.
	HostTags bool
	Learned  tenant.LearnedLabels
	// NormalizeDatadog spells names and tags as Datadog does.
	NormalizeDatadog bool
	// TagKeys are those that the tenant has already.
	TagKeys tenant.TagKeys
	// Translation is for OTLP.
	Translation Translation
	// Verbatim says that the series come from a cluster's own storage. They keep their labels, and may have what only
	// a rule can make: a label that is not UTF-8, or a histogram with negative counts.
	Verbatim bool
	// JudgesWriters says that the series' variants will reach the leaders, which keep two writers of one series apart.
	JudgesWriters bool
	// HistogramsByNumber tells a delta histogram from its retry number by number, as cluster version 11 does.
	HistogramsByNumber bool
	// Filter, if set, drops series without an error.
	Filter Filter
	// Reserve, if set, is called as the Builder grows.
	Reserve Reserve

	// noShortcuts lets tests compare the shortcuts with the general code.
	noShortcuts bool
}

// A Builder gathers the valid series of one request. For each series a decoder
// calls Label, Point and Histogram in any order, and then End.
type Builder struct {
	// Series are the valid series so far, without IDs, but with what variant.Of returns. One may appear more than once.
	Series []model.Series
	// Points and Histograms count what Series holds. A tally counts as what it adds up to.
	Points, Histograms int
	// Exemplars are those of the valid series, which need have no points.
	Exemplars []model.Exemplar
	// Metadata is the request's metric metadata. Unlike the series, it points into the request's body.
	Metadata []model.Metadata
	findings

	rules Rules
	parts *parts // nil if the request is in one piece
	// The arenas that Series points into.
	labels     model.Labels
	points     []model.Point
	histograms []model.Histogram
	data       []byte // of histograms and exemplars
	// earlierLabels and earlierCapacity are the length and the capacity of all chunks of labels before the current one.
	earlierLabels, earlierCapacity int

	deltas []pendingDelta
	// copies counts the equal deltas so far, in all parts.
	copies map[deltaCopy]uint64

	exemplarPairs []pair

	// stream is given to each series that is kept.
	stream variant.Stream

	open    pendingSeries
	symbols [][]byte
	shortcuts
	wasted  int   // on the labels of series that were dropped
	granted int   // by Reserve
	scratch int   // what the decoder has taken for itself, and holds until it returns
	err     error // ends the request
}

// shortcuts is the memory of the quick ways through ordinary requests.
type shortcuts struct {
	plain      labelCopier
	shared     sharedLabels
	transcoded []byte
	// plainSymbols says which of the symbols are.
	plainSymbols []bool
}

// findings are what a Builder knows of a request besides its series.
type findings struct {
	// Oldest and Newest bound the timestamps of the valid series, if there are any.
	Oldest, Newest int64
	// BreaksSettings says that something was left out which other settings of the tenant might allow.
	BreaksSettings bool
	// Dropped is what Rules.Filter has taken out.
	Dropped Dropped
	// SkippedStrings counts the fields of line protocol that were passed over for being strings.
	SkippedStrings int
	// HasVariants says that a series may have one.
	HasVariants bool
	// Merged, unless nil, covers the series that were left out because name translation made them another of the request.
	Merged *tenant.Rejection
	// Doubled, unless nil, covers the deltas of resources that the request has twice, and that may be an export and its retry.
	Doubled *tenant.Rejection
	// NamesSDK says that a resource has the attribute by which an OpenTelemetry SDK names itself.
	NamesSDK bool

	// Announced is set if the request has a Datadog host's tags.
	Announced *Announcement
	// RepeatedKeys are the keys of Datadog's tags that have had several values, and that Rules.TagKeys lacks.
	RepeatedKeys []string
	// NewChecks are the names of service checks that Rules.TagKeys lacks, and SharedChecks those of metrics that it has as checks.
	NewChecks, SharedChecks []string
	// Unnormalized, unless empty, warns of a name or a tag that Datadog would spell in another way.
	Unnormalized string
	// MayAddTags, unless empty, is a host whose AgentsSign may have the host's tags, and that is not yet stamped for that.
	MayAddTags string
	// SignHasOtherTags says that an AgentsSign has a tag which is neither its version nor one of its host's stamps.
	SignHasOtherTags bool

	skippedExemplars int

	bad            int
	firstBad       string
	tooOld, tooNew bool
	exemplarTooNew bool
	undated        bool
	future         int64 // see Future
}

// A pendingSeries is the open series: the one that a decoder has begun and not yet ended.
type pendingSeries struct {
	// pairs has all its labels, unless it has too many to be valid.
	pairs              []pair
	labels, size       int // the number of its labels, and their bytes
	points, histograms int // where its own begin in the arenas
	exemplars          int
	invalid            bool
	reason             string // left empty once the batch has a firstBad
}

type pair struct{ name, value []byte }

// mostKeptPairs is how many pairs a Builder keeps of a series that has too many labels, for naming it in the error.
const mostKeptPairs = 128

// Reset empties b for another request, and invalidates its Series.
func (b *Builder) Reset(rules Rules) {
	b.Close()
	clear(b.Metadata)
	b.emptySeries()
	*b = Builder{
		Series: b.Series, Exemplars: b.Exemplars, Metadata: b.Metadata[:0],
		findings: findings{Oldest: rules.MaxT, Newest: rules.MinT}, rules: rules,
		labels: b.labels, points: b.points, histograms: b.histograms, data: b.data,
		open: b.open, symbols: b.symbols[:0], shortcuts: b.shortcuts,
	}
	b.plain.reset(&rules)
}

// Buffers is the memory that a Builder reuses from one request to the next.
type Buffers struct {
	series     []model.Series
	metadata   []model.Metadata
	labels     model.Labels
	points     []model.Point
	histograms []model.Histogram
	data       []byte
	pairs      []pair
	symbols    [][]byte
	shortcuts
}

// Exchange swaps b's memory with other, and so takes away its series, exemplars and metadata. Its counts and findings stay.
func (b *Builder) Exchange(other *Buffers) {
	own := Buffers{b.Series, b.Metadata, b.labels, b.points, b.histograms, b.data, b.open.pairs, b.symbols, b.shortcuts}
	b.Series, b.Metadata, b.labels, b.points = other.series, other.metadata, other.labels, other.points
	b.histograms, b.data, b.open.pairs, b.symbols = other.histograms, other.data, other.pairs, other.symbols
	b.shortcuts = other.shortcuts
	*other = own
}

// emptySeries drops the series and exemplars, and keeps their buffers.
func (b *Builder) emptySeries() {
	clear(b.Exemplars)
	b.Series, b.Exemplars, b.deltas = b.Series[:0], b.Exemplars[:0], b.deltas[:0]
	b.labels, b.points, b.histograms, b.data = b.labels[:0], b.points[:0], b.histograms[:0], b.data[:0]
	b.Points, b.Histograms, b.earlierLabels, b.earlierCapacity = 0, 0, 0, 0
	b.open = pendingSeries{pairs: b.open.pairs[:0]}
}

// Decode resets b and fills it from body, or from its first part.
func (b *Builder) Decode(decode Decoder, body []byte, rules Rules) error {
	b.Reset(rules)
	err := decode(body, b)
	if err == nil && b.parts != nil {
		return b.readAgain(decode, body)
	}
	defer b.dropScratch()
	if err != nil {
		return err
	}
	b.finish()
	return b.err
}

// finish does what must wait until all of a part's series are there.
func (b *Builder) finish() {
	b.nameHalves()
	b.tallyDeltas()
	if b.rules.Filter != nil {
		b.filter()
	}
}

// dropScratch lets go of what only decoding needs. A Builder is held until its request is answered, and is charged by Size,
// which leaves out the lists of one series' labels. Where the limits allow it, those may be megabytes long.
func (b *Builder) dropScratch() {
	b.scratch, b.deltas, b.copies = 0, nil, nil
	if cap(b.open.pairs) > 2*mostKeptPairs {
		b.open.pairs = nil
	}
	if cap(b.exemplarPairs) > 2*mostKeptPairs {
		b.exemplarPairs = nil
	}
}

// fits reports whether b may grow by so many bytes.
func (b *Builder) fits(more int) bool {
	switch size := b.Size() + more; {
	case b.err != nil || size <= b.granted:
	case size > maxBatchBytes:
		b.err = fmt.Errorf("%w: it takes over %d MiB once decoded; send fewer series at a time",
			ErrTooLarge, maxBatchBytes>>20)
	default:
		b.granted = min(max(size+size/4, 16<<10), maxBatchBytes)
		if b.rules.Reserve != nil {
			b.err = b.rules.Reserve(b.granted)
		}
	}
	return b.err == nil
}

// Size is the memory that b's contents take, in bytes.
func (b *Builder) Size() int {
	return b.seriesSize() + b.scratch + bytesPerCopy*len(b.copies) +
		len(b.symbols)*int(unsafe.Sizeof([]byte{})) +
		len(b.Metadata)*int(unsafe.Sizeof(model.Metadata{}))
}

// seriesSize is the part of Size that ending a part frees.
func (b *Builder) seriesSize() int {
	return b.LabelBytes() + len(b.data) +
		len(b.deltas)*int(unsafe.Sizeof(pendingDelta{})) +
		len(b.Exemplars)*int(unsafe.Sizeof(model.Exemplar{})) +
		len(b.Series)*int(unsafe.Sizeof(model.Series{})) +
		len(b.points)*int(unsafe.Sizeof(model.Point{})) +
		len(b.histograms)*int(unsafe.Sizeof(model.Histogram{}))
}

// LabelBytes is the part of Size that the series' labels take.
func (b *Builder) LabelBytes() int { return b.earlierLabels + len(b.labels) }

// Capacity is the memory that b's largest buffers take, in bytes. It is far more than Size if large series were dropped.
func (b *Builder) Capacity() int {
	return b.earlierCapacity + cap(b.labels) + cap(b.data) + cap(b.transcoded) +
		cap(b.points)*int(unsafe.Sizeof(model.Point{})) +
		cap(b.histograms)*int(unsafe.Sizeof(model.Histogram{})) +
		cap(b.Exemplars)*int(unsafe.Sizeof(model.Exemplar{}))
}

// Cost is what the request counts for against a limit on points. A float is one point. So is every
// bytesPerPoint of a histogram, of an exemplar, and of a series' labels beyond what is usual.
func (b *Builder) Cost() int {
	if b.parts != nil {
		return b.parts.cost
	}
	return b.partCost()
}

func (b *Builder) partCost() int {
	const bytesPerPoint, usualLabelBytes = 16, 4 << 10
	cost := b.Points
	for i := range b.Series {
		s := &b.Series[i]
		cost += max(0, len(s.Labels)-usualLabelBytes) / bytesPerPoint
		for _, h := range s.Histograms {
			cost += max(1, len(h.Data)/bytesPerPoint)
			if tally.IsNumber(h.Data) {
				cost-- // It is among b.Points.
			}
		}
	}
	for _, e := range b.Exemplars {
		cost += 1 + (len(e.Series)+len(e.Labels))/bytesPerPoint
	}
	return cost
}

// Invalid names the first bad series and says what was wrong with it, or is nil if all were good.
func (b *Builder) Invalid() error {
	switch b.bad {
	case 0:
		return nil
	case 1:
		return Invalid(errors.New(b.firstBad))
	}
	return Invalid(fmt.Errorf("%s (and %d more bad series)", b.firstBad, b.bad-1))
}

// Label adds a label to the open series. The bytes must stay as they are until End.
// An empty value is no label.
func (b *Builder) Label(name, value []byte) {
	if len(value) == 0 || b.open.labels > maxPairs {
		return
	}
	b.open.labels++
	b.open.size += len(name) + len(value)
	if b.open.labels <= mostKeptPairs || b.open.labels <= b.mostLabels() {
		b.open.pairs = append(b.open.pairs, pair{name, value})
	}
}

func (b *Builder) mostLabels() int {
	return min(cmp.Or(b.rules.MaxLabels, maxPairs), maxPairs)
}

// Point adds a float to the open series, unless its timestamp is out of bounds.
func (b *Builder) Point(t int64, v float64) {
	if t < b.rules.MinT || t > b.rules.MaxT {
		b.outOfBounds(t)
		return
	}
	if len(b.points) == cap(b.points) && !b.fits(0) {
		return
	}
	b.points = append(codec.Double(b.points, 1), model.Point{T: t, V: v})
}

// AddMetadata adds a metric's metadata, unless it is empty or is for the same metric as the last. Long help text is
// truncated.
func (b *Builder) AddMetadata(d model.Metadata) {
	const maxTextBytes = 1024
	switch last := len(b.Metadata) - 1; {
	case b.parts != nil && b.parts.yield != nil: // The first reading has kept it.
	case len(d.Metric) == 0 || max(len(d.Metric), len(d.Unit)) > maxTextBytes:
	case d.Type == model.TypeUnknown && len(d.Help)+len(d.Unit) == 0:
	case last >= 0 && bytes.Equal(b.Metadata[last].Metric, d.Metric):
	case b.fits(0):
		if len(d.Help) > maxTextBytes {
			end := maxTextBytes
			for end > 0 && !utf8.RuneStart(d.Help[end]) {
				end--
			}
			d.Help = d.Help[:end]
		}
		b.Metadata = append(b.Metadata, d)
	}
}

// Invalidate reports that something in the open series is invalid and left out. The series' other points are kept.
func (b *Builder) Invalidate(format string, args ...any) {
	if !b.open.invalid && b.bad == 0 {
		b.open.reason = fmt.Sprintf(format, args...)
	}
	b.open.invalid = true
}

// OutOfBounds reports whether any point or exemplar was before Rules.MinT, and whether any was after Rules.MaxT.
func (b *Builder) OutOfBounds() (tooOld, tooNew bool) { return b.tooOld, b.tooNew || b.exemplarTooNew }

// lastDate is the start of the year 2200. No clock is so wrong as to show it, so a later timestamp has the wrong unit.
const lastDate = 7_258_118_400_000

// Future returns the latest timestamp of a point after Rules.MaxT that a clock could have given, or zero if there is none.
func (b *Builder) Future() int64 { return b.future }

// IsDated reports whether there are valid points, and the sender's clock has given Oldest its time.
func (b *Builder) IsDated() bool { return len(b.Series) > 0 && !(b.undated && b.Oldest == b.rules.Now) }

// Undated reports whether any point came without a timestamp, and was given Rules.Now.
func (b *Builder) Undated() bool { return b.undated }

func (b *Builder) outOfBounds(t int64) {
	b.tooOld = b.tooOld || t < b.rules.MinT
	b.tooNew = b.tooNew || t > b.rules.MaxT
	if t > b.rules.MaxT && t < lastDate {
		b.future = max(b.future, t)
	}
	b.BreaksSettings = b.BreaksSettings || t < b.rules.MinT
	switch {
	case b.open.invalid || b.bad > 0:
		b.open.invalid = true
	case t < b.rules.MinT:
		b.Invalidate("the point at %s is too old: retention_days reaches back to %s (check the unit of its timestamp)", formatTimestamp(t), formatTimestamp(b.rules.MinT))
	default:
		b.Invalidate("the point at %s is too far in the future: the limit is %s (check the sender's clock, and the unit of its timestamp)", formatTimestamp(t), formatTimestamp(b.rules.MaxT))
	}
}

func formatTimestamp(t int64) string {
	return time.UnixMilli(t).UTC().Format("2006-01-02T15:04:05.999Z")
}

// Drop ends the open series and leaves all of it out, for the reason given.
func (b *Builder) Drop(format string, args ...any) {
	b.open.invalid = false
	b.Invalidate(format, args...)
	b.points = b.points[:b.open.points]
	b.histograms = b.histograms[:b.open.histograms]
	b.Exemplars = b.Exemplars[:b.open.exemplars]
	// Dropped series take no memory, so no other limit stops them. In a format that shares labels between series, a
	// small request full of them could keep a processor busy for hours.
	b.wasted += b.open.size + b.open.labels
	if b.wasted > maxBatchBytes && b.err == nil {
		b.err = fmt.Errorf("%w: its bad series have over %d MiB of labels; the first is %s", ErrTooLarge, maxBatchBytes>>20, b.firstBad)
	}
	b.close()
}

// Reject reports a part of the request that cannot be read as a series at all.
func (b *Builder) Reject(format string, args ...any) {
	b.bad++
	if b.bad == 1 {
		b.firstBad = fmt.Sprintf(format, args...)
	}
}

// End closes the open series, and keeps it if it is valid and has any points.
func (b *Builder) End() {
	b.end()
	b.cut()
}

func (b *Builder) end() {
	if !b.fits(b.open.size) {
		b.Drop("there is no room for it")
		return
	}
	const lengthsPerLabel = 2 * binary.MaxVarintLen32
	b.growLabels(b.open.size + lengthsPerLabel*len(b.open.pairs))
	start := len(b.labels)
	if !b.encodeLabels() {
		b.labels = b.labels[:start]
		return
	}
	b.keep(start)
}

// growLabels makes room for n more bytes in b.labels, which may then be a new chunk.
func (b *Builder) growLabels(n int) {
	if n > cap(b.labels)-len(b.labels) && len(b.labels) > 0 {
		b.earlierLabels += len(b.labels)
		b.earlierCapacity += cap(b.labels)
	}
	b.labels = codec.Chunk(b.labels, n)
}

// keep closes the open series, whose labels are valid and lie in the arena from start on.
func (b *Builder) keep(start int) {
	s := model.Series{
		Labels:     slices.Clip(b.labels[start:]),
		Points:     slices.Clip(b.points[b.open.points:]),
		Histograms: slices.Clip(b.histograms[b.open.histograms:]),
	}
	for _, p := range s.Points {
		b.Oldest = min(b.Oldest, p.T)
		b.Newest = max(b.Newest, p.T)
	}
	for _, h := range s.Histograms {
		b.Oldest = min(b.Oldest, h.T)
		b.Newest = max(b.Newest, h.T)
	}
	if len(s.Points)+len(s.Histograms) > 0 {
		variant.Attach(&s, b.stream)
		b.Series = append(codec.Double(b.Series, 1), s)
		b.Points = b.Points + len(s.Points)
		b.Histograms = b.Histograms + len(s.Histograms)
	}
	if len(b.Exemplars) > b.open.exemplars {
		b.keepExemplars(s.Labels)
	}
	b.close()
}

func (b *Builder) close() {
	if b.open.invalid {
		b.bad++
		if b.bad == 1 {
			b.firstBad = fmt.Sprintf("series %s: %s", describe(b.open.pairs), b.open.reason)
		}
		b.open.invalid, b.open.reason = false, ""
	}
	open := &b.open
	open.pairs, open.labels, open.size = open.pairs[:0], 0, 0
	open.points, open.histograms, open.exemplars = len(b.points), len(b.histograms), len(b.Exemplars)
}

// encodeLabels appends the open series' labels to the arena, or else drops the series.
func (b *Builder) encodeLabels() (ok bool) {
	pairs := b.open.pairs
	rules := &b.rules
	if most := b.mostLabels(); b.open.labels > most {
		b.Drop("it has %d labels, and max_labels_per_series allows %d", b.open.labels, most)
		b.BreaksSettings = true
		return false
	}
	if twice := sortPairs(pairs); twice >= 0 {
		b.Drop("it has the label %s twice", quote(pairs[twice].name))
		return false
	}
	start := len(b.labels)
	named := false
	for _, p := range pairs {
		switch size := max(len(p.name), len(p.value)); {
		case len(p.name) == 0:
			b.Drop("it has a label without a name")
			return false
		case rules.MaxLabelBytes > 0 && size > rules.MaxLabelBytes:
			b.BreaksSettings = true
			b.Drop("its label %s is %d bytes long, and max_label_bytes is %d", quote(p.name), size, rules.MaxLabelBytes)
			return false
		}
		named = named || string(p.name) == model.MetricName
		b.labels = model.AppendLabel(b.labels, p.name, p.value)
	}
	if !named {
		b.Drop("it has no metric name (the label %s)", model.MetricName)
		return false
	}
	return ascii(b.labels[start:]) || rules.Verbatim || b.checkUTF8()
}

func (b *Builder) checkUTF8() (ok bool) {
	for _, p := range b.open.pairs {
		if !utf8.Valid(p.name) || !utf8.Valid(p.value) {
			b.Drop("its label %s is not valid UTF-8", quote(p.name))
			return false
		}
	}
	return true
}

// sortPairs sorts by name, and returns the position of a name that is there twice, or -1.
func sortPairs(pairs []pair) (twice int) {
	if disorder(pairs) < 0 {
		return -1
	}
	slices.SortFunc(pairs, func(a, b pair) int { return bytes.Compare(a.name, b.name) })
	return disorder(pairs)
}

// disorder returns the position of the first name that is not above the one before, or -1.
func disorder(pairs []pair) int {
	for i := 1; i < len(pairs); i++ {
		a := pairs[i-1].name
		b := pairs[i].name
		if len(a) > 0 && len(b) > 0 && a[0] < b[0] {
			continue
		}
		if bytes.Compare(a, b) >= 0 {
			return i
		}
	}
	return -1
}

func ascii(text []byte) bool {
	var seen uint64
	if len(text) < 8 {
		for _, c := range text {
			seen |= uint64(c)
		}
		return seen < 0x80
	}
	for seen = binary.LittleEndian.Uint64(text[len(text)-8:]); len(text) > 8; text = text[8:] {
		seen |= binary.LittleEndian.Uint64(text)
	}
	return seen&0x8080808080808080 == 0
}

// describe formats labels that may be hostile: short, quoted and on one line.
func describe(pairs []pair) string {
	const most = 16
	var name string
	var rest []string
	for _, p := range pairs {
		switch {
		case string(p.name) == model.MetricName && name == "":
			name = bare(p.value)
		case len(rest) < most:
			rest = append(rest, bare(p.name)+"="+quote(p.value))
		case len(rest) == most:
			rest = append(rest, "...")
		}
	}
	return name + "{" + strings.Join(rest, ", ") + "}"
}

func quote(text []byte) string {
	const most = 120
	if len(text) > most {
		return strconv.Quote(string(text[:most]) + "...")
	}
	return strconv.Quote(string(text))
}

func bare(text []byte) string {
	quoted := quote(text)
	return quoted[1 : len(quoted)-1]
}
