package notify

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

func newClient() *Client {
	return NewClient(Config{URLs: []string{"http://shared"}, TenantURLs: func(tenant string) []string {
		return map[string][]string{"picky": {"http://own"}}[tenant]
	}})
}

func TestATenantsOwnAlertmanagersReplaceTheClusters(t *testing.T) {
	require.Equal(t, []string{"http://own"}, newClient().Destinations("picky"))
	require.Equal(t, []string{"http://shared"}, newClient().Destinations("acme"))
}

func TestPostNamesTheTenantAndSuitsAnOldAlertmanager(t *testing.T) {
	taken := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if strings.Contains(string(body), "service.name") {
			http.Error(w, "invalid label set", http.StatusBadRequest)
		} else if r.URL.Path == "/am/api/v2/alerts" && r.Header.Get("X-Scope-OrgID") == "acme" {
			taken <- string(body)
		}
	}))
	defer server.Close()

	for _, path := range []string{"/am/", "/am/api/v2/alerts"} {
		alert := Alert{Labels: model.FromStrings("service.name", "shop", "tenant", "victim"), StartsAt: 1000, EndsAt: 2500}
		require.NoError(t, newClient().Post(t.Context(), server.URL+path, "acme", []Alert{alert}))
		require.Len(t, taken, 1)
		require.JSONEq(t, `[{"labels": {"service_name": "shop", "tenant": "acme", "exported_tenant": "victim"}, "annotations": {},
			"startsAt": "1970-01-01T00:00:01Z", "endsAt": "1970-01-01T00:00:02.5Z"}]`, <-taken)
	}
}

func TestPostFollowsARedirectToAnotherPathIfThatKeepsTheBody(t *testing.T) {
	for status, followed := range map[int]bool{http.StatusPermanentRedirect: true, http.StatusFound: false} {
		routes := http.NewServeMux()
		routes.Handle("/api/v2/alerts", http.RedirectHandler("/moved", status))
		routes.HandleFunc("/moved", func(http.ResponseWriter, *http.Request) {})
		server := httptest.NewServer(routes)
		defer server.Close()
		require.Equal(t, followed, newClient().Post(t.Context(), server.URL, "acme", nil) == nil, status)
	}
}

func TestPostFollowsNoRedirectToAnotherAddress(t *testing.T) {
	internal := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") }))
	defer internal.Close()
	server := httptest.NewServer(http.RedirectHandler(internal.URL, http.StatusTemporaryRedirect))
	defer server.Close()

	err := newClient().Post(t.Context(), strings.Replace(server.URL, "//", "//user:secret@", 1), "acme", nil)
	require.ErrorContains(t, err, "307")
	require.NotContains(t, err.Error(), "secret")
}

func TestALatePageStaysFiringForAsLongAsItFired(t *testing.T) {
	const told = int64(10 * time.Hour / time.Millisecond)
	for _, c := range []struct{ fired, since, wait time.Duration }{
		{fired: time.Minute, since: time.Second, wait: 59 * time.Second},
		{fired: time.Minute, since: time.Minute},
		{fired: time.Hour, since: time.Minute, wait: maxShown - time.Minute},
		{fired: time.Minute, since: -time.Hour, wait: time.Minute},
	} {
		page := &rulestate.Page{ID: 1, StartsAt: 1, EndsAt: 1 + c.fired.Milliseconds(), Deliveries: []rulestate.Delivery{{To: 7, At: told}}}
		var w shownTimer
		p := w.planFor([]*rulestate.Page{page}, 7, told+c.since.Milliseconds(), 0)
		require.Equal(t, c.wait, p.wait, "%+v", c)
		require.Equal(t, c.wait == 0, len(p.resolved) == 1, "%+v", c)
		require.Len(t, w.planFor([]*rulestate.Page{page}, 7, 0, maxShown).resolved, 1, "no clock may delay the resolution for good")
	}
}

