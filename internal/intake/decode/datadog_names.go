package decode

import (
	"bytes"
	"fmt"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
)

// Datadog respells names and tags as they arrive, so its users' monitors select the respelt ones.

// spell returns a name or a tag as it is stored. In a tenant that keeps them as they are sent, it warns of the first that differs.
func (s *datadogSeries) spell(text []byte, normalize func([]byte) []byte) []byte {
	b := s.b
	if !b.rules.NormalizeDatadog && b.Unnormalized != "" {
		return text
	}
	switch normal := normalize(text); {
	case bytes.Equal(normal, text):
	case b.rules.NormalizeDatadog:
		b.scratch += len(normal)
		s.spelling += xxh3.Hash(text)
		return normal
	default:
		b.Unnormalized = fmt.Sprintf("%.100q is stored as it was sent, where Datadog has %.100q; "+
			"the tenant's setting datadog_normalize_names=true follows Datadog, and renames such series", text, normal)
	}
	return text
}

// setVariant lets a leader see that two spellings take turns in one gauge, or two series that its host's tags make alike.
// Deltas add up, and need none.
func (s *datadogSeries) setVariant(kind model.MetricType) {
	if s.b.stream.Variant = 0; kind == model.TypeGauge && (s.b.rules.NormalizeDatadog || len(s.ofHost.TagsOf(s.period)) > 0) {
		parts := variant.Parts{variant.Name: s.spelling, variant.HostTags: s.inheritedStamps()}
		s.b.stream.Variant, s.b.HasVariants = variant.New(variant.Gauge, &parts), true
	}
}

// The bytes that Datadog keeps as they are. A tag also keeps an underscore, unless it is its last byte or follows another.
const (
	plainInName = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_."
	plainInTag  = "abcdefghijklmnopqrstuvwxyz0123456789-:./"
)

var isPlainInName, isPlainInTag = setOfBytes(plainInName), setOfBytes(plainInTag)

func setOfBytes(members string) (set [256]bool) {
	for _, c := range []byte(members) {
		set[c] = true
	}
	return set
}

// normalizeName has an underscore in place of all but letters, digits and dots. It does not change its argument.
func normalizeName(name []byte) []byte {
	plain := 0
	for plain < len(name) && isPlainInName[name[plain]] {
		plain++
	}
	if plain == len(name) || !utf8.Valid(name) {
		return name
	}
	return bytes.Map(func(r rune) rune {
		if r == '.' || unicode.IsLetter(r) || unicode.IsDigit(r) {
			return r
		}
		return '_'
	}, name)
}

// normalizeTag puts a tag in lower case, with one underscore for each run of what Datadog does not allow, and none at
// its end. It spares a host's name and Tidemark's own labels, and does not change its argument.
func normalizeTag(tag []byte) []byte {
	plain := 0
	for plain < len(tag) && (isPlainInTag[tag[plain]] || (tag[plain] == '_' && plain+1 < len(tag) && isPlainInTag[tag[plain+1]])) {
		plain++
	}
	if plain == len(tag) || bytes.HasPrefix(tag, []byte("host:")) || bytes.HasPrefix(tag, []byte("__")) || !utf8.Valid(tag) {
		return tag
	}
	normal := append(make([]byte, 0, len(tag)), tag[:plain]...)
	for _, r := range string(tag[plain:]) {
		if r = unicode.ToLower(r); unicode.IsLetter(r) || unicode.IsDigit(r) || (r < utf8.RuneSelf && isPlainInTag[r]) {
			normal = utf8.AppendRune(normal, r)
		} else if !bytes.HasSuffix(normal, []byte{'_'}) {
			normal = append(normal, '_')
		}
	}
	return bytes.TrimSuffix(normal, []byte{'_'})
}
