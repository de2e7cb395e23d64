package partition

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	entryVersion      = 1
	checkpointVersion = 2
)

// The kinds of entry.
const (
	kindWrite byte = iota + 1
	kindWatermark
	kindRules
	kindFence
	kindForget
	kindMetadata
)

// Replica is one node's copy of a partition.
type Replica struct {
	set       *Set
	id        model.Partition
	shard     *shard.Shard
	watermark *watermark.State
	rules     *rulestate.State
	fences    fences
	metadata  metadata.Store
}

// The log finds Unsaved by a type assertion, which would fail in silence.
var _ multiraft.UnsavedSizer = (*Replica)(nil)

// ID names the partition.
func (r *Replica) ID() model.Partition { return r.id }

// Shard holds the partition's points. Only the log may change it.
func (r *Replica) Shard() *shard.Shard { return r.shard }

// Watermark says how complete the points are. Only the log may change it.
func (r *Replica) Watermark() *watermark.State { return r.watermark }

// Mark returns a tenant's watermark in this replica.
func (r *Replica) Mark(t *tenant.Tenant) int64 { return r.watermark.Mark(t) }

// Rules is the state of the rule groups that live here. Only the log may change it.
func (r *Replica) Rules() *rulestate.State { return r.rules }

// Metadata describes the metrics of the tenants whose first partition this is. Only the log may change it.
func (r *Replica) Metadata() *metadata.Store { return &r.metadata }

// Status reports on the partition's log. It is zero if the host does not run it.
func (r *Replica) Status() multiraft.Status {
	host := r.set.host.Load()
	if host == nil {
		return multiraft.Status{}
	}
	status, _ := (*host).Status(multiraft.Group(r.id))
	return status
}

// ProposeWatermark proposes an entry for watermark.State.Apply. done is as for multiraft.Host.Propose.
func (r *Replica) ProposeWatermark(entry []byte, done func(result any, err error)) {
	r.propose(append(newEntry(kindWatermark, len(entry)), entry...), done)
}

// ProposeRules proposes an entry for rulestate.State.Apply. done is as for multiraft.Host.Propose.
func (r *Replica) ProposeRules(entry []byte, done func(result any, err error)) {
	r.propose(append(newEntry(kindRules, len(entry)), entry...), done)
}

// ProposeForget proposes to forget the series last written before a time on the partition's clock.
func (r *Replica) ProposeForget(before int64, done func(result any, err error)) {
	r.propose(binary.AppendVarint(newEntry(kindForget, binary.MaxVarintLen64), before), done)
}

// ProposeMetadata proposes a page for metadata.Store.Apply, and waits until it is applied.
func (r *Replica) ProposeMetadata(ctx context.Context, page []byte) error {
	_, err := r.proposeAndWait(ctx, append(newEntry(kindMetadata, len(page)), page...))
	return err
}

func newEntry(kind byte, capacity int) []byte {
	return append(make([]byte, 0, 2+capacity), entryVersion, kind)
}

// propose keeps out of the log any entry that would halt the replicas.
func (r *Replica) propose(entry []byte, done func(result any, err error)) {
	if err := CheckEntry(entry); err != nil {
		r.set.logger.Error("refused to propose a log entry that could not be applied; please report this bug",
			"partition", r.id, "error", err)
		done(nil, err)
		return
	}
	host := r.set.host.Load()
	if host == nil {
		done(nil, &multiraft.NotLeader{})
		return
	}
	(*host).Propose(multiraft.Group(r.id), entry, done)
}

// proposeAndWait proposes an entry, and waits for what Apply makes of it.
func (r *Replica) proposeAndWait(ctx context.Context, entry []byte) (any, error) {
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	r.propose(entry, func(result any, err error) { done <- outcome{result, err} })
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Apply implements multiraft.StateMachine.
func (r *Replica) Apply(_ uint64, entry []byte) (result any, err error) {
	in := codec.NewReader(entry)
	in.Version(entryVersion)
	switch kind := in.Byte(); kind {
	case kindWrite:
		result, err = r.applyWrite(in)
	case kindWatermark:
		result = r.watermark.Apply(in.Rest(), r.shard.Census, r.shard.Residents)
	case kindRules:
		result = r.rules.Apply(in.Rest())
	case kindFence:
		result = r.applyFence(in)
	case kindForget:
		if before := in.Varint(); in.Finish() == nil {
			r.shard.Forget(before)
		}
	case kindMetadata:
		err = r.metadata.Apply(in.Rest())
	default:
		err = unknownKind(kind)
	}
	// The watermark and the rules return their errors as results.
	if malformed, ok := result.(error); ok {
		return nil, malformed
	}
	return result, cmp.Or(in.Err(), err, in.Finish())
}

// Capture implements multiraft.StateMachine.
func (r *Replica) Capture() (write func() (multiraft.Snapshot, error)) {
	head := r.fences.append([]byte{checkpointVersion})
	head = codec.AppendBytes(head, r.watermark.Snapshot())
	head = codec.AppendBytes(head, r.rules.Snapshot())
	head = codec.AppendBytes(head, r.metadata.Snapshot())
	writeShard := r.shard.Capture()
	return func() (multiraft.Snapshot, error) {
		shardState, files, err := writeShard()
		if err != nil {
			return multiraft.Snapshot{}, err
		}
		return multiraft.Snapshot{State: append(head, shardState...), Files: files}, nil
	}
}

// Unsaved implements multiraft.UnsavedSizer.
func (r *Replica) Unsaved() int64 { return r.shard.Unsaved() }

func (r *Replica) restore(dir vfs.FS, state []byte) error {
	shardState, err := r.restoreAllButShard(state)
	if err != nil {
		return err
	}
	r.shard, err = r.set.store.Open(r.id, dir, shardState)
	return err
}

func (r *Replica) restoreAllButShard(state []byte) (shardState []byte, err error) {
	if len(state) == 0 {
		r.watermark, r.rules = watermark.New(), rulestate.New()
		return nil, nil
	}
	in := codec.NewReader(state)
	in.Version(checkpointVersion)
	r.fences.read(in)
	marks, rules, descriptions, shardState := in.Bytes(), in.Bytes(), in.Bytes(), in.Rest()
	if len(shardState) == 0 {
		in.Fail("the shard's state is missing")
	}
	if err := in.Finish(); err != nil {
		return nil, err
	}
	r.watermark, err = watermark.Restore(marks)
	if err != nil {
		return nil, err
	}
	r.rules, err = rulestate.Restore(rules)
	if err != nil {
		return nil, err
	}
	return shardState, r.metadata.Restore(descriptions)
}

// Close implements multiraft.StateMachine.
func (r *Replica) Close() {
	r.set.remove(r)
	r.shard.Close()
}
