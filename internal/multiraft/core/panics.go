package core

import (
	"errors"
	"log/slog"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/crashguard"
)

// Every replica applies the same entries, and again after each start. So a panic in a state machine would end all of
// its group's nodes for good, and their other groups with them. It halts the replica instead. The entry is not skipped,
// and the machine, which may be half changed, is closed without a snapshot, so no replica can drift from the others.

func applyEntry(m StateMachine, e *pb.Entry) (result any, _ error) {
	err := crashguard.Catch(func() (err error) {
		result, err = m.Apply(e.GetIndex(), e.Data)
		return err
	})
	return result, err
}

func capture(m StateMachine) (write func() (Snapshot, error), _ error) {
	err := crashguard.Catch(func() error {
		write = m.Capture()
		return nil
	})
	return write, err
}

// closeMachine allows for a machine that a panic has left in no state to be closed.
func (r *replica) closeMachine(m StateMachine) {
	var err error
	r.startMachineJob(QueueReplay, func() {
		err = crashguard.Catch(func() error {
			m.Close()
			return nil
		})
	}, func() {
		if err != nil {
			r.n.cfg.Logger.Error("a replica could not be closed, and may hold memory until the node restarts", "group", r.group, "error", err, stackOf(err))
		}
	})
}

func isPanic(err error) bool { return errors.As(err, new(*crashguard.Panic)) }

// stackOf is empty, and so is not logged, unless the error is a panic.
func stackOf(err error) slog.Attr {
	if p, ok := errors.AsType[*crashguard.Panic](err); ok {
		return slog.String("stack", string(p.Stack))
	}
	return slog.Attr{}
}
