package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
)

func at(commit, config uint64, voters ...rpc.NodeID) quorum.Position {
	return quorum.Position{Group: 7, Commit: commit, Applied: commit - 1, Config: config, Voters: voters}
}

func TestTracker(t *testing.T) {
	type step struct {
		node     rpc.NodeID
		position quorum.Position
		need     uint64 // 0 while undecided
	}
	for name, steps := range map[string][]step{
		"a majority decides, by its highest commit": {{1, at(10, 1, 1, 2, 3), 0}, {2, at(12, 1, 1, 2, 3), 12}},
		"a third answer may lower the need":         {{1, at(10, 1, 1, 2, 3), 0}, {2, at(12, 1, 1, 2, 3), 12}, {3, at(11, 1, 1, 2, 3), 11}},
		"a node counts once":                        {{1, at(10, 1, 1, 2, 3), 0}, {1, at(10, 1, 1, 2, 3), 0}},
		"a learner does not count":                  {{1, at(10, 1, 1, 2, 3), 0}, {4, at(10, 1, 1, 2, 3), 0}},
		"a lone voter is a majority":                {{1, at(10, 1, 1), 10}},
		"the newest membership is the one that counts": {
			{1, at(10, 1, 1, 2, 3), 0}, {2, at(20, 15, 2, 4, 5), 0}, {3, at(10, 1, 1, 2, 3), 0}, {4, at(21, 15, 2, 4, 5), 21},
		},
		"the need is never before the membership": {{1, at(20, 15, 2, 3), 0}, {2, at(10, 1, 1, 2, 3), 0}, {3, at(9, 1, 1, 2, 3), 15}},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := quorum.NewTracker([]uint32{7})
			for _, s := range steps {
				tracker.Add(s.node, s.position, quorum.Position{Group: 8})
				need, decided := tracker.ReadIndex(7)
				require.Equal(t, s.need, need.Index)
				require.Equal(t, s.need != 0, decided)
				require.Equal(t, decided, tracker.Done())
			}
		})
	}
}

func TestServersComeFurthestFirst(t *testing.T) {
	tracker := quorum.NewTracker([]uint32{7, 9})
	tracker.Add(1, at(10, 1, 1, 2, 3))
	tracker.Add(2, at(12, 1, 1, 2, 3))
	tracker.Add(3, at(14, 1, 1, 2, 3))
	servers, ready := tracker.Servers(nil, 7)
	require.Equal(t, []rpc.NodeID{3, 2, 1}, servers)
	require.Equal(t, 1, ready)
	require.Equal(t, []uint32{9}, tracker.Missing())
	require.Equal(t, []rpc.NodeID{1, 2, 3}, tracker.Voters(7))
}

func FuzzDecodePositions(f *testing.F) {
	sample := []quorum.Position{at(10, 1, 1, 2, 3), at(1<<50, 15, 1<<63)}
	decoded, err := quorum.DecodePositions(quorum.AppendPositions(nil, sample))
	require.NoError(f, err)
	require.Equal(f, sample, decoded)
	f.Add(quorum.AppendPositions(nil, sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		if positions, err := quorum.DecodePositions(data); err == nil {
			again, err := quorum.DecodePositions(quorum.AppendPositions(nil, positions))
			require.NoError(t, err)
			require.Equal(t, positions, again)
			quorum.NewTracker([]uint32{7}).Add(1, positions...)
		}
	})
}
