package block

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/shard/block/blockpb"
)

func TestAReleaseThatKnowsOfNoDoubtKeepsTheNextVersionsBlockAndTheDoubt(t *testing.T) {
	list := &List{ID: 4, Version: 9, Predecessors: []Predecessor{{ID: 1, Version: 1, Doubted: true}, {ID: 2, Version: 5, Doubted: true, Serial: 70}, {ID: 3, Version: 7}}}
	var message blockpb.List
	require.NoError(t, proto.Unmarshal(list.Encode(), &message))
	older := &List{ID: list.ID, Version: list.Version}
	for _, p := range message.Predecessors {
		older.Predecessors = append(older.Predecessors, Predecessor{ID: p.Id, Version: p.Version})
	}
	own, later := (&List{ID: 2, Version: 5}).NewName(), (&List{ID: 2, Version: 6}).NewName()
	garbage, err := older.Garbage([]string{own, later})
	require.NoError(t, err)
	require.NotContains(t, garbage, later)

	again, err := DecodeList(older.Encode())
	require.NoError(t, err)
	require.Equal(t, list, again)
	garbage, err = again.Garbage([]string{own, later})
	require.NoError(t, err)
	require.Equal(t, []string{own}, garbage)
}
