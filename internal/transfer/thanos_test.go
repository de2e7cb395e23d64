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
	writeThanosPoints(t, dir, source, thanos, promql.FPoint{T: hour})
}

func writeThanosPoints(t *testing.T, dir, source, thanos string, points ...promql.FPoint) {
	scratch := t.TempDir()
	_, err := promdir.WriteBlock(t.Context(), scratch, func(yield func(*promql.Series) error) error {
		up := labels.FromStrings("__name__", "up", "job", "api")
		return yield(&promql.Series{Metric: up, Floats: points})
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

func TestSeriesThatHideTheirExternalLabelAreKeptApartOrRefused(t *testing.T) {
	dir := t.TempDir()
	writeThanosBlock(t, dir, "A", `{"labels": {"job": "eu"}}`)
	check := func(export bool) (points, error) {
		folder, err := promdir.Open(dir)
		require.NoError(t, err)
		defer folder.Close()
		folder.ExportLabels = export
		got := points{}
		hidden, err := CheckFolder(t.Context(), folder, allTime, &Backfill{})
		require.Equal(t, export, len(hidden) == 0)
		require.NoError(t, copyAll(t, FolderParts(folder, allTime), got))
		return got, err
	}
	got, err := check(false)
	require.NoError(t, err)
	require.Equal(t, points{`{__name__="up", job="api"} 3600000`: "0"}, got, "one server's series keep the names of earlier imports")

	writeThanosBlock(t, dir, "B", `{"labels": {"job": "us"}}`)
	_, err = check(false)
	require.ErrorContains(t, err, "--exported-labels")
	got, err = check(true)
	require.NoError(t, err)
	require.Equal(t, points{
		`{__name__="up", exported_job="api", job="eu"} 3600000`: "0", `{__name__="up", exported_job="api", job="us"} 3600000`: "0",
	}, got)
}

func TestWhatAStoreLeavesBehindIsPassedOverAndNamed(t *testing.T) {
	touch := func(path string) error {
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("{}"), 0o600))
	}
	for name, c := range map[string]struct {
		leave     func(dir, id string) error
		isPartial bool
	}{
		"marked by Thanos": {leave: func(dir, id string) error { return touch(filepath.Join(dir, id, "deletion-mark.json")) }},
		"marked by Mimir":  {leave: func(dir, id string) error { return touch(filepath.Join(dir, "markers", id+"-deletion-mark.json")) }},
		"without its meta": {func(dir, id string) error { return os.Remove(filepath.Join(dir, id, "meta.json")) }, true},
	} {
		dir := t.TempDir()
		writeThanosBlock(t, dir, "A", `{"labels": {"dc": "north"}}`)
		entries, err := os.ReadDir(dir)
		require.NoError(t, errors.Join(err, c.leave(dir, entries[0].Name())))
		writeThanosBlock(t, dir, "B", `{"labels": {"site": "north"}}`)
		folder, err := promdir.Open(dir)
		require.NoError(t, err, name)
		got := points{}
		require.NoError(t, copyAll(t, FolderParts(folder, allTime), got))
		require.Equal(t, points{`{__name__="up", job="api", site="north"} 3600000`: "0"}, got, name)
		require.Equal(t, []string{entries[0].Name()}, append(folder.Retired, folder.Partial...), name)
		require.Equal(t, c.isPartial, len(folder.Partial) > 0, name)
		folder.Close()
	}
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

// G147
func TestALabelIsDroppedOnlyIfThatMergesNoTwoSeries(t *testing.T) {
	at := func(value float64, seconds ...int64) (points []promql.FPoint) {
		for _, s := range seconds {
			points = append(points, promql.FPoint{T: hour + 1000*s, F: value})
		}
		return points
	}
	for name, c := range map[string]struct {
		second  []promql.FPoint
		refused bool
	}{
		"scraped at other times": {at(1, 7, 22), true},
		"with other values":      {at(2, 0, 15, 30), true},
		"a copy":                 {at(1, 0, 15, 30), false},
		"a copy with a hole":     {at(1, 0, 30, 45), false},
		"a successor":            {at(2, 40, 55), false},
	} {
		dir := t.TempDir()
		writeThanosPoints(t, dir, "A", `{"labels": {"tenant_id": "a"}}`, at(1, 0, 15, 30)...)
		writeThanosPoints(t, dir, "B", `{"labels": {"tenant_id": "b"}}`, c.second...)
		folder, err := promdir.Open(dir)
		require.NoError(t, err)
		folder.DropExternalLabel("tenant_id")
		_, err = CheckFolder(t.Context(), folder, allTime, &Backfill{})
		require.Equal(t, c.refused, err != nil, "%s: %v", name, err)
		folder.Close()
	}
}

// G147
func TestOnlyAStoresOwnNotesAreLeftOutOfItsExternalLabels(t *testing.T) {
	dir, all := t.TempDir(), points{}
	writeThanosBlock(t, dir, "A", `{"labels": {"__cluster__": "eu", "__ingester_id__": "1"}}`)
	require.NoError(t, copyAll(t, partsOf(t, dir, allTime), all))
	require.Equal(t, points{`{__cluster__="eu", __name__="up", job="api"} 3600000`: "0"}, all)
}
