package decode

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/mailru/easyjson/jlexer"
)

// DatadogChecks is the Decoder of Datadog's service checks, which come as a list or alone. Each becomes a point of a
// gauge of its name, whose value is its status.
func DatadogChecks(body []byte, b *Builder) error {
	// Strings point into the body, unless they have escapes.
	if bytes.IndexByte(body, '\\') >= 0 {
		b.scratch += len(body)
	}
	if !b.fits(0) {
		return b.err
	}
	s := datadogJSON{datadogSeries: datadogSeries{b: b}, in: jsonReader{Lexer: jlexer.Lexer{Data: bytes.TrimPrefix(body, byteOrderMark)}}}
	switch {
	case s.in.IsNull():
		s.in.Skip()
	case s.in.IsDelim('['):
		s.in.list(s.readCheck)
	default:
		s.readCheck()
	}
	if s.in.Consumed(); b.err == nil && s.in.Error() != nil {
		return fmt.Errorf("the body is not Datadog's service checks in JSON: %.300v", s.in.Error())
	}
	return b.err
}

func (s *datadogJSON) readCheck() {
	s.reset()
	in, seconds, status := &s.in, 0.0, math.NaN()
	in.mistyped, s.isCheck = false, true
	in.object(func(key string) {
		switch key {
		case "check":
			s.metric = in.text()
		case "host_name":
			s.addLabel(hostLabel, in.text())
		case "tags":
			in.list(func() { s.addTag(in.text()) })
		case "timestamp":
			seconds = in.number()
		case "status":
			status = in.number()
		default:
			in.SkipRecursive()
		}
	})
	if in.mistyped || math.IsNaN(status) {
		s.b.Reject("the service check %.120q lacks its status, or has a value of the wrong type", s.metric)
		return
	}
	if seconds == 0 {
		seconds, s.b.undated = float64(s.b.rules.Now)/1000, true
	}
	s.beginPoints()
	s.point(seconds, status)
	if s.endPoints(); s.b.err != nil {
		in.AddError(s.b.err)
	}
}

// SharedCheckPrefix is put before the name of a check if a metric has that too.
const SharedCheckPrefix = "service_check."

// keepCheckApart renames such a check, and notes what the tenant's keys do not yet say of the series' name.
func (s *datadogSeries) keepCheckApart() {
	b, keys := s.b, &s.b.rules.TagKeys
	if !s.isCheck && len(keys.Checks) == 0 {
		return
	}
	// The name is only looked up, and is copied if it is noted.
	name := unsafe.String(unsafe.SliceData(s.metric), len(s.metric))
	note := func(names []string) []string {
		if name == "" || len(name) > maxHostTagBytes || len(names) == mostNotedChecks || slices.Contains(names, name) || !utf8.ValidString(name) {
			return names
		}
		return append(names, string(s.metric))
	}
	switch isKnown := keys.IsCheck(name); {
	case isKnown && keys.IsSharedCheck(name):
		if s.isCheck {
			s.metric = slices.Concat([]byte(SharedCheckPrefix), s.metric)
			b.scratch += len(s.metric)
		}
	case isKnown && !s.isCheck:
		b.SharedChecks = note(b.SharedChecks)
	case !isKnown && s.isCheck:
		b.NewChecks = note(b.NewChecks)
	}
}

// mostNotedChecks bounds the names that one request adds. The next adds more.
const mostNotedChecks = 64
