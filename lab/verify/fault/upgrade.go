package fault

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
)

// These are the steps of an upgrade. Only its scenario has them, because they need two releases and make sense in one order.
const (
	Upgrade  Kind = "upgrade"
	RollBack Kind = "roll-back"
	Finalize Kind = "finalize"
	// LateRollBack tries the old release on one node of a finalized cluster.
	LateRollBack Kind = "late-roll-back"
	// FullStop is the whole upgrade from a release that is too old to share a cluster with the new one.
	FullStop Kind = "full-stop"
)

// OfUpgrade lists the steps of a rolling upgrade.
func OfUpgrade() []Kind { return []Kind{Upgrade, RollBack, Finalize, LateRollBack} }

// upgradeStatus is the answer of GET /admin/upgrade.
type upgradeStatus struct {
	ClusterVersion int `json:"cluster_version"`
	NewestVersion  int `json:"newest_version"`
	Stage          string
}

// use sets the program with which a stopped node starts next.
func (in *Injector) use(binary string, node int) func() error {
	return func() error {
		in.Machines.Node(node).Command[0] = binary
		return nil
	}
}

// rollTo restarts every node in turn with another release. The step's time is shared out among the mixes of releases
// that this leads through, so that each has to do some work.
func (in *Injector) rollTo(ctx context.Context, s Step, victims []int, binary string) error {
	for _, node := range victims {
		f := record.Fault{Nodes: []int{node}, Gentle: true}
		if err := in.during(ctx, s, f, in.stop(node), in.use(binary, node), in.start(node)); err != nil {
			return err
		}
		if err := wait(ctx, s.For/time.Duration(len(victims)))(); err != nil {
			return err
		}
	}
	return nil
}

// reach waits until the upgrade is at a stage.
func (in *Injector) reach(ctx context.Context, stage string) func() error {
	return func() error {
		return in.await(ctx, func() string {
			var u upgradeStatus
			if err := in.admin(ctx, http.MethodGet, "/admin/upgrade", nil, &u); err != nil {
				return err.Error()
			}
			if u.Stage != stage {
				return fmt.Sprintf("the upgrade is %s at version %d of %d, not %s,", u.Stage, u.ClusterVersion, u.NewestVersion, stage)
			}
			return ""
		})
	}
}

// fullStop requires that the cluster finalizes by itself.
func (in *Injector) fullStop(ctx context.Context, s Step, nodes []int) error {
	actions := []func() error{in.stop(nodes...), wait(ctx, s.For)}
	for _, node := range nodes {
		actions = append(actions, in.use(in.NewBinary, node))
	}
	return in.during(ctx, s, record.Fault{Nodes: nodes}, append(actions, in.start(nodes...), in.reach(ctx, "finalized"))...)
}

// finalize requires that the cluster has kept its version so far, and has the new one afterwards.
func (in *Injector) finalize(ctx context.Context, s Step) error {
	// A node that is slow to answer gets the request refused, and an operator would try again.
	request := func() error {
		return in.await(ctx, func() string {
			if err := in.admin(ctx, http.MethodPost, "/admin/upgrade/finalize", nil, nil); err != nil {
				return err.Error()
			}
			return ""
		})
	}
	return in.during(ctx, s, record.Fault{Gentle: true}, in.reach(ctx, "unfinalized"), request, in.reach(ctx, "finalized"))
}

// lateRollBack requires that the old release exits and changes nothing, and that the new one then carries on.
func (in *Injector) lateRollBack(ctx context.Context, s Step, node int) error {
	refuse := func() error {
		n := in.Machines.Node(node)
		before, err := sumFiles(n.Data)
		if err != nil {
			return err
		}
		trying, cancel := context.WithTimeout(ctx, recovery)
		defer cancel()
		output, err := n.Try(trying, in.OldBinary)
		in.Log.Info("the old release has ended", "how", err, "output", output)
		if err == nil || trying.Err() != nil {
			return stuck{fmt.Sprintf("the old release did not refuse the disk of node %d", node)}
		}
		after, err := sumFiles(n.Data)
		if err == nil && !maps.Equal(before, after) {
			return stuck{fmt.Sprintf("the old release changed the disk of node %d", node)}
		}
		return err
	}
	return in.during(ctx, s, record.Fault{Nodes: []int{node}, Gentle: true}, in.stop(node), refuse, in.start(node))
}

// sumFiles returns the SHA-256 of each file under dir.
func sumFiles(dir string) (map[string][sha256.Size]byte, error) {
	sums := map[string][sha256.Size]byte{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		sums[path] = sha256.Sum256(content)
		return err
	})
	return sums, err
}
