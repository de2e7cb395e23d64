package server

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/h2"
	"github.com/harborlight/tidemark/internal/api/writeapi"
)

// serveGRPC opens --grpc-listen, if it is given. It must come before the first port is served.
func (p *process) serveGRPC() error {
	p.ports = []*conntrack.Listener{p.listener}
	p.grpc = &h2.Server{
		Handler:        writeapi.GRPC(&p.front),
		PrefaceTimeout: 10 * time.Second,
		ReadTimeout:    time.Minute,
		WriteTimeout:   2 * time.Minute,
		IdleTimeout:    5 * time.Minute,
		ErrorLog:       slog.NewLogLogger(p.cfg.Logger.Handler(), slog.LevelDebug),
	}
	if p.cfg.GRPCListen == "" {
		return nil
	}
	port, err := p.listener.ListenBeside(p.cfg.GRPCListen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --grpc-listen", err)
	}
	port.Missed, port.HungUp = p.missed, p.hungUp
	p.ports = append(p.ports, port)
	go func() { _ = port.ServeHTTP2(p.grpc, p.credentials.TLSConfig()) }() // Returns only when closed.
	return nil
}

// catchUpWithClients is conntrack.Listener.CatchUp for all ports.
func (p *process) catchUpWithClients(ctx context.Context) bool {
	for _, port := range p.ports {
		if !port.CatchUp(ctx) {
			return false
		}
	}
	return true
}

// closePorts closes all ports at once, and waits for the requests that are under way until ctx ends.
func (p *process) closePorts(ctx context.Context) {
	var closing sync.WaitGroup
	closing.Go(func() { _ = p.grpc.Shutdown(ctx) })
	_ = p.server.Shutdown(ctx)
	closing.Wait()
}
