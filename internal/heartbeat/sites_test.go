package heartbeat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// hearAll gives an intake requests through the load balancer "lb", with bars between them. Each may begin with its
// sender's address and ">". It returns the source of the last.
func hearAll(s *Sender, requests string) (source string) {
	for text := range strings.SplitSeq(requests, "|") {
		address, series, ok := strings.Cut(text, ">")
		if !ok {
			address, series = "", text
		}
		r, now := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender"), s.Now().UnixMilli()
		r.From(Addressing{Host: "lb", Client: strings.TrimSpace(address), Peer: "10.9.9.9", Proxied: ok})
		r.Covers(parseRequest(series), now, now)
		r.Accepted()
		source = r.active.source
	}
	return source
}

func newIntake(writesV9 bool) *Sender {
	return NewSender(SenderConfig{
		Name: "http://node", ExternalURL: "http://lb", Partitions: 1, Clock: clock.System(),
		WritesV9: func() bool { return writesV9 },
	})
}

func TestASenderOfSeveralMachinesIsASourceOfItsOwn(t *testing.T) {
	own := strings.Repeat("go job=self instance=localhost:9090 site=eu;", 50)
	for requests, origin := range map[string]string{
		"A> up instance=a:9100; up instance=b:9100":                                   "A",
		"A> up instance=a:9100; up instance=b:9100 | A> go instance=localhost:9090":   "A",
		"A> cpu host=a | B> cpu host=c | A> cpu host=b":                               "A",
		"A> up host=a; up host=b | B> up host=a; up host=b | C> up host=a; up host=b": "C",
		"up instance=a site=eu; up instance=b site=eu":                                "site=eu",
		"up instance=a site=eu; up instance=b site=eu | up instance=c site=eu":        "site=eu",
		"up instance=a site=eu zone=1; up instance=b site=eu zone=2":                  "site=eu",
		"cpu host=a site=eu | cpu host=c site=us | cpu host=b site=eu":                "site=eu",
		own + "up instance=a site=eu; up instance=b site=eu;" + own + "go site=eu":    "site=eu",
	} {
		assert.Equal(t, "lb from "+origin, hearAll(newIntake(false), requests), requests)
		assert.Equal(t, "lb", hearAll(newIntake(true), requests), "the last release knows no sites")
	}
}

func TestOneMachineStaysInTheCommonSource(t *testing.T) {
	const id = "123e4567-e89b-12d3-a456-42661417400"
	for name, requests := range map[string]string{
		"each at its address":       "A> cpu host=a | B> cpu host=b",
		"with two names":            "A> up job=node instance=a:9100; up job=pg instance=10.0.0.1:9187",
		"with two agents":           "A> cpu host=a.example | A> up instance=a:9100",
		"with virtual hosts":        "A> hits instance=a host=shop; hits instance=a host=blog | A> hits instance=a host=blog",
		"with its pods":             "A> up instance=10.0.0.1:80 node=n; up instance=10.0.0.2:80 node=n | A> up instance=10.0.0.2:80 node=n",
		"with several processes":    "A> calls instance=" + id + "1 | A> calls instance=" + id + "2",
		"with probes":               "A> up instance=https://a/; up instance=https://b/",
		"that shares only a label":  "cpu host=a zone=1 | cpu host=b zone=1",
		"as does a central scraper": "up instance=a zone=1; up instance=c zone=2 | up instance=a zone=1; up instance=b zone=1",
		"and a pool of addresses":   "A> up host=a; up host=b | B> up host=a; up host=b",
	} {
		assert.Equal(t, "lb", hearAll(newIntake(false), requests+"|"+requests), name)
	}
}

func TestTheConnectionsAddressCountsOnlyIfTheSenderWasGivenThisNode(t *testing.T) {
	for given, want := range map[Addressing]string{
		{Host: "node", Peer: "10.0.0.1"}:                                    "10.0.0.1",
		{Host: "node", Peer: "127.0.0.1"}:                                   "",
		{Host: "lb", Peer: "10.0.0.1"}:                                      "",
		{Host: "another-name", Peer: "10.0.0.1"}:                            "",
		{Host: "node", Peer: "10.0.0.1", Client: "10.0.0.2", Proxied: true}: "10.0.0.2",
	} {
		assert.Equal(t, want, newIntake(false).addressOf(given), "%+v", given)
	}
}

func TestAnExpiredTokenIsReportedForEverySourceThatCouldHaveIt(t *testing.T) {
	for client, want := range map[string][]string{"A": {"lb from A"}, "B": {"lb"}, "": {"lb", "lb from site=eu"}} {
		s := newIntake(false)
		hearAll(s, "A> up host=a; up host=b | up host=c site=eu; up host=d site=eu")
		s.Expired(tenant.New("a", tenant.Defaults(), 0, 1), Addressing{Host: "lb", Client: client}, "7f")
		var names []string
		for _, r := range s.tracker.heard["a"] {
			if r.Token != "" {
				names = append(names, r.Name)
			}
		}
		assert.Equal(t, want, names)
	}
}

func TestAddressesTellHostsOfOneNameFromOneHostsExporters(t *testing.T) {
	for requests, several := range map[string]bool{
		"A> up instance=x:9101 job=a | B> up instance=x:9102 job=b": true,
		"A> up instance=x:9101 job=a | A> up instance=x:9102 job=b": false,
		"A> up instance=x:9101 job=a | B> up instance=x:9101 job=a": false,
		"A> memory host=a pod=web | B> memory host=a pod=db":        false,
	} {
		s := newIntake(false)
		hearAll(s, requests)
		assert.Equal(t, several, s.tracker.heard["a"][0].Target == watermark.SeveralHosts, requests)
	}
}

func TestHostsOfOneNameBehindOneSenderAreSeveral(t *testing.T) {
	if knownbug.Open(t, "T722", "taken for one host") {
		return
	}
	assert.True(t, seemsSeveral("up instance=x:9101 job=a | up instance=x:9102 job=b", false), "taken for one host")
}

func TestSitesWithoutAnAddressOrASiteLabelAreToldApart(t *testing.T) {
	if knownbug.Open(t, "A20", "share a source") {
		return
	}
	s := newIntake(false)
	assert.NotEqual(t, hearAll(s, "up host=a; up host=b"), hearAll(s, "up host=c; up host=d"), "they share a source")
}
