package decode

import (
	"bytes"
	"strconv"

	"github.com/harborlight/tidemark/internal/model"
)

// readLines is readEach for lines without strings, with a shortcut for those that are plain: printable ASCII without
// escapes, with tags in order, decimal numbers and a timestamp. The library judges all others.
func (l *line) readLines(body []byte, at, end int, b *Builder) {
	unread := at
	for at < end && b.err == nil {
		size := firstLineSize(body[at:end])
		if !b.rules.noShortcuts && l.parsePlain(body[at:at+size], b) {
			if unread < at {
				l.readEach(body[:unread], body[unread:at], b)
				l.parsePlain(body[at:at+size], b)
			}
			l.spellPlain(b)
			unread = at + size
		}
		at += size
	}
	if unread < end {
		l.readEach(body[:unread], body[unread:end], b)
	}
}

// parsePlain is read for a plain line, whose tags become b's shared labels. For any other it reports false.
func (l *line) parsePlain(text []byte, b *Builder) bool {
	measurement, stop, rest := cutWord(text)
	if len(text) > maxPlainSeriesBytes || len(measurement) == 0 || text[0] == '#' {
		return false
	}
	l.text, l.tags, l.fields = l.text[:0], l.tags[:0], l.fields[:0]
	l.noteMeasurement(measurement, b)
	b.shared.reset()
	var p pair
	for stop == ',' {
		if p, stop, rest = cutPair(rest); !b.shared.add(p, &b.rules) {
			return false
		}
	}
	for more := stop == ' '; more; more = stop == ',' {
		p, stop, rest = cutPair(rest)
		v, ok := plainNumber(p.value)
		if !ok || len(p.name) == 0 || len(l.text) > maxPlainSeriesBytes {
			return false
		}
		l.fields = append(l.fields, field{l.keep(measurement, []byte("_"), p.name), v})
	}
	digits := bytes.TrimSuffix(rest, []byte("\n"))
	if stop != ' ' || len(digits) == 0 || !isDigit(digits[0]) {
		return false
	}
	if !bytes.Equal(digits, l.plainDigits) {
		if l.stamp(digits, 0) != nil {
			return false
		}
		l.plainDigits, l.plainT = digits, l.t
	}
	l.t = l.plainT
	return true
}

// spellPlain is spell after parsePlain.
func (l *line) spellPlain(b *Builder) {
	l.hasNumbers = true
	for i, f := range l.fields {
		own := []pair{{metricName, f.name}, {bucketLabel, l.bucket}}
		if len(l.bucket) == 0 {
			own = own[:1]
		}
		if !b.plainSeries(&b.shared, own, model.Point{T: l.t, V: f.value}) {
			for name, value := range b.shared.encoded.All() {
				l.tags = append(l.tags, pair{name, value})
			}
			l.fields = l.fields[i:]
			l.spell(b)
			return
		}
		b.cut()
	}
}

// inWord says which bytes a plain name or value may have.
var inWord = func() (table [256]bool) {
	for c := '!'; c <= '~'; c++ {
		table[c] = !bytes.ContainsRune([]byte(`,="\`), c)
	}
	return table
}()

// cutWord cuts text at the first byte that is not inWord, which is stop. That is zero at the end of the text.
func cutWord(text []byte) (word []byte, stop byte, rest []byte) {
	for i, c := range text {
		if !inWord[c] {
			return text[:i], c, text[i+1:]
		}
	}
	return text, 0, nil
}

// cutPair is cutWord for name=value. The value is empty if there is none.
func cutPair(text []byte) (p pair, stop byte, rest []byte) {
	if p.name, stop, rest = cutWord(text); stop == '=' {
		p.value, stop, rest = cutWord(rest)
	}
	return p, stop, rest
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// plainNumber reads an integer or a decimal float. Go's own syntax allows more than line protocol does.
func plainNumber(text []byte) (v float64, ok bool) {
	if len(text) == 0 || !(isDigit(text[0]) || text[0] == '-') {
		return 0, false
	}
	if last := len(text) - 1; text[last] == 'i' {
		n, err := strconv.ParseInt(string(text[:last]), 10, 64)
		return float64(n), err == nil
	}
	for _, c := range text {
		if c > '9' && c != 'e' {
			return 0, false
		}
	}
	v, err := strconv.ParseFloat(string(text), 64)
	return v, err == nil
}
