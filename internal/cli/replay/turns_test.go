package replay

import (
	"testing"

	common "github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

// The alert fires from minute 4, and is then kept by a new series in every second minute.
func TestSeriesThatTakeTurnsKeepOneAlertFiring(t *testing.T) {
	cluster := clusterWithSeries(t, func(at int) common.Metric {
		if at < 1 || (at > 6 && at%2 == 1) {
			return nil
		}
		return common.Metric{"pod": common.LabelValue(common.Time(at).String())}
	})
	for from := int64(10); from < 60; from++ {
		r := &Replay{Cluster: cluster, From: from * minute, To: lastMinute * minute}
		require.NotContains(t, firing(t, r, "for: 3m, keep_firing_for: 3m, labels: {pod: any}"), false, "from minute %d", from)
	}
}
