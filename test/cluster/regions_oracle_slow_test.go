//go:build slow

package cluster

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// Two clusters take random writes, edits and deletions, under pauses, cuts, a recovery and promotions. A third takes the same, and never
// fails. Once the two are healed, they have its samples, tokens, settings, rules and pages. Until then their answers are equal or marked.
func TestTwoRegionsEndAsOneThatNeverFails(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			playRegions(t, seed)
		})
	}
}

func playRegions(t *testing.T, seed uint64) {
	const turns = 3
	h := newRegionHistory(t, seed)
	recoversIn := h.random.IntN(turns)
	for turn := range turns {
		if h.act(6); turn == recoversIn {
			h.recoverStandby()
			h.act(3)
		}
		h.requireSame()
		if h.random.IntN(4) > 0 {
			h.setCut(true)
		}
		h.act(8)
		h.promote()
		h.act(5)
		h.heal()
		h.requireSame()
	}
}

// A region is a cluster, the address at which clients reach it, and the one at which the other cluster does.
type region struct {
	account
	cluster *localcluster.Cluster
	link    *switchboard
}

func (r region) running() []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *localcluster.Node) bool { return !n.Running() })
}

func (r region) run(line string) {
	r.t.Helper()
	eventually(r.t, func(t *assert.CollectT) { administering(r.running()[0]).run(t, line, 0) })
}

type regionHistory struct {
	t      *testing.T
	random *rand.Rand
	// active runs the tenant. hasGap says that it has been promoted, and that the other has not been waited for.
	active, other     region
	control           account
	hasGap            bool
	hook, controlHook *webhook
	// isLive is by the IDs of the tokens.
	tokens []issued
	isLive map[string]bool
	last   time.Time
	pauses sync.WaitGroup
}

func newRegionHistory(t *testing.T, seed uint64) *regionHistory {
	h := &regionHistory{t: t, random: rand.New(rand.NewPCG(seed, 0)), isLive: map[string]bool{}, hook: startWebhook(t), controlHook: startWebhook(t)}
	for i, r := range []*region{&h.active, &h.other} {
		c := startRegion(t, 3, 2+i)
		*r = region{account{t, startSwitch(t, c).URL, "a"}, c, startSwitch(t, c)}
	}
	t.Cleanup(h.pauses.Wait)
	h.control = account{t, startRegion(t, 1, 2).Nodes[0].URL, "a"}
	equip(h.active.account, h.hook)
	equip(h.control, h.controlHook)
	h.write()
	h.follow()
	return h
}

func (h *regionHistory) follow() {
	h.other.run("follow --from-token " + adminToken + " --from " + h.active.link.URL)
	h.other.awaitCopied()
}

func (h *regionHistory) both(method, path, body string) {
	h.t.Helper()
	h.t.Log(method, path, body)
	for _, a := range []account{h.active.account, h.control} {
		eventually(h.t, func(t *assert.CollectT) {
			got := a.call(method, path, body)
			require.True(t, got.status/100 == 2 || (method == "DELETE" && got.status == http.StatusNotFound), "%d %s", got.status, got.body)
		})
	}
}

// now never gives one time twice.
func (h *regionHistory) now() time.Time {
	time.Sleep(2 * time.Millisecond)
	h.last = time.Now()
	return h.last
}

func (h *regionHistory) write() {
	series := seriesAt(h.now(), float64(h.random.IntN(100)), fmt.Sprint("m", h.random.IntN(3)), "host", fmt.Sprint(h.random.IntN(4)))
	h.active.write(series)
	h.control.write(series)
}

