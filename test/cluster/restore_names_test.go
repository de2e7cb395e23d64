package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
)

// restoreOverEarlySenders restores a tenant that has the names of 0.4.0 into one that was made with today's defaults.
func restoreOverEarlySenders(t *testing.T, send func(*localcluster.Node), wantExit int) *localcluster.Node {
	old, fresh, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	shell{node: old}.run(t, "tenant set default datadog_normalize_names=false otlp_scope_version_label=if_several", 0)
	send(old)
	shell{node: old}.run(t, "backup "+place, 0)
	send(fresh)
	shell{node: fresh}.run(t, "restore --no-gap "+place, wantExit)
	return fresh
}

// E312
func TestARestoreSaysNothingOfTheNamesOfAProtocolThatATenantDoesNotUse(t *testing.T) {
	t.Parallel()
	restoreOverEarlySenders(t, func(n *localcluster.Node) {
		d := datadogTeam{t: t, url: n.URL}
		require.Equal(t, 2, d.settled("POST", "/api/v2/write", "up,instance=a value=1").status/100)
	}, 0)
}

func TestDatadogsCountsFromBeforeARestoreAreFoundUnderTheirRestoredName(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E312", "the counts of the restored name") {
		return
	}
	at := time.Now().Unix() - 10
	fresh := restoreOverEarlySenders(t, func(n *localcluster.Node) {
		at++
		datadogTeam{t: t, url: n.URL}.send("/api/v1/series", fmt.Sprintf(`{"series": [{"metric": "hits-2xx", "type": "count", "host": "a", "points": [[%d, 1]]}]}`, at))
	}, 3)
	got := datadogTeam{t: t, url: fresh.URL}.ask(`sum(increase({"hits-2xx"}[10m]))`, at)
	require.Equal(t, map[string]string{"[]": "2"}, got, "the counts of the restored name")
}

func TestAPairThatCameBeforeARestoreCountsOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E531", "the pair counts twice") {
		return
	}
	old, fresh, place, at := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir(), time.Now().Add(-10*time.Minute)
	shell{node: old}.run(t, "tenant set a ha_replica_label=twin", 0)
	shell{node: old}.run(t, "backup "+place, 0)
	early := account{t, fresh.URL, "a"}
	early.write(seriesAt(at, 1, "up", "twin", "1"), seriesAt(at, 1, "up", "twin", "2"))
	shell{node: fresh}.run(t, "restore --no-gap "+place, 3)
	got, _ := early.ask(t, "count(up) == 1", at)
	require.Len(t, got, 1, "the pair counts twice")
}
