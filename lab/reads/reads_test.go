package reads

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// execute returns the results, and all that the command has printed.
func execute(t *testing.T, args ...string) (results []result, printed string, err error) {
	var out strings.Builder
	saved := filepath.Join(t.TempDir(), "results.json")
	cmd := Command()
	cmd.SilenceUsage = true
	cmd.SetArgs(append([]string{"--scale=0.01", "--settle=0s", "--save", saved}, args...))
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	err = cmd.ExecuteContext(t.Context())
	if text, err := os.ReadFile(saved); err == nil {
		require.NoError(t, json.Unmarshal(text, &results))
	}
	return results, out.String(), err
}

func TestEveryQueryGetsPrometheussAnswer(t *testing.T) {
	dir := t.TempDir()
	args := []string{"--binary", clustertest.Build(t), "--keep", dir, "--sets=small", "--rounds=0"}
	results, printed, err := execute(t, args...)
	require.NoError(t, err, printed)
	require.True(t, strings.HasSuffix(printed, "refused=0 wrong=0\n"), printed)
	require.Greater(t, len(results), 300)
	for _, r := range results {
		// A rule may well find nothing at its one moment.
		assert.True(t, r.Rows > 0 || strings.HasSuffix(r.Name, "/rule"), "%s has an empty answer, which checks little", r.Name)
	}

	// The kept folder is used again. With one answer in the place of all, a query must be found wrong.
	answers, err := filepath.Glob(filepath.Join(dir, "*", "answers", "*"))
	require.NoError(t, err)
	first, err := os.ReadFile(answers[0])
	require.NoError(t, err)
	for _, file := range answers {
		require.NoError(t, os.WriteFile(file, first, 0o644))
	}
	_, printed, err = execute(t, append(args, "--match=rate-(un)?even/rule")...)
	require.ErrorContains(t, err, "some answers were wrong")
	require.NotContains(t, printed, "loading")
}

func TestAPairIsTimedBesideAPeerAndProfiled(t *testing.T) {
	binary, dir := clustertest.Build(t), t.TempDir()
	args := []string{"--binary", binary, "--match", "pair/rate-(un)?even/rule", "--rounds=1"}
	peer := fmt.Sprintf("%s serve --data {data} --listen {listen} --peer-listen %s --partitions 8", binary, localcluster.FreeAddress())
	results, printed, err := execute(t, append(args, "--peer", peer, "--profile", dir, "--profile-for=1s")...)
	require.NoError(t, err, printed)
	require.Len(t, results, 2)
	require.Positive(t, results[0].gap())
	require.Contains(t, printed, "pair_lead=")
	require.FileExists(t, filepath.Join(dir, "pair.pprof"))
}

func TestBadFlagsAreExplained(t *testing.T) {
	for arg, want := range map[string]string{
		"--sets=huge":     "there is no data set",
		"--match=(":       "--match",
		"--match=nothing": "no query",
		"--earlier=none":  "a file of --save",
	} {
		_, _, err := execute(t, arg)
		require.ErrorContains(t, err, want)
	}
}
