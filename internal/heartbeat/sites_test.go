package heartbeat

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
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

func newIntake() *Sender {
	return NewSender(SenderConfig{
		Name: "http://node", ExternalURL: "http://lb", Partitions: 1, Clock: clock.System(),
	})
}

// each returns a request with a series for each name, which stands in the place of "%".
func each(series, names string) string {
	var all []string
	for name := range strings.FieldsSeq(names) {
		all = append(all, strings.ReplaceAll(series, "%", name))
	}
	return strings.Join(all, "; ")
}

// inTurn returns the same request from each address, which stands in the place of "@".
func inTurn(addresses, request string) string {
	var all []string
	for address := range strings.FieldsSeq(addresses) {
		all = append(all, address+"> "+strings.ReplaceAll(request, "@", address))
	}
	return strings.Join(all, "|")
}

func TestASenderOfSeveralMachinesIsASourceOfItsOwn(t *testing.T) {
	own := strings.Repeat("go job=self instance=localhost:9090 site=eu;", 50)
	three, labelled := each("up instance=%:9100", "a b c"), each("up instance=% site=eu", "a b c")
	for requests, origin := range map[string]string{
		"A> " + three: "A",
		"A> " + three + "| A> go instance=localhost:9090":               "A",
		"A> cpu host=a | B> cpu host=d | A> cpu host=b | A> cpu host=c": "A",
		"A> " + each("up instance=localhost:9100 host=%", "a b c"):      "A",
		"A> " + three + "| B> up instance=a:9100":                       "B",
		inTurn("A B C", three):                                          "C",
		inTurn("A A B B A A", three):                                    "A", // A failover, and its return.
		inTurn("A B A B A B", each("up instance=%", "pager @1 @2 @3")):  "B",
		inTurn("A B A B A B", each("up instance=% site=@", "a b c")):    "B",
		labelled:                             "site=eu",
		labelled + "| up instance=d site=eu": "site=eu",
		each("up instance=% site=eu zone=%", "a b c"):                                       "site=eu",
		"cpu host=a site=eu | cpu host=d site=us | cpu host=b site=eu | cpu host=c site=eu": "site=eu",
		own + labelled + ";" + own + "go site=eu":                                           "site=eu",
	} {
		assert.Equal(t, "lb from "+origin, hearAll(newIntake(), requests), requests)
	}
}

func TestOneMachineStaysInTheCommonSource(t *testing.T) {
	const id = "123e4567-e89b-12d3-a456-42661417400"
	for name, requests := range map[string]string{
		"each at its address":         inTurn("A B C", "cpu host=@"),
		"with three names":            "A> " + each("up job=% instance=%:9100", "a a.example 10.0.0.1"),
		"with three agents":           "A> cpu host=a.example | A> up instance=a:9100 | A> load hostname=A",
		"with virtual hosts":          "A> " + each("hits instance=a host=%", "shop blog wiki"),
		"with those on localhost":     "A> " + each("hits instance=localhost:80 host=%", "shop blog wiki"),
		"with its pods":               "A> " + each("up instance=10.0.0.%:80 node=n", "1 2 3"),
		"with several processes":      "A> " + each("calls instance="+id+"%", "1 2 3"),
		"with probes":                 "A> " + each("up instance=https://%/", "a b c"),
		"with pings":                  "A> " + each("up job=ping instance=%; probe_success job=ping instance=%", "a b c"),
		"with two containers":         "A> " + each("up instance=app-%:8080", "1 2"),
		"with its fleet's containers": inTurn("A B C", each("up instance=app-%:8080 server=@", "1 2 3 4 5")),
		"that shares only a label":    "cpu host=a zone=1 | cpu host=b zone=1 | cpu host=c zone=1",
		"as does a central scraper":   "up instance=a zone=1; up instance=d zone=2 |" + each("up instance=% zone=1", "a b c"),
		"and a pool of two addresses": inTurn("A B", each("up host=%", "a b c")),
		"and a pool of three":         inTurn("A B C", each("up host=%", "a b c")),
	} {
		assert.Equal(t, "lb", hearAll(newIntake(), requests+"|"+requests), name)
	}
}

