package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync/atomic"
	"time"
)

// A departure says when the first bytes of a request were handed to the kernel.
//
// The hooks of net/http can't tell that. They report when the headers were put into a buffer, and a
// starved process may flush that buffer seconds later, or never. So the clock is read on both sides of
// the system call itself. Either reading is 0 if the request did not get that far.
type departure struct {
	clock            func() time.Duration
	earliest, latest atomic.Int64
}

// watch returns a context for the request whose departure is to be noted.
func (d *departure) watch(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if conn, ok := info.Conn.(*timedConn); ok {
			conn.next.Store(d)
		}
	}})
}

// A timedConn notes the departure of each request that is watched.
type timedConn struct {
	net.Conn
	next atomic.Pointer[departure]
}

func dialTimed(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &timedConn{Conn: conn}, nil
}

// Trust has the clients, which must not have started, trust the certificate in a PEM file.
func (n *Nodes) Trust(file string) error {
	text, err := os.ReadFile(file)
	dialer := &tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool()}}
	dialer.Config.RootCAs.AppendCertsFromPEM(text)
	// The clock is read around TLS, so that a handshake is not taken for a request's departure.
	n.http.Transport.(*http.Transport).DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &timedConn{Conn: conn}, nil
	}
	return err
}

func (c *timedConn) Write(b []byte) (int, error) {
	d := c.next.Swap(nil)
	if d == nil || d.latest.Load() != 0 {
		return c.Conn.Write(b)
	}
	d.earliest.Store(int64(d.clock()))
	n, err := c.Conn.Write(b)
	if n == 0 {
		d.earliest.Store(0)
	} else {
		d.latest.Store(int64(d.clock()))
	}
	return n, err
}
