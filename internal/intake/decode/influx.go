package decode

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
)

// LineProtocol returns the Decoder of InfluxDB's line protocol, for timestamps of the given precision.
// Each field is a series named measurement_field. A line without a timestamp gets Rules.Now.
// bucket is the request's, or empty.
func LineProtocol(precision, bucket string) (Decoder, error) {
	var nanoseconds int64
	switch precision {
	case "", "ns", "n":
		nanoseconds = 1
	case "us", "u":
		nanoseconds = 1e3
	case "ms":
		nanoseconds = 1e6
	case "s":
		nanoseconds = 1e9
	case "m":
		nanoseconds = 60e9
	case "h":
		nanoseconds = 3600e9
	default:
		return nil, fmt.Errorf("precision is %s; use ns, us, ms, s, m or h", quote([]byte(precision)))
	}
	return func(body []byte, b *Builder) error {
		l := line{unit: nanoseconds}
		l.dropped[variant.Bucket] = xxh3.HashString(bucket)
		b.HasVariants = true
		if b.rules.BucketLabel {
			l.bucket = []byte(bucket)
		}
		l.readAll(bytes.TrimPrefix(body, byteOrderMark), b)
		if l.firstString != "" && !l.hasNumbers && b.bad == 0 {
			b.Reject("the request has only strings, such as %s, and only numbers and booleans are stored; "+
				"send numbers without quotes, and text as a tag", l.firstString)
		}
		return nil
	}, nil
}

// readAll reads a body. A string may have several lines, so one whose quote is not closed would swallow the lines
// after it. Such a string is therefore tried by itself, and if that fails, it has cost only its first line.
func (l *line) readAll(body []byte, b *Builder) {
	// Lines that a failed try has passed over are not tried again, apart from its last, or the work would be quadratic.
	tryFrom := 0
	for at := 0; at < len(body) && b.err == nil; {
		rest := body[at:]
		size := len(rest)
		if quote := bytes.IndexByte(rest, '"'); quote >= 0 {
			size = bytes.LastIndexByte(rest[:quote], '\n') + 1
		}
		if size == 0 {
			size = firstLineSize(rest)
			whole := size
			if at >= tryFrom {
				whole = entrySize(rest)
			}
			isText := utf8.Valid(rest[:whole])
			if isText && whole > size && l.readOne(rest[:whole], b) || !isText && l.readWithoutStrings(rest[:whole], b) {
				at += whole
				continue
			}
			tryFrom = max(tryFrom, at+bytes.LastIndexByte(rest[:whole-1], '\n')+1)
		}
		l.readLines(body, at, at+size, b)
		at += size
	}
}

// readEach reads some lines, which follow others in their request.
func (l *line) readEach(before, text []byte, b *Builder) {
	for in := lineprotocol.NewDecoderWithBytes(text); b.err == nil && in.Next(); {
		err := l.read(in, b)
		if err == nil {
			l.spell(b)
			continue
		}
		// Only the first error of a request is shown.
		if located, ok := errors.AsType[*lineprotocol.DecodeError](err); ok && b.bad == 0 {
			located.Line += int64(bytes.Count(before, []byte("\n")))
		}
		b.Reject("%.300v", err)
	}
}

// readOne reads a text if it is one valid entry, and reports whether it was.
func (l *line) readOne(text []byte, b *Builder) bool {
	in := lineprotocol.NewDecoderWithBytes(text)
	if !in.Next() || l.read(in, b) != nil || in.Next() {
		return false
	}
	l.spell(b)
	return true
}

// readWithoutStrings is readOne for a text that is not UTF-8. The library refuses that even in a string, which is not stored.
func (l *line) readWithoutStrings(text []byte, b *Builder) bool {
	if !b.fits(len(text)) {
		return false
	}
	blanked := bytes.Clone(text)
	walkEntry(text, func(i int) { blanked[i] = '?' })
	return l.readOne(blanked, b)
}

func firstLineSize(text []byte) int { return cmp.Or(bytes.IndexByte(text, '\n')+1, len(text)) }

// entrySize finds the first end of a line that is not in a string.
func entrySize(text []byte) int { return walkEntry(text, func(int) {}) }

// walkEntry is entrySize, and tells of each byte in a string that is not ASCII.
func walkEntry(text []byte, notASCII func(at int)) int {
	var inFields, inString bool
	entry := bytes.TrimLeft(text, " \t")
	if bytes.HasPrefix(entry, []byte("#")) { // A comment has no strings.
		return firstLineSize(text)
	}
	for i := len(text) - len(entry); i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\' && i+1 < len(text) && text[i+1] != '\n' && text[i+1] < utf8.RuneSelf:
			i++
		case c >= utf8.RuneSelf && inString:
			notASCII(i)
		case c == ' ':
			inFields = true
		case c == '"' && inFields && (inString || text[i-1] == '='):
			inString = !inString
		case c == '\n' && !inString:
			return i + 1
		}
	}
	return len(text)
}

