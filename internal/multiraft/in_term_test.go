package multiraft_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
)

func TestAProposalThatIsBoundToATermIsTakenInNoOther(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		propose := func(term uint64, entry string) error {
			outcome := make(chan error, 1)
			c.leader(0).ProposeInTerm(0, term, []byte(entry), func(_ any, err error) { outcome <- err })
			return <-outcome
		}
		first := c.leader(0).id
		term := c.status(first, 0).Term
		require.NoError(t, propose(term, "b"))
		c.start(first, c.crash(first))
		require.ErrorAs(t, propose(term, "late"), new(*multiraft.NotLeader))
		c.write(0, "c")
		require.Equal(t, []string{"a", "b", "c"}, c.read(0, first))
	})
}
