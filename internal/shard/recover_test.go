package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestALogWithoutABlockGoesOnFromTheHead(t *testing.T) {
	shared := emptyBucket()
	r := replicasOn(t, shared, shared)
	for _, each := range r {
		each.Append("a", Origin{At: start}, []model.Series{point("a", longAgo, 1, "__name__", "m")})
	}
	sealValue(t, r[:1], longAgo+1, 1)
	head := r[1].head(t)
	head.FollowsEmptyList = true
	r[1].Recover(1, head, func() {})
	require.Equal(t, 2, r[1].points(t))
}

func TestARecoveryKeepsItsPointsThoughAForkHadTheSameTerms(t *testing.T) {
	shared, terms := emptyBucket(), []TermStart{{Term: 1, Index: 1}, {Term: 2, Index: 10}}
	r := replicasOn(t, shared, shared)
	sealValue(t, r, longAgo, 1)
	appendNamed(r[1].Shard, "red", longAgo, "only here")
	sealValue(t, r[:1], longAgo+1, 1)
	head, err := r[0].newHeadFor(r[0].logged, Standing{Term: 2, Index: 20, Terms: terms, Epochs: Epochs{7, 2, 8, 11}})
	require.NoError(t, err)
	require.False(t, head.IsOfAFork(10, terms, Epochs{7, 2}), "a log that is only behind")
	if head.IsOfAFork(15, terms, Epochs{7, 2, 9, 11}) {
		head = nil
	}
	r[1].Recover(1, head, func() {})
	require.Len(t, survivor{Shard: r[1].Shard}.times(t, "red", "only here"), 1, "the unsealed point")
}

func TestEpochsThatAreForgottenProveNothing(t *testing.T) {
	var behind, ahead Epochs
	for i := range uint64(3 * keptEpochs) {
		if ahead = ahead.With(100+i, 10*i+1).With(100+i, 10*i+2); i < 5 {
			behind = ahead
		}
	}
	require.Len(t, ahead, 2*keptEpochs)
	require.False(t, ahead.agreeAt(behind, 45))
	require.True(t, behind.With(1, 50).agreeAt(behind, 45))
	require.False(t, ahead.agreeAt(behind, 30*keptEpochs))
	require.False(t, behind.agreeAt(nil, 45), "only one of the two was run at cluster version 11")
}
