package watermark

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestAnEndThatWasOnlyPresumedIsTakenBackWithinTheHorizon(t *testing.T) {
	for name, c := range map[string]struct {
		story   []string
		awaited bool
	}{
		"within the horizon":               {[]string{"presume 1", "wait 80", "running 1"}, true},
		"beside series that know no other": {[]string{"write 1 21 25", "presume 1", "wait 80", "running 1"}, true},
		"nobody knows better":              {[]string{"presume 1"}, false},
		"after the horizon":                {[]string{"presume 1", "wait 95", "running 1"}, false},
		"after it, beside such series":     {[]string{"write 1 21 25", "presume 1", "wait 95", "running 1"}, false},
		"the leader saw it end":            {[]string{"gone 1", "wait 20", "running 1"}, false},
		"it ends later":                    {[]string{"presume 1", "wait 20", "running 1", "wait 20", "gone 1"}, false},
		"it returns":                       {[]string{"presume 1", "wait 20", "running 1", "wait 20", "return 1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioAt(t, release.V8)
			s.playAll("roam 1 1 20", "lose 1")
			s.playAll(c.story...)
			s.playAll("wait 5", "roam 2 2 20", "wait 900")
			assert.Equal(t, c.awaited, markOfASilentRoamer(s) < 15)
		})
	}
}

// The scenario checks that after every tick.
func TestEndsThatAreTakenBackNeverMoveTheWatermarkBack(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 6)), newScenarioAt(t, release.V8)
			s.playAll("horizon 30", "roam 1 1 6")
			for range 30 {
				id := 1 + random.IntN(2)
				verbs := []string{"start %d", "lose %d", "lose %d", "write %d 2 3", "roam %d 3 6", "refuse %d"}
				if s.intakes[rpc.NodeID(id)] == nil {
					verbs = []string{"start %d", "presume %d", "presume %d", "running %d", "running %d"}
				}
				s.playAll(fmt.Sprintf(verbs[random.IntN(len(verbs))], id), fmt.Sprint("wait ", 1+random.IntN(15)))
			}
		})
	}
}