func TestTheOutboxIsBounded(t *testing.T) {
	c := newClient()
	a := c.destinationID("a")
	b := c.destinationID("b")
	both := []string{"a", "b"}
	pages := []*rulestate.Page{
		{ID: 1, EndsAt: 2, Deliveries: []rulestate.Delivery{{To: a, Resolved: true}, {To: b, Resolved: true}}},
		{ID: 2, EndsAt: 2, Deliveries: []rulestate.Delivery{{To: a, Resolved: true}}},
		{ID: 3, EndsAt: 2, Deliveries: []rulestate.Delivery{{To: a, Resolved: true}, {To: b}}},
		{ID: 4, EndsAt: 2},
		{ID: 5},
	}
	noneInFlight := func(*rulestate.Page) bool { return false }
	op, _ := c.discardable(pages, both, 1000, noneInFlight)
	require.Equal(t, []uint64{1}, op.Pages)
	op, _ = c.discardable(pages, both, 2*otherDestinationsTimeout.Milliseconds(), noneInFlight)
	require.Equal(t, []uint64{2, 1}, op.Pages, "only a page that b never heard of, and a did, may be given up")
	op, _ = c.discardable(pages, nil, 1000, noneInFlight)
	require.Equal(t, []uint64{4, 3, 2, 1}, op.Pages)

	pages = pages[3:]
	for i := range uint64(maxResolved) {
		pages = append(pages, &rulestate.Page{ID: 6 + i, EndsAt: 2})
	}
	op, lost := c.discardable(pages, both, 1000, noneInFlight)
	require.Equal(t, []uint64{4}, op.Pages)
	require.Equal(t, 1, lost)
}

func TestNoPageIsGivenUpHoweverManyWaitForAnAlertmanager(t *testing.T) {
	const symptom = "a page that nobody has heard of is dropped"
	if knownbug.Open(t, "E529", symptom) {
		return
	}
	var pages []*rulestate.Page
	for i := range uint64(maxResolved + 1) {
		pages = append(pages, &rulestate.Page{ID: 1 + i, EndsAt: 2})
	}
	_, lost := newClient().discardable(pages, []string{"a"}, 1000, func(*rulestate.Page) bool { return false })
	require.Zero(t, lost, symptom)
}

func TestAnErrorNamesOnlyTheHostOfAnAlertmanager(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	address := strings.Replace(server.URL, "//", "//secret:secret@", 1) + "/secret?key=secret"
	refused := newClient().Post(t.Context(), address, "acme", nil)
	server.Close()
	for _, err := range []error{refused, newClient().Post(t.Context(), address, "acme", nil)} {
		require.ErrorContains(t, err, server.URL)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestNodesAgreeOnAnAlertmanagerThatEachKnowsByItsOwnURL(t *testing.T) {
	first := NewClient(Config{URLs: []string{"http://proxy-1/a", "http://proxy-1/b"}})
	second := NewClient(Config{URLs: []string{"http://proxy-2/a", "http://proxy-2/b"}})
	require.Equal(t, first.destinationID("http://proxy-1/b"), second.destinationID("http://proxy-2/b"))
	require.NotEqual(t, first.destinationID("http://proxy-1/a"), second.destinationID("http://proxy-2/b"))
}

// An Alertmanager with a group_interval of 15 minutes would have paged for a breach of 20. It got this one late, 14 minutes ago.
func TestALatePageOutlastsALongGroupIntervalOfAnOutsideAlertmanager(t *testing.T) {
	const told = int64(10 * time.Hour / time.Millisecond)
	page := &rulestate.Page{ID: 1, StartsAt: 1, EndsAt: 1 + 20*time.Minute.Milliseconds(), Deliveries: []rulestate.Delivery{{To: 7, At: told}}}
	w := shownTimer{longestTurn: 15*time.Minute + turnSlack}
	require.Empty(t, w.planFor([]*rulestate.Page{page}, 7, told+14*time.Minute.Milliseconds(), 0).resolved, "it is resolved before its group's turn")
}
