package model

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestLabelsThatShareMuchAreInPrometheussOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	text := func() string {
		return strings.Repeat("a", []int{0, 1, 6, 7, 20, 126, 127, 300}[random.IntN(8)]) + string(rune('a'+random.IntN(3)))
	}
	for range 5000 {
		shared := labels.NewBuilder(labels.EmptyLabels())
		for range random.IntN(8) {
			shared.Set(text(), text())
		}
		a := shared.Labels()
		b := shared.Set(text(), text()).Del(text()).Labels()
		want := cmp.Compare(labels.Compare(a, b), 0)
		require.Equal(t, want, cmp.Compare(FromPrometheus(a).Compare(FromPrometheus(b)), 0), "%v and %v", a, b)
		require.Equal(t, -want, cmp.Compare(FromPrometheus(b).Compare(FromPrometheus(a)), 0), "%v and %v", b, a)
	}
}
