package succession

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

func agentAt(release, version string, times ...int64) model.Series {
	s := model.Series{Labels: model.FromStrings("__name__", "running", "env", "prod", "host", "a", "release", release, "version", version)}
	for _, at := range times {
		s.Points = append(s.Points, model.Point{T: at})
	}
	return s
}

func TestAnAgentsOwnSeriesTellsWhenItGainedATag(t *testing.T) {
	one, two := []Tag{{"release", "1"}}, []Tag{{"release", "2"}}
	periodsOf := func(gained []Tag, own ...model.Series) []Period { return PeriodsOfAgent(own, gained) }
	require.Equal(t, []Period{{one, 30}, {two, math.MaxInt64}}, periodsOf(two, agentAt("2", "7.61", 30), agentAt("1", "7.60", 0, 15)))
	require.Equal(t, []Period{{one, 15}, {two, 45}, {one, math.MaxInt64}}, periodsOf(one, agentAt("1", "7", 0, 45), agentAt("2", "7", 15, 30)))
	require.Nil(t, periodsOf(two, agentAt("2", "7", 0, 15)), "it has always had the tag")
	require.Nil(t, periodsOf([]Tag{{"version", "8"}}, agentAt("1", "7", 0), agentAt("1", "8", 15)), "it was only upgraded")
	require.Nil(t, periodsOf([]Tag{{"env", "prod"}}, agentAt("1", "7", 0), agentAt("2", "7", 15)), "the other series lack the new tag")
	require.Nil(t, periodsOf(two, agentAt("1", "7", 0, 15), agentAt("2", "7", 7, 22)), "two Agents take turns")
	require.Nil(t, periodsOf(two, agentAt("1", "7", 0), agentAt("2", "7", 0)), "two Agents flush together")
}

// endingsOfWorkers has a host change its color at 100 s, between the last point of a blue series and the first of a green one.
func endingsOfWorkers(blue, green int64, stamped map[string]bool) []model.Series {
	workers := func(color string, at int64) model.Series {
		return model.Series{Labels: model.FromStrings("__name__", "workers", "color", color, "host", "a"), Points: []model.Point{{T: at}}}
	}
	periods := []Period{{[]Tag{{"color", "blue"}}, 100_000}, {[]Tag{{"color", "green"}}, math.MaxInt64}}
	return Endings([]model.Series{workers("blue", blue), workers("green", green)}, periods, stamped, 0, 200_000)
}

func TestAnotherSendersNewSeriesEndsNoneOfItsOwn(t *testing.T) {
	require.Empty(t, endingsOfWorkers(80_312, 90_312, nil), "blue goes on")
	require.Len(t, endingsOfWorkers(80_312, 90_312, map[string]bool{"workers": true}), 1, "a script sends it by Datadog's route")
}

func TestAnotherSenderOfWholeSecondsLosesNoSeriesToAnAgentsChange(t *testing.T) {
	if knownbug.Open(t, "E171", "blue goes on") {
		return
	}
	require.Empty(t, endingsOfWorkers(80_000, 90_000, nil), "blue goes on")
}
