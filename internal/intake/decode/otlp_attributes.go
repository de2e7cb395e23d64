package decode

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

const (
	// These bound an attribute that is not a string.
	maxValueBytes = 1 << 20
	maxValueDepth = 16
)

// attributes are those of a resource or of a point, as labels.
type attributes struct {
	pairs []pair
	text  []byte // of the values that were not strings
	// charged is the capacity that text had when the Builder was last told of it.
	charged int
	// spelling is a hash of the names as they were sent, if names are translated.
	spelling uint64
	// emptied is a hash of the names whose values were empty, and so give no label.
	emptied uint64
	// asPrometheus spells the values that are not strings as Prometheus does.
	asPrometheus bool
	// sortsMaps gives a map one spelling, in whichever order its keys were sent.
	sortsMaps bool
	// refusal, unless empty, says why one of them cannot become a label.
	refusal string
}

func (a *attributes) reset() {
	a.pairs = a.pairs[:0]
	a.text = a.text[:0]
	a.spelling, a.emptied, a.refusal = 0, 0, ""
}

func (a *attributes) add(keyValue []byte, b *Builder) error {
	key, value, err := splitKeyValue(keyValue)
	if err != nil || len(a.pairs) > maxPairs {
		return err
	}
	f := fields{rest: value}
	switch start := len(a.text); {
	case !f.next():
		return f.err
	case f.tag == 1<<3|wireBytes:
		value = f.bytes
	case len(value) > maxValueBytes:
		a.refusal = fmt.Sprintf("its attribute %s has over 1 MiB", quote(key))
		return nil
	default:
		err = a.appendValue(value, 0, b)
		value = a.text[start:]
	}
	if len(value) > 0 {
		a.pairs = append(a.pairs, pair{key, value})
	} else {
		a.emptied += xxh3.Hash(key)
	}
	return cmp.Or(err, b.err)
}

func splitKeyValue(message []byte) (key, value []byte, err error) {
	f := fields{rest: message}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			key = f.bytes
		case 2<<3 | wireBytes:
			value = f.bytes
		default:
			f.skip(1, 2)
		}
	}
	return key, value, f.err
}

// appendValue spells an AnyValue at the end of a.text. Lists and maps become JSON.
func (a *attributes) appendValue(value []byte, depth int, b *Builder) error {
	if depth > maxValueDepth {
		a.refusal = fmt.Sprintf("an attribute is nested over %d deep", maxValueDepth)
		return nil
	}
	f := fields{rest: value}
	f.next()
	switch f.tag {
	case 1<<3 | wireBytes:
		a.appendJSON(string(f.bytes))
	case 2<<3 | wireVarint:
		a.text = strconv.AppendBool(a.text, f.number != 0)
	case 3<<3 | wireVarint:
		a.text = strconv.AppendInt(a.text, int64(f.number), 10)
	case 4<<3 | wireFixed64:
		a.appendFloat(math.Float64frombits(f.number))
	case 5<<3 | wireBytes:
		return a.appendElements(f.bytes, "[]", depth+1, b)
	case 6<<3 | wireBytes:
		return a.appendElements(f.bytes, "{}", depth+1, b)
	case 7<<3 | wireBytes:
		if depth > 0 {
			a.appendJSON(base64.StdEncoding.EncodeToString(f.bytes))
		} else {
			a.text = base64.StdEncoding.AppendEncode(a.text, f.bytes)
		}
	default:
		a.text = append(a.text, "null"...)
	}
	return cmp.Or(f.err, a.charge(b))
}

func (a *attributes) appendElements(list []byte, brackets string, depth int, b *Builder) error {
	a.text = append(a.text, brackets[0])
	start, inOrder := len(a.text), each
	if brackets == "{}" && a.sortsMaps {
		inOrder = eachByKey
	}
	err := inOrder(list, 1, func(element []byte) (err error) {
		if len(a.text) > start {
			a.text = append(a.text, ',')
		}
		if brackets == "{}" {
			var key []byte
			key, element, err = splitKeyValue(element)
			if err != nil {
				return err
			}
			a.appendJSON(string(key))
			a.text = append(a.text, ':')
		}
		return a.appendValue(element, depth, b)
	})
	a.text = append(a.text, brackets[1])
	return cmp.Or(err, a.charge(b))
}

// eachByKey is each for KeyValues, in the order of their keys. A map that is too large for any label stays as it is.
func eachByKey(message []byte, number uint64, visit func([]byte) error) error {
	const largestSorted = 64 << 10
	if len(message) > largestSorted {
		return each(message, number, visit)
	}
	var entries []pair
	err := each(message, number, func(entry []byte) error {
		key, _, err := splitKeyValue(entry)
		entries = append(entries, pair{key, entry})
		return err
	})
	slices.SortStableFunc(entries, func(a, b pair) int { return bytes.Compare(a.name, b.name) })
	for i := 0; i < len(entries) && err == nil; i++ {
		err = visit(entries[i].value)
	}
	return err
}

func (a *attributes) appendFloat(v float64) {
	switch {
	case !a.asPrometheus || math.IsNaN(v):
		a.text = strconv.AppendFloat(a.text, v, 'f', -1, 64)
	case math.IsInf(v, 1):
		a.text = append(a.text, "Infinity"...)
	case math.IsInf(v, -1):
		a.text = append(a.text, "-Infinity"...)
	default:
		a.appendJSON(v)
	}
}

// charge follows each value, because a list of numbers may be thirty times as long once it is spelled. It counts every
// array that the text has had, since the pairs that were added earlier still point into them.
func (a *attributes) charge(b *Builder) error {
	if cap(a.text) > a.charged {
		a.charged = cap(a.text)
		b.scratch += a.charged
		b.fits(0)
	}
	return b.err
}

func (a *attributes) appendJSON(value any) {
	text := bytes.NewBuffer(a.text)
	encoder := json.NewEncoder(text)
	encoder.SetEscapeHTML(!a.asPrometheus)
	_ = encoder.Encode(value) // A string or a finite number always can be.
	a.text = bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}

func (a *attributes) get(name string) []byte {
	if i := slices.IndexFunc(a.pairs, func(p pair) bool { return string(p.name) == name }); i >= 0 {
		return a.pairs[i].value
	}
	return nil
}

// has needs a to be sorted.
func (a *attributes) has(name []byte) bool {
	_, found := slices.BinarySearchFunc(a.pairs, name,
		func(p pair, name []byte) int { return bytes.Compare(p.name, name) })
	return found
}

// shorten replaces each value that is over a limit by its beginning and a hash, which keeps different values apart.
// SDKs add a resource's attributes unasked, and a long command line must not cost a process all of its points.
func (a *attributes) shorten(limit int) {
	const keptBytes = 256
	for i, p := range a.pairs {
		if limit > 0 && len(p.value) > limit {
			mark := fmt.Appendf(nil, "...%016x", xxh3.Hash(p.value))
			beginning := p.value[:max(0, min(keptBytes, limit)-len(mark))]
			a.pairs[i].value = append(bytes.ToValidUTF8(beginning, nil), mark...)
		}
	}
}

// spellOver labels the open series with a, and with what else base has. Both must be sorted.
func (a *attributes) spellOver(base *attributes, b *Builder) {
	rest := base.pairs
	for _, own := range a.pairs {
		for ; len(rest) > 0 && bytes.Compare(rest[0].name, own.name) <= 0; rest = rest[1:] {
			if !bytes.Equal(rest[0].name, own.name) {
				b.Label(rest[0].name, rest[0].value)
			}
		}
		b.Label(own.name, own.value)
	}
	for _, p := range rest {
		b.Label(p.name, p.value)
	}
}