// A line is held whole before any of it is stored, since its timestamp comes last.
type line struct {
	unit   int64 // of timestamps, in nanoseconds
	bucket []byte
	// These are about all the lines so far. firstString names a field.
	firstString string
	hasNumbers  bool
	dropped     variant.Parts

	text   []byte // what tags and fields point into: the decoder reuses its own memory
	tags   []pair
	fields []field
	t      int64
	// plainT is the timestamp of the last plain line, and plainDigits how that spelled it.
	plainT      int64
	plainDigits []byte
}

type field struct {
	name  []byte
	value float64
}

func (l *line) keep(parts ...[]byte) []byte {
	start := len(l.text)
	for _, part := range parts {
		l.text = append(codec.Double(l.text, len(part)), part...)
	}
	return l.text[start:]
}

func (l *line) read(in *lineprotocol.Decoder, b *Builder) error {
	l.text = l.text[:0]
	l.tags = l.tags[:0]
	l.fields = l.fields[:0]
	measurement, err := in.Measurement()
	if err != nil {
		return err
	}
	measurement = l.keep(bytes.TrimPrefix(measurement, byteOrderMark)) // Files that were joined have one each.
	l.noteMeasurement(measurement, b)
	for {
		name, value, err := in.NextTag()
		if err != nil {
			return err
		} else if name == nil {
			break
		}
		if len(l.tags) <= maxPairs {
			l.tags = append(l.tags, pair{l.keep(name), l.keep(value)})
		}
	}
	for {
		name, value, err := in.NextField()
		if err != nil {
			return err
		} else if name == nil {
			break
		}
		// Telegraf has strings in every request, and a 400 for those would hide the errors that matter.
		if value.Kind() == lineprotocol.String {
			if l.firstString == "" {
				l.firstString = quote(slices.Concat(measurement, []byte("_"), name))
			}
			b.skipString(measurement, name)
			continue
		}
		// The slices double as they grow.
		const fieldBytes = 40
		if !b.fits(2 * (len(l.text) + len(measurement) + fieldBytes*len(l.fields))) {
			return b.err
		}
		l.fields = append(codec.Double(l.fields, 1), field{l.keep(measurement, []byte("_"), name), number(value)})
	}
	digits, err := in.TimeBytes()
	if err != nil {
		return err
	}
	b.undated = b.undated || digits == nil
	return l.stamp(digits, b.rules.Now)
}

// noteMeasurement sets the variant of a line's series. Their names say all but where the measurement ends.
func (l *line) noteMeasurement(measurement []byte, b *Builder) {
	if length := uint64(len(measurement)); length != l.dropped[variant.Name] || b.stream.Variant == 0 {
		l.dropped[variant.Name] = length
		b.stream.Variant = variant.New(variant.Untyped, &l.dropped)
	}
}

// skipString counts a string, and describes the first few of a request in the metadata. Whoever misses the series finds
// the reason there.
func (b *Builder) skipString(measurement, field []byte) {
	const mostDescribed, longestName = 32, 256
	b.SkippedStrings++
	if len(b.Metadata) >= mostDescribed || len(measurement)+len(field) >= longestName {
		return
	}
	name := append(append(append(make([]byte, 0, longestName), measurement...), '_'), field...)
	if !slices.ContainsFunc(b.Metadata, func(d model.Metadata) bool { return bytes.Equal(d.Metric, name) }) {
		b.AddMetadata(model.Metadata{Metric: bytes.Clone(name), Help: skippedStringHelp})
	}
}

func number(v lineprotocol.Value) float64 {
	switch kind := v.Kind(); {
	case kind == lineprotocol.Float:
		return v.FloatV()
	case kind == lineprotocol.Int:
		return float64(v.IntV())
	case kind == lineprotocol.Uint:
		return float64(v.UintV())
	case kind == lineprotocol.Bool && v.BoolV():
		return 1
	}
	return 0
}

func (l *line) stamp(digits []byte, now int64) error {
	l.t = now
	if digits == nil {
		return nil
	}
	n, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil || n > math.MaxInt64/l.unit || n < math.MinInt64/l.unit {
		return fmt.Errorf("the timestamp %s is out of range; check the request's precision", quote(digits))
	}
	l.t = n * l.unit / 1e6
	return nil
}

func (l *line) spell(b *Builder) {
	hasBucket := slices.ContainsFunc(l.tags, func(tag pair) bool { return bytes.Equal(tag.name, bucketLabel) })
	for i := 0; i < len(l.fields) && b.err == nil; i++ {
		f := l.fields[i]
		l.hasNumbers = true
		b.Label(metricName, f.name)
		for _, tag := range l.tags {
			b.Label(tag.name, tag.value)
		}
		if !hasBucket {
			b.Label(bucketLabel, l.bucket)
		}
		b.Point(l.t, f.value)
		b.End()
	}
}

var (
	metricName = []byte(model.MetricName)
	// Telegraf's own plugins have tags called bucket and db.
	bucketLabel       = []byte("influx_bucket")
	skippedStringHelp = []byte("Not stored: this field is a string. To keep it, send it as a tag.")
	// Windows begins a text file with a byteOrderMark.
	byteOrderMark = []byte("\ufeff")
)
