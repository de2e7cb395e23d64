package fault

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
)

// onDisk brings a node back with less on its disk than it had promised to keep.
func (in *Injector) onDisk(ctx context.Context, s Step, victims []int) error {
	node := victims[0]
	f := record.Fault{Nodes: victims[:1]}
	disk := in.Machines.Node(node).Data
	if err := in.whole(ctx, "")(); err != nil {
		return err
	}
	ids, err := in.nodeIDs(ctx, victims[:2])
	if err != nil {
		return err
	}
	kill := in.kill(node)
	start := in.start(node)
	ready := in.ready(ctx, node)
	wipe := in.Machines.Node(node).Wipe
	save := func() error { return in.Machines.Node(node).SaveDisk(disk + ".old") }
	restore := func() error { return os.Rename(disk+".old", disk) }
	switch s.Kind {
	case Wipe:
		return in.during(ctx, s, f, kill, wipe, wait(ctx, s.For/4), start, ready, in.whole(ctx, ids[0]))
	case BitRot:
		rot := func() error { return in.flipBit(disk, s.Pick) }
		return in.during(ctx, s, f, kill, rot, start, ready, in.whole(ctx, ""))
	case LateMount:
		unmount := func() error { return os.Rename(disk, disk+".old") }
		return in.during(ctx, s, f, kill, unmount, start, wait(ctx, s.For/4), kill, wipe, restore, start, ready, in.whole(ctx, ""))
	case OldDisk:
		return in.during(ctx, s, f, kill, save, start, ready, wait(ctx, s.For), kill, wipe, restore, start, ready, in.whole(ctx, ""))
	}

	// While one node lags, two others commit without it, and then one of those forgets. The
	// forgetful node and the lagging one must not make a majority, or what was committed is gone.
	lagging := victims[1]
	witness := victims[2]
	lag := max(s.For/2, 6*time.Second).Round(time.Second)
	fallBehind := in.ask(ctx, order{"isolate_seconds": lag.Seconds()}, lagging)
	f.Nodes = victims[:3]
	if s.Kind == Amnesia {
		return in.during(ctx, s, f, fallBehind, wait(ctx, lag-time.Second/2),
			in.pause(witness), kill, wipe, start, wait(ctx, lag), in.resume(witness),
			in.ready(ctx, f.Nodes...), in.whole(ctx, ids[0]))
	}
	if s.Kind == HiddenRelapse {
		return in.during(ctx, s, f, kill, save, start, ready, fallBehind, wait(ctx, lag-time.Second/2),
			in.pause(witness), kill, wipe, restore, start, wait(ctx, lag), in.resume(witness),
			in.ready(ctx, f.Nodes...), in.whole(ctx, ""))
	}
	// An old disk can be told only by a witness, so here that stays within the forgetful node's reach.
	keepApart := in.ask(ctx, order{"cut_peers": ids[1:], "direction": "both", "seconds": 2 * lag.Seconds()}, witness)
	return in.during(ctx, s, f, kill, save, start, ready, keepApart, fallBehind, wait(ctx, lag-time.Second/2),
		kill, wipe, restore, start, wait(ctx, lag+time.Second), in.ready(ctx, f.Nodes...), in.whole(ctx, ""))
}

// flipBit damages one file under dir, larger files being likelier.
func (in *Injector) flipBit(dir string, pick uint64) error {
	rnd := rand.New(rand.NewPCG(pick, 6))
	var victim string
	var total int64
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			total += info.Size()
			if rnd.Int64N(total) < info.Size() {
				victim = path
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	content, err := os.ReadFile(victim)
	if err != nil {
		return err
	}
	at := rnd.IntN(max(len(bytes.TrimRight(content, "\x00")), 1)) // not in space that is merely reserved
	content[at] ^= 1 << rnd.IntN(8)
	in.Log.Info("flipped a bit", "file", victim, "offset", at)
	return os.WriteFile(victim, content, 0o600)
}

// recentBlocks is how many block durations a query may look back without needing the bucket.
const recentBlocks = 3

// onBucket makes the bucket fail for every node. Faults on nodes go on meanwhile, so one that is down
// misses the order, and then finds the bucket in good health.
func (in *Injector) onBucket(ctx context.Context, s Step) error {
	o := order{"seconds": s.For.Seconds(), "bucket": strings.TrimPrefix(string(s.Kind), "bucket-")}
	return in.during(ctx, s, record.Fault{Bucket: true, Recent: recentBlocks * cmp.Or(in.BlockDuration, time.Hour)}, func() error {
		var orders sync.WaitGroup
		for _, node := range in.Nodes.Members() {
			orders.Go(func() { _ = in.ask(ctx, o, node)() })
		}
		orders.Wait()
		return nil
	}, wait(ctx, s.For))
}
