package access

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPersonHasOnlyTheScopesThatTheirGroupsGiveInEveryNamedTenant(t *testing.T) {
	who := person{
		Groups: names{"admin", "other:z:read", "tidemark::read", "tidemark:b:read", "tidemark:a:rules", "tidemark:a:admin", "tidemark:c:metrics"},
		Roles:  names{"tidemark:a:read", "tidemark:a|d:read"},
	}
	for named, want := range map[string][]string{
		"": {"read", "rules"}, "a": {"read", "rules"}, "b": {"read"}, "b|a": {"read"},
		"c": nil, "z": nil, "a|d": nil, "a|": nil, "default": nil,
	} {
		require.Equal(t, want, who.tokenFor(named).Scopes, named)
	}
	require.Equal(t, "a", who.tokenFor("").Tenant)
	require.Empty(t, person{Groups: names{"tidemark::read"}}.tokenFor("").Scopes)
}
