package fault

import (
	"context"
	"errors"
	"net/http"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// These faults befall what is around the cluster: its senders, its load balancer and its way to Alertmanager.
// Only a scenario can have them, since the world or the cluster must be set up for them.
const (
	AbandonSome = Kind(world.AbandonSome)
	AbandonAll  = Kind(world.AbandonAll)
	Lag         = Kind(world.Lag)
	SeriesLimit = Kind(world.SeriesLimit)
	LoseHosts   = Kind(world.HostsLost) // and a node is killed with them

	BalancerDown        Kind = "balancer-down"
	ReceiverUnreachable Kind = "receiver-unreachable" // from one node
)

// Around lists them.
func Around() []Kind {
	return []Kind{AbandonSome, AbandonAll, Lag, SeriesLimit, LoseHosts, BalancerDown, ReceiverUnreachable}
}

// Balancer is control over a real load balancer.
type Balancer interface {
	Start(context.Context) error
	Kill()
}

// Mishap returns the part that the hosts play in a plan. It must be the first step, whose time can't slip.
func (p Plan) Mishap() world.Mishap {
	if len(p) == 0 || len(p[0]) == 0 {
		return world.Mishap{}
	}
	switch s := p[0][0]; s.Kind {
	case AbandonSome, AbandonAll, Lag, SeriesLimit, LoseHosts:
		return world.Mishap{Kind: world.MishapKind(s.Kind), At: s.After, For: s.For}
	}
	return world.Mishap{}
}

// around inflicts a fault whose kind is one of Around. A sender's fault excuses nothing that the cluster owes the others.
func (in *Injector) around(ctx context.Context, s Step) error {
	switch s.Kind {
	case SeriesLimit:
		limit := func(series int) func() error {
			return func() error { return in.admin(ctx, http.MethodPut, in.tenantPath(0), order{"max_series": series}, nil) }
		}
		return in.during(ctx, s, record.Fault{}, limit(in.World.Tenants[0].Series), wait(ctx, s.For), limit(0))
	case LoseHosts:
		return in.onProcesses(ctx, s, in.victims(s))
	case ReceiverUnreachable:
		defer in.Receiver.CutOff(in.victims(s)[0])()
	case BalancerDown:
		return in.balancerDown(ctx, s)
	}
	return in.during(ctx, s, record.Fault{}, wait(ctx, s.For))
}

func (in *Injector) balancerDown(ctx context.Context, s Step) error {
	if in.Balancer == nil {
		return errors.New("it needs a real load balancer")
	}
	var f record.Fault
	for tenant := range in.World.Tenants {
		f.Tenants = append(f.Tenants, tenant)
	}
	return in.during(ctx, s, f, func() error {
		in.Balancer.Kill()
		return wait(ctx, s.For)()
	}, func() error { return in.Balancer.Start(ctx) })
}
