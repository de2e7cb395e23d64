package ruler

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// silences are what the world's Alertmanagers keep while "silences" is set, by their authors.
type silences struct {
	silencesMu sync.Mutex
	byAuthor   map[any]map[string]any
}

func (s *silences) serveSilences(r *http.Request) (*http.Response, error) {
	s.silencesMu.Lock()
	defer s.silencesMu.Unlock()
	var answer any = struct{}{}
	switch {
	case strings.HasSuffix(r.URL.Path, "/status"):
		answer = map[string]time.Time{"uptime": time.Now().Add(-time.Hour)}
	case r.Method == http.MethodPost:
		posted := map[string]any{"updatedAt": time.Now()}
		if err := json.NewDecoder(r.Body).Decode(&posted); err != nil {
			return nil, err
		}
		s.byAuthor[posted["createdBy"]] = posted
	default:
		list := []any{}
		for _, silence := range s.byAuthor {
			list = append(list, silence)
		}
		answer = list
	}
	body, err := json.Marshal(answer)
	header := http.Header{"Date": {time.Now().UTC().Format(http.TimeFormat)}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func (s *silences) countSilences() int {
	s.silencesMu.Lock()
	defer s.silencesMu.Unlock()
	return len(s.byAuthor)
}

// withANodeCutOff returns a world at 200 s whose last node has just been cut off. Its Alertmanager keeps silences.
func withANodeCutOff(t *testing.T) *world {
	w := newWorld(t, "http://a")
	w.fail("silences", true)
	w.load("{name: g, interval: 10s, rules: [{alert: Never, expr: nothing}]}", 1)
	w.runTo(200)
	assert.Zero(t, w.countSilences(), "a healthy cluster has written a silence")
	w.fail("cut", true)
	return w
}

func TestANodeThatIsCutOffLearnsFromTheAlertmanagerThatTheOthersAreOnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withANodeCutOff(t)
		assert.Empty(t, w.runTo(900), "a false page")

		w.nodes[0].stop()
		w.nodes[1].stop()
		assert.Contains(t, w.runTo(1200), delayedAlert+`{severity="critical"} fires`, "a missed page")
	})
}

// The tenant is held from 600 s, and the others stop just before they would report that.
func TestATestimonyEndsBeforeItsTenantHasWaitedTooLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withANodeCutOff(t)
		w.runTo(600)
		w.fail("agents", true)
		assert.Empty(t, w.runTo(880))
		w.nodes[0].stop()
		w.nodes[1].stop()
		assert.Contains(t, w.runTo(905), "fires", "a late page")
	})
}

func TestATestimonyDoesNotVouchForAGroupThatItsAuthorDidNotKnow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withANodeCutOff(t)
		w.runTo(600)
		notifier := w.nodes[2].scheduler.cfg.Notifier
		assert.True(t, notifier.IsVouchedFor(t.Context(), "http://a", w.tenant.ID, w.RulesVersion()))
		assert.False(t, notifier.IsVouchedFor(t.Context(), "http://a", w.tenant.ID, w.RulesVersion()+1))
	})
}