func TestASiteHasLeftOnceTwoOfItsMachinesComeFromElsewhere(t *testing.T) {
	for next, left := range map[string]bool{
		"B> " + each("up host=%", "d e x y z"):   true,
		"B> up host=a | B> up host=b":            true,
		"B> up host=a":                           false,
		"B> " + each("up host=%", "x y z"):       false,
		"B> up host=a; up host=b | A> up host=c": false,
	} {
		bubble.Test(t, func(t *testing.T) {
			s := newIntake()
			for request := range strings.SplitSeq("A> "+each("up host=%", "a b c d e")+"|"+next, "|") {
				hearAll(s, request)
				time.Sleep(time.Second)
			}
			assert.Equal(t, left, slices.ContainsFunc(s.tracker.heard["a"], func(r *pendingReport) bool {
				return r.Name == "lb from A" && r.Target == watermark.HasLeft
			}), next)
		})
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
		assert.Equal(t, want, newIntake().addressOf(given), "%+v", given)
	}
}

func TestAnExpiredTokenIsReportedForEverySourceThatCouldHaveIt(t *testing.T) {
	for client, want := range map[string][]string{"A": {"lb from A"}, "B": {"lb"}, "": {"lb", "lb from site=eu"}} {
		s := newIntake()
		hearAll(s, "A> "+each("up host=%", "a b c")+"|"+each("up host=% site=eu", "d e f"))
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
		"A> up instance=x:9100 job=a | B> up instance=x:9102 job=b": true,
		"A> up instance=x:9100 job=a | A> up instance=x:9102 job=b": false,
		"A> up instance=x:9101 job=a | B> up instance=x:9101 job=a": false,
		"A> memory host=a pod=web | B> memory host=a pod=db":        false,
	} {
		s := newIntake()
		hearAll(s, requests)
		assert.Equal(t, several, s.tracker.heard["a"][0].Target == watermark.SeveralHosts, requests)
	}
}

func TestHostsOfOneNameBehindOneSenderAreSeveral(t *testing.T) {
	if knownbug.Open(t, "T722", "taken for one host") {
		return
	}
	assert.True(t, seemsSeveral("node_load1 instance=x:9101 job=a | pg_up instance=x:9102 job=b"), "taken for one host")
}

func TestSitesWithoutAnAddressOrASiteLabelAreToldApart(t *testing.T) {
	if knownbug.Open(t, "A20", "share a source") {
		return
	}
	s := newIntake()
	assert.NotEqual(t, hearAll(s, each("up host=%", "a b c")), hearAll(s, each("up host=%", "d e f")), "they share a source")
}

func TestOneHostThatLeavesASiteIsNoSiteAfterAMinute(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newIntake()
		hearAll(s, "A> "+each("up host=%", "a b c")+"| B> up host=a")
		time.Sleep(70 * time.Second)
		assert.Equal(t, "lb", hearAll(s, "B> up host=a"))
	})
}

func TestAHostWithThreeContainersOfItsOwnIsNoSite(t *testing.T) {
	if knownbug.Open(t, "T1141", "taken for a site") {
		return
	}
	assert.Equal(t, "lb", hearAll(newIntake(), "A> "+each("up instance=app-%:8080", "1 2 3")), "taken for a site")
}

func TestASiteThatNoIntakeSeesThreeHostsOfIsFound(t *testing.T) {
	if knownbug.Open(t, "T1321", "no intake finds it") {
		return
	}
	var sources []string
	for _, hosts := range []string{"a b", "c d", "e f"} {
		sources = append(sources, hearAll(newIntake(), strings.ReplaceAll(each("cpu host=% site=eu", hosts), ";", "|")))
	}
	assert.Contains(t, sources, "lb from site=eu", "no intake finds it")
}

func TestAHostThatSharesOnlyAnEnvironmentIsNotOfItsSite(t *testing.T) {
	for next, want := range map[string]string{
		"up instance=lone env=prod": "lb",
		"up job=a instance=lone:1 env=prod; up job=b instance=lone:2 env=prod":                "lb",
		"load instance=localhost:9100 host=lone env=prod":                                     "lb",
		"up instance=lone env=prod | up instance=b env=prod":                                  "lb from env=prod",
		"pg_up job=pg instance=b:9187 env=prod":                                               "lb from env=prod",
		"go instance=localhost:9090 env=prod":                                                 "lb from env=prod",
		"up instance=x env=prod; up instance=y env=prod | up instance=y env=prod":             "lb from env=prod",
		"up instance=a env=prod; up job=j instance=y env=prod | up job=j instance=y env=prod": "lb from env=prod",
	} {
		s := newIntake()
		hearAll(s, each("up instance=% env=prod", "a b c d e f g h i j k l"))
		assert.Equal(t, want, hearAll(s, next), next)
		assert.Equal(t, want, hearAll(s, next), "again: %s", next)
	}
}
