package scan

import (
	"log/slog"
	"os"
	"os/exec"
	"runtime/debug"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/rpc"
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
	q.Background, q.Asker = true, 1
	if !dies {
		q.Tasks[0].MaxT += 30_000 // It is the rule's next window.
	}
	_, err := n.Serve(t.Context(), 7, must(q.Encode()))
	require.ErrorAs(t, err, new(*crashguard.Error))
	require.NotErrorIs(t, err, ErrPanic, "a rule is blamed for a crash that may not be its own")

	q.Tasks[0].Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "half", "0")}
	_, err = n.Serve(t.Context(), 7, must(q.Encode()))
	require.NoError(t, err, "the tenant's other rules are refused too")
}

func recurse(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

// Here the child process overflows the stack of the scan itself, which leaves no doubt.
func TestOnlyTheRuleThatSurelyCrashedThisNodeIsBlamed(t *testing.T) {
	const variable = "SCAN_OVERFLOWS_IN"
	dir, dies := os.LookupEnv(variable)
	if !dies {
		dir = t.TempDir()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+dir, "TMPDIR="+dir)
		output, _ := child.CombinedOutput()
		require.Contains(t, string(output), "stack overflow")
	}
	n := newNode(t, 2)
	n.cfg.Guard = crashguard.New(crashguard.Config{Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, n.cfg.Guard.Open(dir))
	if dies {
		debug.SetMaxStack(1 << 20)
		n.replica.onMark = func() { t.Log(recurse(0)) }
	}
	q := aggregating(kernel.Aggregation{})
	q.Background, q.Asker = true, 1
	_, err := n.Serve(t.Context(), 7, must(q.Encode()))
	require.ErrorIs(t, err, ErrPanic)

	q.Asker = 2
	_, err = n.Serve(t.Context(), 7, must(q.Encode()))
	require.NoError(t, err, "another rule with the same selectors is refused too")
}

// The rule's node knows a panic by how the error begins, whether it has asked another node or itself.
func TestAPanicBeforeTheReadingIsKnownAsOne(t *testing.T) {
	n := newNode(t, 2)
	n.cfg.Logger = slog.New(slog.DiscardHandler)
	n.cfg.Guard = crashguard.New(crashguard.Config{Clock: clock.System(), Logger: n.cfg.Logger})
	n.replica.onMark = func() { panic("a bug") }
	q := aggregating(kernel.Aggregation{})
	q.Background = true
	for _, from := range []rpc.NodeID{7, n.cfg.Self} {
		_, err := n.Serve(t.Context(), from, must(q.Encode()))
		require.EqualError(t, err, ErrPanic.Error()+": a bug")
	}
}