// act has clients do some things, with a write before each.
func (h *regionHistory) act(count int) {
	for range count {
		h.write()
		switch n := h.random.IntN(3); h.random.IntN(9) {
		case 0, 1:
			if !h.hasGap {
				h.both("POST", fmt.Sprint("/api/v1/admin/tsdb/delete_series?match[]=m", n), "")
			}
		case 2:
			h.both("PUT", "/admin/tenants/a", fmt.Sprintf(`{%q: %d}`, []string{"max_series", "max_rules", "retention_days"}[n], 1000+h.random.IntN(100)))
		case 3:
			h.both("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(`{name: g%d, interval: 1s, rules: [{alert: A%[1]d, expr: "vector(1)"}]}`, n))
		case 4:
			// A promoted cluster cannot delete what it has yet to inherit.
			if path := fmt.Sprint("/prometheus/config/v1/rules/n/g", n); h.active.call("GET", path, "").status == http.StatusOK {
				h.both("DELETE", path, "")
			}
		case 5:
			made := decode[issued](h.t, h.active.must("POST", "/admin/tokens", `{"tenant": "a", "scopes": ["read"]}`))
			h.tokens, h.isLive[made.ID] = append(h.tokens, made), true
		case 6:
			h.revoke()
		case 7:
			h.pause()
		case 8:
			h.writeToTheOld()
		}
		h.requireEqualOrMarked()
	}
}

// revoke passes over a token that the promoted cluster has yet to hear of.
func (h *regionHistory) revoke() {
	if len(h.tokens) == 0 {
		return
	}
	token := h.tokens[h.random.IntN(len(h.tokens))]
	if h.isLive[token.ID] && strings.Contains(h.active.must("GET", "/admin/tokens", "").body, token.ID) {
		h.t.Log("revoking", token.ID)
		eventually(h.t, func(t *assert.CollectT) {
			require.Contains(t, []int{http.StatusOK, http.StatusNoContent, http.StatusNotFound}, h.active.call("DELETE", "/admin/tokens/"+token.ID, "").status)
		})
		h.isLive[token.ID] = false
	}
}

func (h *regionHistory) pause() {
	h.pauses.Wait()
	nodes := slices.Concat(h.active.running(), h.other.running())
	n := nodes[h.random.IntN(len(nodes))]
	h.t.Log("pausing", n.URL)
	n.Pause()
	h.pauses.Go(func() {
		time.Sleep(3 * time.Second)
		n.Resume()
	})
}

// writeToTheOld is a sender that has not moved. It moves once it is refused.
func (h *regionHistory) writeToTheOld() {
	series := seriesAt(h.now(), 1, "m0", "host", "stays")
	if got := post(h.other.url, remoteWrite(series), bearer(adminToken, "X-Scope-OrgID", "a")...); got.status/100 != 2 {
		h.active.write(series)
	}
	h.control.write(series)
}

func (h *regionHistory) setCut(isCut bool) {
	h.t.Log("cut:", isCut)
	for _, r := range []region{h.active, h.other} {
		if r.link.to.Store(r.cluster); isCut {
			r.link.to.Store(nil)
		}
	}
}

func (h *regionHistory) promote() {
	h.t.Log("promoting")
	eventually(h.t, func(t *assert.CollectT) {
		require.Contains(t, []int{http.StatusOK, http.StatusConflict}, h.other.call("POST", "/admin/standby/promote", "").status)
	})
	h.active, h.other, h.hasGap = h.other, h.active, true
	h.write()
}

// heal waits until no node says that the tenant has a gap, and has the old cluster follow.
func (h *regionHistory) heal() {
	h.setCut(false)
	for _, n := range h.active.running() {
		eventually(h.t, func(t *assert.CollectT) {
			require.Empty(t, decode[standbyStatus](t, call("GET", n.URL+"/admin/standby", "", bearer(adminToken)...)).Tenants)
		})
	}
	h.hasGap = false
	h.follow()
}

// recoverStandby goes on from one node, which has missed some changes.
func (h *regionHistory) recoverStandby() {
	h.t.Log("recovering the standby")
	h.pauses.Wait()
	nodes := h.other.cluster.Nodes
	nodes[0].Kill()
	h.act(3)
	h.other.awaitCopied()
	h.pauses.Wait()
	h.other.cluster.Kill()
	recoverAndStart(h.t, nodes[1:], nodes[:1])
	require.NoError(h.t, nodes[0].WaitReady(patiently(h.t)))
}

const allSamples = `{__name__=~"m."}[1h]`

// truth returns the control's complete answer.
func (h *regionHistory) truth() (want []string) {
	eventually(h.t, func(t *assert.CollectT) {
		var answer regionAnswer
		want, answer = h.control.ask(t, allSamples, h.last)
		require.True(t, answer.Tidemark.Complete, answer.Warnings)
	})
	return want
}

// showLife writes a sample that no answer selects. A sender of several hosts that stops is awaited for hours, and may leave the watermark
// short of its last sample. A standby rightly marks what is beyond the watermark.
func (h *regionHistory) showLife() {
	post(h.active.url, remoteWrite(seriesAt(time.Now(), 1, "alive", "host", "0")), bearer(adminToken, "X-Scope-OrgID", "a")...)
	// A node's address is a source too. Nothing can write there once a recovery has removed the node, so an operator releases it.
	type source struct{ Source string }
	var status struct{ Awaited []source }
	_ = json.Unmarshal([]byte(h.active.call("GET", "/api/v1/watermark", "").body), &status) // The caller comes again.
	for _, n := range h.active.cluster.Nodes {
		if !n.Running() && slices.Contains(status.Awaited, source{n.URL}) {
			h.t.Log("releasing", n.URL)
			h.active.call("POST", "/api/v1/watermark/release?source="+url.QueryEscape(n.URL), "")
		}
	}
}

func (h *regionHistory) requireEqualOrMarked() {
	want := h.truth()
	var got []string
	var answer regionAnswer
	eventually(h.t, func(t *assert.CollectT) { got, answer = h.active.ask(t, allSamples, h.last) })
	if answer.Tidemark.Complete {
		require.Equal(h.t, want, got)
	}
}

// requireSame is for two clusters that reach each other.
func (h *regionHistory) requireSame() {
	h.t.Helper()
	h.write()
	want := h.truth()
	// Once the standby says so, it has all.
	h.other.awaitCopied()
	for _, r := range []region{h.active, h.other} {
		eventually(h.t, func(t *assert.CollectT) {
			got, answer := r.ask(t, allSamples, h.last)
			if !answer.Tidemark.Complete {
				h.showLife()
				require.Fail(t, "the answer is marked", "%s: %v", r.url, answer.Warnings)
			} else if !slices.Equal(want, got) {
				h.t.Errorf("a complete answer of %s has\n%v\nin place of\n%v", r.url, got, want)
			}
		})
		eventually(h.t, func(t *assert.CollectT) {
			require.Equal(t, editsOf(h.control), editsOf(r.account))
			for _, token := range h.tokens {
				require.Equal(t, map[bool]int{true: http.StatusOK, false: http.StatusUnauthorized}[h.isLive[token.ID]], r.readsWith(token), token.ID)
			}
		})
	}
	eventually(h.t, func(t *assert.CollectT) {
		rules := regexp.MustCompile(`A\d`).FindAllString(h.control.call("GET", "/prometheus/config/v1/rules", "").body, -1)
		require.ElementsMatch(t, rules, openPagesOf(h.controlHook))
		require.ElementsMatch(t, rules, openPagesOf(h.hook), h.hook.history())
	})
}

func editsOf(a account) []string {
	settings := regexp.MustCompile(`"(max_series|max_rules|retention_days)":\d+`).FindAllString(a.call("GET", "/admin/tenants/a", "").body, -1)
	return append(slices.Compact(slices.Sorted(slices.Values(settings))), a.call("GET", "/prometheus/config/v1/rules", "").body)
}

// openPagesOf returns the alerts of which on call has last heard that they fire.
func openPagesOf(h *webhook) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	open := map[string]bool{}
	for _, line := range h.heard {
		if status, name, _ := strings.Cut(line, " "); status == "firing" && !strings.HasPrefix(name, "Tidemark") {
			open[name] = true
		} else {
			delete(open, name)
		}
	}
	return slices.Collect(maps.Keys(open))
}
