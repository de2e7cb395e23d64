package rpc

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// A stranger who replays a hello for P-521 makes a node work many times as long as a member does, and can keep members out.
func TestThePeerPortRefusesCostlyKeyExchanges(t *testing.T) {
	keys, err := NewKeyring("secret")
	require.NoError(t, err)
	for curve, accepted := range map[tls.CurveID]bool{tls.X25519MLKEM768: true, tls.X25519: true, tls.CurveP384: false, tls.CurveP521: false} {
		caller, port := net.Pipe()
		go func() { _ = tls.Server(port, keys.tlsConfig(func(*key) {})).Handshake() }()
		config := keys.tlsConfig(func(*key) {})
		config.CurvePreferences = []tls.CurveID{curve}
		err := tls.Client(caller, config).Handshake()
		require.Equal(t, accepted, err == nil, "%v: %v", curve, err)
		require.NoError(t, caller.Close())
	}
}
