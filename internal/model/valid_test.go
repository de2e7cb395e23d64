package model

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// isPlainlyValid encodes labels again, and looks at their order.
func isPlainlyValid(l Labels) bool {
	var again Labels
	var last string
	for name, value := range l.All() {
		if string(name) <= last || len(value) == 0 {
			return false
		}
		again, last = AppendLabel(again, name, value), string(name)
	}
	return bytes.Equal(again, l)
}

func TestLabelsAreValidIfTheyAreInOrderAndEncodedInTheOneWay(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	text := func() string {
		return strings.Repeat(string(rune('a'+rng.IntN(4))), []int{0, 1, 1, 1, 2, 2, 3, 127, 128, 129}[rng.IntN(10)])
	}
	valid := 0
	for range 50_000 {
		var l Labels
		for range 1 + rng.IntN(4) {
			l = AppendLabel(l, text(), text())
		}
		switch at := rng.IntN(len(l)); rng.IntN(4) {
		case 0:
			l = l[:at]
		case 1:
			l[at] = []byte{0, 1, 0x7f, 0x80, 0x81}[rng.IntN(5)]
		}
		if l.Valid() != isPlainlyValid(l) {
			t.Fatalf("Valid is %v for %q", l.Valid(), []byte(l))
		} else if l.Valid() {
			valid++
		}
	}
	require.Greater(t, valid, 5000)
}

func BenchmarkValid(b *testing.B) {
	l := FromStrings("__name__", "node_cpu_seconds_total", "env", "production", "host", "api-00017", "instance", "10.3.4.5:9100",
		"job", "agent", "k8s_node_name", "ip-10-3-4-17", "k8s_pod_name", "api-5d9c7", "mode", "idle", "region", "us-east-1", "zone", "a")
	for b.Loop() {
		l.Valid()
	}
}
