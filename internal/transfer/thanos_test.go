package transfer

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/transfer/promdir"
)

// writeThanosBlock writes one point of up{job="api"}, in a block that was made from a source.
func writeThanosBlock(t *testing.T, dir, source, thanos string) {
	scratch := t.TempDir()
	_, err := promdir.WriteBlock(t.Context(), scratch, func(yield func(*promql.Series) error) error {
		up := labels.FromStrings("__name__", "up", "job", "api")
		return yield(&promql.Series{Metric: up, Floats: []promql.FPoint{{T: hour}}})
	})
	require.NoError(t, err)
	paths, _ := filepath.Glob(filepath.Join(scratch, "*", "meta.json"))
	text, err := os.ReadFile(paths[0])
	var meta promdir.Meta
	require.NoError(t, errors.Join(err, json.Unmarshal(text, &meta), json.Unmarshal([]byte(thanos), &meta.Thanos)))
	meta.Compaction.Sources = []string{source}
	text, err = json.Marshal(meta)
	require.NoError(t, errors.Join(err, os.WriteFile(paths[0], text, 0o600), os.CopyFS(dir, os.DirFS(scratch))))
}

func TestTheBlocksOfTwoServersKeepTheirExternalLabels(t *testing.T) {
	dir := t.TempDir()
	writeThanosBlock(t, dir, "A", `{"labels": {"cluster": "eu", "job": "other", "__compactor_shard_id__": "1_of_2"}}`)
	writeThanosBlock(t, dir, "B", `{"labels": {"cluster": "us"}}`)
	writeThanosBlock(t, dir, "B", `{"labels": {"cluster": "downsampled"}, "downsample": {"resolution": 300000}}`)
	const eu, us = `{__name__="up", cluster="eu", job="api"} 3600000`, `{__name__="up", cluster="us", job="api"} 3600000`

	all, some, onlyEU := points{}, points{}, allTime
	require.NoError(t, copyAll(t, partsOf(t, dir, allTime), all))
	require.Equal(t, points{eu: "0", us: "0"}, all)
	onlyEU.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "cluster", "eu")}
	require.NoError(t, copyAll(t, partsOf(t, dir, onlyEU), some))
	require.Equal(t, points{eu: "0"}, some)
}

func TestABucketThatCannotBeImportedWholeIsRefused(t *testing.T) {
	for want, second := range map[string]string{
		"several tenants":      `{"labels": {"__org_id__": "b"}}`,
		"lacks the raw points": `{"downsample": {"resolution": 300000}}`,
	} {
		dir := t.TempDir()
		writeThanosBlock(t, dir, "A", `{"labels": {"__org_id__": "a"}}`)
		writeThanosBlock(t, dir, "B", second)
		_, err := promdir.Open(dir)
		require.ErrorContains(t, err, want)
	}
}
