package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

func TestNoTokenWorksBelowAMakerThatDoesNot(t *testing.T) {
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), roomyState(t, release.V11, 0)
		// tainted has the tokens that some revocation has reached since they were last adopted.
		makers, tainted := map[string]string{}, map[string]bool{}
		var taint func(maker string)
		taint = func(maker string) {
			for id := range makers {
				if makers[id] == maker && !tainted[id] {
					tainted[id] = true
					taint(id)
				}
			}
		}
		alice := PersonAsMaker("17", "Alice@example.com")
		for step := range 60 {
			id, actor := fmt.Sprint(random.IntN(step+1)), fmt.Sprint(random.IntN(step+1))
			if _, isLive := makers[actor]; !isLive {
				actor = []string{"", alice}[random.IntN(2)]
			}
			_, isLive := makers[id]
			switch action := random.IntN(10); {
			case action < 6:
				id = fmt.Sprint(step)
				require.NoError(t, s.apply(Change{Grant: &Token{ID: id, MadeBy: actor}}))
				makers[id], tainted[id] = actor, tainted[actor]
			case action == 6:
				require.NoError(t, s.apply(Change{RevokePerson: &RevokePerson{Name: []string{"17", "alice@example.com"}[random.IntN(2)], At: 1}}))
				taint(alice)
			case action == 7 && isLive:
				require.NoError(t, s.apply(Change{Revoke: id}))
				delete(makers, id)
				taint(id)
			case isLive && !tainted[actor]:
				above := actor
				for above != "" && above != id {
					above = makers[above]
				}
				err := s.apply(Change{AdoptTokens: &AdoptTokens{IDs: []string{id}, MadeBy: actor}})
				if require.Equal(t, above == id, err != nil, "seed %d: only a circle is refused", seed); err == nil {
					makers[id], tainted[id] = actor, false
				}
			}
			for id := range makers {
				require.Equal(t, tainted[id], s.Tokens[id].Suspended, "seed %d, token %s", seed, id)
			}
		}
	}
}

// E523.
func TestARestoredTokenWorksOnlyWhileItsVoucherDoes(t *testing.T) {
	ann := PersonAsMaker("ann", "")
	restore := func(id, by string) Change {
		return Change{AdoptSenders: &AdoptSenders{Tokens: []Token{{ID: id, CreatedAt: 99, Voucher: VoucherOf(by, 5)}}}}
	}
	confirm := func(id, by string) Change { return Change{ConfirmTokens: []string{id}, ConfirmedBy: VoucherOf(by, 6)} }
	adopt := func(id, by string) Change { return Change{AdoptTokens: &AdoptTokens{IDs: []string{id}, MadeBy: by}} }
	revoke, grant := Change{Revoke: "leaked"}, Change{Grant: &Token{ID: "leaked"}}
	for name, c := range map[string]struct {
		changes     []Change
		isSuspended bool
	}{
		"it is restored":            {[]Change{restore("x", "leaked"), revoke}, true},
		"and confirmed by the same": {[]Change{restore("x", "leaked"), confirm("x", "leaked"), revoke}, true},
		"through another":           {[]Change{restore("y", "leaked"), restore("x", "leaked"), confirm("x", "y"), revoke}, true},
		"by a person":               {[]Change{restore("x", ann), {RevokePerson: &RevokePerson{Name: "ann", At: 7}}}, true},
		"the operator confirms it":  {[]Change{restore("x", "leaked"), confirm("x", ""), revoke}, false},
		"the operator adopts it":    {[]Change{restore("x", "leaked"), revoke, adopt("x", "")}, false},
		"another confirms it":       {[]Change{restore("x", ""), confirm("x", "leaked"), revoke}, true},
		"it can only write":         {[]Change{{AdoptSenders: &AdoptSenders{Tokens: []Token{{ID: "x", Scopes: []string{"write"}}}}}, confirm("x", "leaked"), revoke}, false},
	} {
		require.Equal(t, c.isSuspended, testState(t, append([]Change{grant}, c.changes...)...).Tokens["x"].Suspended, name)
	}
	require.Error(t, testState(t, grant, restore("x", "leaked"), restore("y", "x")).apply(adopt("x", "y")), "that would be a circle")
}
