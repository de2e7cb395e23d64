package remote

import (
	"bytes"
	"context"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Each method has a twin, whose name ends in ofTenant. Its request begins with the tenant that it is for, and its
// answer ends with one of the bytes below. So no store can forget to tell a tenant from a later one of the name.
const ofTenant = ".of_tenant"

const (
	served byte = iota
	deleted
)

// Ask asks each replica of a tenant's first partition once at most, and returns the first answer. It returns
// tenant.ErrDeleted if the partition has deleted this tenant, or it is not the one that ctx's caller was let in for.
func (c Client) Ask(ctx context.Context, t *tenant.Tenant, class rpc.Class, m rpc.Method, request proto.Message) ([]byte, error) {
	if err := tenant.CheckCaller(ctx); err != nil {
		return nil, err
	}
	p := t.Layout.First()
	header := binary.AppendUvarint(codec.AppendString(binary.AppendUvarint(nil, uint64(p)), t.ID), t.Generation)
	body, err := proto.MarshalOptions{}.MarshalAppend(header, request)
	if err != nil {
		return nil, err
	}
	answer, err := c.send(ctx, p, class, m+ofTenant, body)
	if err != nil {
		return nil, err
	}
	answer, ok := bytes.CutSuffix(answer, []byte{served})
	if !ok {
		return nil, tenant.ErrDeleted
	}
	return answer, nil
}

// forTenant returns the handler of a method's twin. The replica judges the caller as it proposes a change. A read is
// judged afterwards, since the replica may apply the deletion while it catches up.
func (c Client) forTenant(serve rpc.Handler) rpc.Handler {
	return func(ctx context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
		r := codec.NewReader(body)
		p := model.Partition(r.Uvarint())
		caller := &tenant.Caller{Tenant: r.Text(), Generation: r.Uvarint()}
		if err := r.Err(); err != nil {
			return nil, err
		}
		answer, err := serve(tenant.WithCaller(ctx, caller), from, r.Rest())
		switch deletedAt, open := c.DeletedAt(p, caller.Tenant); {
		case !open:
			return nil, errNoReplica
		case deletedAt > caller.Generation:
			return []byte{deleted}, nil
		}
		return append(answer, served), err
	}
}
