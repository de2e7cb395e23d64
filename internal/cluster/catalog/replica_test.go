package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/codec"
)

func TestAChangeThatCannotBeDecodedIsNeitherProposedNorSkipped(t *testing.T) {
	for entry, want := range map[string]error{
		`{"revoke": `:                        codec.ErrMalformed,
		`{"novel": {}}`:                      codec.ErrVersion,
		`{"grant": {"id": "t", "novel": 1}}`: codec.ErrVersion,
	} {
		_, err := NewReplica(InitialCluster{}).Apply(1, []byte(entry))
		assert.ErrorIs(t, err, want, entry)
		assert.ErrorAs(t, propose(t.Context(), nil, nil, []byte(entry)), new(*Invalid), entry)
	}
}
