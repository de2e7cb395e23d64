package tenant

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATeamsLimitIsNeverLooserThanTheOperators(t *testing.T) {
	t.Run("an equal limit is kept", func(t *testing.T) { checkOwnLimits(t, true) })
	t.Run("an entry of version 9 drops it", func(t *testing.T) { checkOwnLimits(t, false) })
}

// The oracle keeps the operator's value and the team's as two numbers, where 0 is none.
func checkOwnLimits(t *testing.T, keepEqual bool) {
	random := rand.New(rand.NewPCG(1, 2))
	overrides, operators, teams := Overrides{}, Defaults().MaxSeries, 0
	for range 2000 {
		limit := 10 * random.IntN(6)
		text, _ := json.Marshal(limit)
		asked := Overrides{"max_series": text}
		changes, err := OwnChanges(overrides, asked, keepEqual)
		switch {
		case random.IntN(3) == 0:
			overrides, operators = overrides.Merge(asked), limit
		case operators > 0 && (limit == 0 || limit > operators):
			require.ErrorContains(t, err, "max_series must be")
		default:
			require.NoError(t, err)
			overrides, teams = overrides.Merge(changes), limit
			if !keepEqual && limit == operators {
				teams = 0
			}
		}
		want := max(operators, teams)
		if operators > 0 && teams > 0 {
			want = min(operators, teams)
		}
		s, err := Defaults().With(overrides)
		require.NoError(t, err)
		require.Equal(t, want, s.MaxSeries)
	}
}

func TestWhatATeamMayNotChangeIsNamed(t *testing.T) {
	for name, value := range map[string]string{
		"own_limits": `{}`, "partitions": `64`, "retention_days": `null`, "receivers_may_be_private": `true`, "max_rules": `0`,
		"alertmanager_urls": `[]`, "lateness_seconds": `3601`, "max_query_seconds": `"long"`, "max_series": `-1`, "max_serie": `1`,
	} {
		_, err := OwnChanges(nil, Overrides{name: json.RawMessage(value)}, true)
		require.ErrorContains(t, err, name)
	}
}

func TestATinyTimeLimitIsStillALimit(t *testing.T) {
	changes, err := OwnChanges(nil, Overrides{"max_query_seconds": json.RawMessage("1e-10")}, true)
	require.NoError(t, err)
	s, err := Defaults().With(changes)
	require.NoError(t, err)
	require.Equal(t, time.Nanosecond, s.QueryTimeout())
}

func TestAReadOfSeveralTenantsHasTheLeastOfTheirTimeLimits(t *testing.T) {
	lookUp := func(id string) (*Tenant, bool) {
		limit, ok := map[string]float64{"endless": 0, "long": 600, "short": 1, "unlimited": 0}[id]
		return &Tenant{Settings: Settings{MaxQuerySeconds: limit}}, ok
	}
	for id, want := range map[string]float64{"long|short": 1, "endless|long|unlimited": 600, "absent|endless": 0, "absent|gone": 60} {
		require.Equal(t, want, SettingsAcross(id, lookUp).MaxQuerySeconds, id)
	}
}
