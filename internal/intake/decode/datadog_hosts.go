package decode

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/mailru/easyjson/jlexer"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// These are above what Datadog allows.
const maxHostTags, maxHostTagBytes = 256, 512

// An Announcement has the tags of an Agent's configuration. The Agent does not put them on its series. It announces them
// as it starts, and now and then afterwards, and expects the server to add them by the host's name.
type Announcement struct {
	Host string
	// Tags are as they were sent, but sorted.
	Tags []string
	// Info is the series of model.HostInfoMetric that stands for them, and Keys are what a query must know to use it.
	Info model.Labels
	Keys tenant.TagKeys
}

// DatadogHost is the Decoder of what an Agent sends to /intake/. It gives no series, and passes over all but a host's tags.
func DatadogHost(body []byte, b *Builder) error {
	var a Announcement
	announced := false
	in := jsonReader{Lexer: jlexer.Lexer{Data: bytes.TrimPrefix(body, byteOrderMark)}}
	readTags := func(source string) {
		if source != "system" { // The others are a cloud's, or another program's, and say nothing of the Agent's.
			in.SkipRecursive()
			return
		}
		announced = true
		in.list(func() {
			if tag := in.UnsafeBytes(); len(a.Tags) < maxHostTags && len(tag) <= maxHostTagBytes && utf8.Valid(tag) {
				a.Tags = append(a.Tags, string(tag))
			}
		})
	}
	in.object(func(key string) {
		switch key {
		case "internalHostname":
			a.Host = in.String()
		case "host-tags":
			in.object(readTags)
		default:
			in.SkipRecursive()
		}
	})
	if in.Error() != nil || in.mistyped || !announced || a.Host == "" || len(a.Host) > maxHostTagBytes || !utf8.ValidString(a.Host) {
		return nil
	}
	slices.Sort(a.Tags)
	a.Tags = slices.Compact(a.Tags)
	a.describe(&b.rules)
	b.Announced = &a
	return nil
}

// describe sets Info and Keys.
func (a *Announcement) describe(rules *Rules) {
	tags := splitHostTags(a.Tags, rules)
	for _, p := range tags {
		if slices.ContainsFunc(tags, func(o pair) bool { return bytes.Equal(o.name, p.name) && !bytes.Equal(o.value, p.value) }) {
			a.Keys.Repeated = append(a.Keys.Repeated, string(p.name))
		}
	}
	info := []string{model.MetricName, model.HostInfoMetric, model.HostInfoLabel, a.Host}
	for _, p := range joinTags(tags) {
		a.Keys.OfHosts = append(a.Keys.OfHosts, string(p.name))
		info = append(info, model.HostTagPrefix+string(p.name), string(p.value))
	}
	a.Info = model.FromStrings(info...)
}

// AnnouncementOf returns the one that has some tags.
func AnnouncementOf(host string, tags []string, rules *Rules) *Announcement {
	a := &Announcement{Host: host, Tags: tags}
	a.describe(rules)
	return a
}

// TagLabels returns the labels that a query gives the series of a host which has announced some tags.
func TagLabels(tags []string, rules *Rules) (l model.Labels) {
	for _, p := range joinTags(splitHostTags(tags, rules)) {
		l = model.AppendLabel(l, p.name, p.value)
	}
	return l
}

// AnnouncedTags returns tags that have some TagLabels.
func AnnouncedTags(l model.Labels, rules *Rules) (tags []string) {
	for name, value := range l.All() {
		key := string(name)
		values := []string{string(value)}
		if rules.NormalizeDatadog { // That would respell a comma.
			values = strings.Split(values[0], ",")
		}
		for _, v := range values {
			tags = append(tags, key+":"+v)
		}
	}
	slices.Sort(tags)
	return tags
}

// AgentsSign is the metric that an Agent sends about itself with each flush.
const AgentsSign = "datadog.agent.running"

// noteAgentsTags looks at the AgentsSign. It has the host's tags while the
// Agent's expected_tags_duration lasts, and otherwise little but the Agent's version.
func (s *datadogSeries) noteAgentsTags() {
	if string(s.metric) != AgentsSign || !s.b.rules.HostTags {
		return
	}
	isOther := func(p pair) bool {
		isStamp := func(stamp pair) bool { return isSameTag(p, stamp) }
		return !bytes.Equal(p.name, hostLabel) && !isAgentsVersion(p) && !slices.ContainsFunc(s.ofHost.of(s.period, &s.b.rules), isStamp)
	}
	if s.b.SignHasOtherTags = s.b.SignHasOtherTags || slices.ContainsFunc(s.tags, isOther); s.ofHost.IsAdded(s.period) {
		return
	}
	isAnnounced := func(p pair) bool {
		return s.b.rules.TagKeys.IsOfHosts(string(p.name)) && !isAgentsVersion(p)
	}
	mayAdd := slices.ContainsFunc(s.tags, isAnnounced)
	if stamps := s.ofHost.of(s.period, &s.b.rules); len(stamps) > 0 {
		mayAdd = !slices.ContainsFunc(stamps, func(stamp pair) bool { return !s.hasSent(stamp) })
	}
	if i := s.find(hostLabel); i >= 0 && mayAdd {
		s.b.MayAddTags = string(s.tags[i].value)
	}
}

func isAgentsVersion(p pair) bool {
	return string(p.name) == "version" && !slices.Contains(p.value, ',')
}

// HasTag reports whether a host's tags, as they were announced, give a label one value.
func (b *Builder) HasTag(tags []string, key, value string) bool {
	return slices.ContainsFunc(splitHostTags(tags, &b.rules), func(p pair) bool { return string(p.name) == key && HasValues(p.value, []byte(value)) })
}

// MayBeHostTag is false for a key that would give a series another meaning.
func MayBeHostTag(key, replicaLabel string) bool {
	return key != "" && len(key) <= maxHostTagBytes && !strings.HasPrefix(key, "__") && key != replicaLabel && key != model.HostLabel
}

func splitHostTags(tags []string, rules *Rules) (pairs []pair) {
	for _, tag := range tags {
		spelt := []byte(tag)
		if rules.NormalizeDatadog {
			spelt = normalizeTag(spelt)
		}
		if p := splitTag(spelt); MayBeHostTag(string(p.name), rules.ReplicaLabel) {
			pairs = append(pairs, p)
		}
	}
	return pairs
}

// noteRepeated takes a series' tags once their values have been joined.
func (b *Builder) noteRepeated(tags []pair) {
	for _, p := range tags {
		if bytes.IndexByte(p.value, ',') < 0 || len(p.name) > maxHostTagBytes || len(b.RepeatedKeys) > tenant.MaxTagKeys {
			continue
		}
		key := string(p.name)
		if !b.rules.TagKeys.IsRepeated(key) && !slices.Contains(b.RepeatedKeys, key) && utf8.Valid(p.name) && !strings.HasPrefix(key, "__") {
			b.RepeatedKeys = append(b.RepeatedKeys, string(p.name))
		}
	}
}
