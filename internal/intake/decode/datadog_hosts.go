package decode

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/mailru/easyjson/jlexer"
)

// An Agent does not put the tags of its configuration on its series. It announces them as it starts, and now and then
// afterwards, and expects the server to add them by the host's name.

const (
	hostKeyPrefix = "host/"
	// These are above what Datadog allows.
	maxHostTags, maxHostTagBytes = 256, 512
)

// DatadogHost is the Decoder of what an Agent sends to /intake/. It gives no series, and passes over all but a host's tags.
func DatadogHost(body []byte, b *Builder) error {
	if !b.rules.HostTags {
		return nil
	}
	var host string
	var tags []string
	announced := false
	in := jsonReader{Lexer: jlexer.Lexer{Data: bytes.TrimPrefix(body, byteOrderMark)}}
	readTags := func(source string) {
		if source != "system" { // The others are a cloud's.
			in.SkipRecursive()
			return
		}
		in.list(func() {
			if tag := in.UnsafeBytes(); len(tags) < maxHostTags && len(tag) <= maxHostTagBytes && utf8.Valid(tag) {
				tags = append(tags, string(tag))
			}
		})
	}
	in.object(func(key string) {
		switch key {
		case "internalHostname":
			host = in.String()
		case "host-tags":
			announced = true
			in.object(readTags)
		default:
			in.SkipRecursive()
		}
	})
	if in.Error() != nil || in.mistyped || !announced || host == "" || len(host) > maxHostTagBytes || !utf8.ValidString(host) {
		return nil
	}
	slices.Sort(tags)
	tags = slices.Compact(tags)
	key := hostKeyPrefix + host
	if known, ok := b.rules.Learned[key]; !slices.Equal(known.Tags, tags) || (ok && known.NeedsRenewal(b.rules.Now)) {
		b.learn(key, tags)
	}
	return nil
}

// hostLabels are those of the tags of the last host that a request has named.
type hostLabels struct {
	host  []byte
	pairs []pair
}

// of leaves out the tags that would make a series invalid, or give it another meaning.
func (h *hostLabels) of(host []byte, rules *Rules) []pair {
	if bytes.Equal(host, h.host) {
		return h.pairs
	}
	h.host, h.pairs = host, h.pairs[:0]
	for _, tag := range rules.Learned[hostKeyPrefix+string(host)].Tags {
		p := splitTag([]byte(tag))
		tooLong := rules.MaxLabelBytes > 0 && max(len(p.name), len(p.value)) > rules.MaxLabelBytes
		if tag != "" && !tooLong && !strings.HasPrefix(tag, "__") && string(p.name) != rules.ReplicaLabel {
			h.pairs = append(h.pairs, p)
		}
	}
	return h.pairs
}

// addHostTags adds those whose keys the series lacks, as far as it has room. They must not cost it its points.
func (s *datadogSeries) addHostTags() {
	const nameAndTemporality = 2
	if !s.b.rules.HostTags || len(s.b.rules.Learned) == 0 {
		return
	}
	own := s.tags
	find := func(name []byte) int {
		return slices.IndexFunc(own, func(p pair) bool { return bytes.Equal(p.name, name) })
	}
	host := find(hostLabel)
	if host < 0 {
		return
	}
	for _, p := range s.ofHost.of(own[host].value, &s.b.rules) {
		if len(s.tags)+nameAndTemporality < s.b.mostLabels() && find(p.name) < 0 {
			s.tags = append(s.tags, p)
		}
	}
}
