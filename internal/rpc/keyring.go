package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"sync"
)

// A Keyring holds the cluster's secrets, from each of which it derives a key pair. Each side of a connection proves
// that it holds the private key of one of them, so there are no certificates to hand out.
//
// A node proves itself with the first secret, and accepts any. That lets a running cluster change its secret.
// A Keyring is safe for concurrent use.
type Keyring struct {
	mu   sync.Mutex
	keys []*key
}

type key struct {
	secret      string
	public      ed25519.PublicKey
	certificate tls.Certificate
	// accepted ends when the secret is taken off the keyring.
	accepted context.Context
	withdraw context.CancelFunc
}

// NewKeyring returns a Keyring that holds one secret or more.
func NewKeyring(secrets ...string) (*Keyring, error) {
	k := &Keyring{}
	return k, k.Replace(secrets)
}

// Replace changes the secrets, and ends the connections, in both directions, whose peers used one which is not among them.
func (k *Keyring) Replace(secrets []string) error {
	if len(secrets) == 0 {
		return errors.New("there is no cluster secret")
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	var keys []*key
	for _, secret := range secrets {
		if i := slices.IndexFunc(k.keys, func(old *key) bool { return old.secret == secret }); i >= 0 {
			keys = append(keys, k.keys[i])
			continue
		}
		derived, err := deriveKey(secret)
		if err != nil {
			return fmt.Errorf("deriving a key from the cluster secret: %w", err)
		}
		keys = append(keys, derived)
	}
	for _, old := range k.keys {
		if !slices.Contains(keys, old) {
			old.withdraw()
		}
	}
	k.keys = keys
	return nil
}

func deriveKey(secret string) (*key, error) {
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("tidemark peer key"), 20_000, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	private := ed25519.NewKeyFromSeed(seed)
	derived := &key{secret: secret, public: private.Public().(ed25519.PublicKey)}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, derived.public, private)
	if err != nil {
		return nil, err
	}
	derived.certificate = tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}
	derived.accepted, derived.withdraw = context.WithCancel(context.Background())
	return derived, nil
}

// tlsConfig returns the configuration for one connection, in either direction. verified is told the peer's key.
func (k *Keyring) tlsConfig(verified func(*key)) *tls.Config {
	k.mu.Lock()
	keys := k.keys
	k.mu.Unlock()
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Anyone who reaches the port chooses among these, and the larger NIST curves would cost the node many times as much.
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768, tls.X25519},
		Certificates:           []tls.Certificate{keys[0].certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection pins the key instead of a name.
		VerifyConnection: func(s tls.ConnectionState) error {
			for _, known := range keys {
				if len(s.PeerCertificates) > 0 && known.public.Equal(s.PeerCertificates[0].PublicKey) {
					verified(known)
					return nil
				}
			}
			return errors.New("the other node has a different cluster secret")
		},
	}
}

// client secures a connection that this node has dialled. It is closed when the secret that the peer proved is withdrawn.
func (k *Keyring) client(conn net.Conn) net.Conn {
	c := &keyedConn{Conn: conn}
	return tls.Client(c, k.tlsConfig(c.closeWith))
}

type keyedConn struct {
	net.Conn

	mu     sync.Mutex
	closed bool
	stop   func() bool // nil until the peer's key is known
}

func (c *keyedConn) closeWith(k *key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.stop = context.AfterFunc(k.accepted, func() { _ = c.Conn.Close() })
	}
}

func (c *keyedConn) Close() error {
	c.mu.Lock()
	c.closed = true
	if c.stop != nil {
		c.stop()
	}
	c.mu.Unlock()
	return c.Conn.Close()
}
