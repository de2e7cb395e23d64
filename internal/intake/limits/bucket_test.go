package limits

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChangingARateNeverGivesMoreThanTheHighestWould(t *testing.T) {
	const ceiling, request = 100, 500
	random, b, taken := rand.New(rand.NewPCG(1, 2)), bucket{}, 0.0
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		for b.fill(float64(1+random.IntN(ceiling)), now); b.level >= 1; b.level -= request {
			taken += request
		}
		require.LessOrEqual(t, taken, request+ceiling*(burstSeconds+now.Seconds()))
	}
}

func TestARaisedRateGivesItsLargerBurstAtOnce(t *testing.T) {
	var b bucket
	b.fill(100, 0)
	require.Equal(t, 1000.0, b.level)
	b.level = 0
	b.fill(300, 0)
	require.Equal(t, 2000.0, b.level)
}

func TestALoweredRateDoesNotLengthenADebt(t *testing.T) {
	var b bucket
	b.fill(500_000, 0)
	b.level = -500_000
	b.fill(10, 0)
	require.Equal(t, time.Second, b.until(0))
	b.fill(20, 2*time.Second)
	require.Positive(t, b.level)
}
