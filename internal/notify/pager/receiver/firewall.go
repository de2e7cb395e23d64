package receiver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/outbound"
)

const (
	// maxAnswerBytes bounds all that is read in one attempt, TLS handshakes included. The integrations read answers whole.
	maxAnswerBytes = 256 << 10
	// Each byte beyond usualAnswerBytes is charged headerFactor, which is what short headers take once they are in a map.
	usualAnswerBytes, headerFactor = 8 << 10, 16
)

// ErrWithdrawn is the error of an attempt that Message.MaySend has stopped.
var ErrWithdrawn = errors.New("this node may no longer notify")

var (
	errPrivate = errors.New("its address is private, and an administrator has not set receivers_may_be_private for this tenant")
	errTooLong = errors.New("its answer is too long")
)

// notPublic has the ranges that netip takes for global unicast though they are not on the internet, or that lead to an IPv4
// address of the sender's choosing. Clouds keep their metadata services in some.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("168.63.129.16/32"),
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/96"),
	netip.MustParsePrefix("::ffff:0:0:0/96"),
	netip.MustParsePrefix("64:ff9b:1::/48"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

// nat64 is how a network without IPv4 reaches the IPv4 address in the last four bytes.
var nat64 = netip.MustParsePrefix("64:ff9b::/96")

func isPublic(ip netip.Addr) bool {
	ip = ip.Unmap().WithZone("")
	if nat64.Contains(ip) {
		ip = netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
	}
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(notPublic, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// A firewall makes every connection of one attempt: to the receiver, and to wherever a redirect, a proxy or OAuth2 leads.
// It judges the address that the socket is about to connect to, so no answer from DNS can get round it.
type firewall struct {
	// ctx is the attempt's. Its end closes the connections.
	ctx          context.Context
	allowPrivate bool
	take         func(bytes int64) bool
	maySend      func() bool
	began        time.Time
	read         atomic.Int64

	mu      sync.Mutex
	failure error
}

func (f *firewall) dial(_ context.Context, network, address string) (net.Conn, error) {
	dialer := outbound.Dialer()
	dialer.Control = func(_, resolved string, _ syscall.RawConn) error {
		if to, err := netip.ParseAddrPort(resolved); err != nil || !(f.allowPrivate || isPublic(to.Addr())) {
			return errPrivate
		}
		return nil
	}
	conn, err := dialer.DialContext(f.ctx, network, address)
	if err != nil {
		f.note(withoutAddresses(err))
		return nil, err
	}
	context.AfterFunc(f.ctx, func() { conn.Close() })
	return limitedConn{conn, f}, nil
}

// withoutAddresses leaves out what would tell a tenant of the cluster's network, or give away part of a secret URL.
func withoutAddresses(err error) error {
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return errors.New("its name cannot be resolved")
	}
	if _, ok := errors.AsType[*net.AddrError](err); ok {
		return errors.New("its address is not valid")
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		return failed.Err
	}
	return err
}

func (f *firewall) note(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = err
}

// lastFailure returns why a connection was refused or cut, if one was.
func (f *firewall) lastFailure() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failure
}

type limitedConn struct {
	net.Conn
	firewall *firewall
}

func (c limitedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	read := c.firewall.read.Add(int64(n))
	if read > maxAnswerBytes || (read > usualAnswerBytes && !c.firewall.take(headerFactor*int64(n))) {
		c.firewall.note(errTooLong)
		return 0, errTooLong
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok && !errors.Is(err, net.ErrClosed) {
		c.firewall.note(failed.Err)
	}
	return n, err
}

func (c limitedConn) Write(p []byte) (int, error) {
	if c.firewall.maySend != nil && !c.firewall.maySend() {
		c.firewall.note(ErrWithdrawn)
		c.Conn.Close()
		return 0, ErrWithdrawn
	}
	return c.Conn.Write(p)
}

// tunnel connects to an address, and returns a port on the loopback interface whose first caller is joined to that connection.
// It is for Alertmanager's email integration, which takes no dialer and sets no deadline.
func (f *firewall) tunnel(address string) (port int, _ error) {
	remote, err := f.dial(f.ctx, "tcp", address)
	if err != nil {
		return 0, err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return 0, err
	}
	context.AfterFunc(f.ctx, func() { listener.Close() })
	go func() {
		local, err := listener.Accept()
		listener.Close()
		if err != nil {
			return
		}
		defer local.Close()
		// The integration sees any failure of either copy as a broken connection.
		go func() { _, _ = io.Copy(remote, local) }()
		_, _ = io.Copy(local, remote)
	}()
	return listener.Addr().(*net.TCPAddr).Port, nil
}
