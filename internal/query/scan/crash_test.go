package scan

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// A child process runs this test too, and dies as it serves the request.
func TestAnotherNodesRuleThatCrashedThisOneIsRefusedAfterItsRestart(t *testing.T) {
	const variable = "SCAN_DIES_IN"
	dir, dies := os.LookupEnv(variable)
	if !dies {
		dir = t.TempDir()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+dir, "TMPDIR="+dir)
		output, _ := child.CombinedOutput()
		require.Contains(t, string(output), "panic: a bug")
	}
	n := newNode(t, 2)
	n.cfg.Guard = crashguard.New(crashguard.Config{Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, n.cfg.Guard.Open(dir))
	if dies {
		n.replica.onMark = func() {
			go panic("a bug")
			select {}
		}
	}
	q := aggregating(kernel.Aggregation{})
	q.Background = true
	if !dies {
		q.Tasks[0].MaxT += 30_000 // It is the rule's next window.
	}
	_, err := n.Serve(t.Context(), 7, must(q.Encode()))
	require.ErrorAs(t, err, new(*crashguard.Error))

	q.Tasks[0].Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "half", "0")}
	_, err = n.Serve(t.Context(), 7, must(q.Encode()))
	require.NoError(t, err, "the tenant's other rules are refused too")
}
