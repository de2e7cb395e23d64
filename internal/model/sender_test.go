package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneUnscrapedTargetReportsForItself(t *testing.T) {
	selfReported := func(labels ...Labels) bool {
		var request []Series
		for _, ls := range labels {
			request = append(request, Series{ID: NewHasher(1, "acme").ID(ls), Labels: ls})
		}
		return TagAddress("10.0.0.7").For(request).SelfReported()
	}
	a := FromStrings("__name__", "load", "host", "a")
	require.True(t, selfReported(a, FromStrings("__name__", "up", "host", "a")))
	require.False(t, selfReported(a, FromStrings("__name__", "load", "host", "b"), a))
	require.False(t, selfReported(FromStrings("__name__", "up", "instance", "a:9100", "job", "node")))
	require.False(t, selfReported(FromStrings("__name__", "up")))
}

func TestTagsKeepOnlyWhatTheyAgreeOn(t *testing.T) {
	here, there := TagAddress("10.0.0.7"), TagAddress("10.0.0.8")
	require.Equal(t, here, (here | selfReported).Common(here))
	require.Equal(t, selfReported, (here | selfReported).Common(there|selfReported))
	require.Zero(t, here.Common(0))
}
