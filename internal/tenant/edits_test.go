package tenant

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditsAreBoundedAndForgetNoneSilently(t *testing.T) {
	var all Edits
	for i := range 6000 {
		all = all.With(int64(i), TokenItem(fmt.Sprint(i)))
		require.LessOrEqual(t, all.Bytes(), mostEditBytes)
		require.True(t, all.MayHave(TokenItem("0")))
		require.Equal(t, all.HaveOverflowed(), all.MayHave(PagerItem))
	}
	require.Equal(t, Edit{TokenItem("5999"), 5999}, all[len(all)-1])
}

func TestAGroupsItemKeepsAnyNames(t *testing.T) {
	for _, text := range []string{"a", `a"/"b`, "a b\n", "\xff", "é/"} {
		namespace, name, ok := GroupItem(text, text+"2").Group()
		require.Equal(t, []any{text, text + "2", true}, []any{namespace, name, ok})
	}
}
