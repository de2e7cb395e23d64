// Package backupapi hands out what a backup is made of: the catalog, and each partition as an archive.
//
// Both hold everything that was acknowledged before the request began, except for lost blocks, if the
// request allows that. An operator can also give such a block up here.
package backupapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	maxNamesBytes = 4 << 20
	barrierWithin = 10 * time.Second
	// sendWithin bounds how long a slow client keeps a partition's old files on the disk.
	sendWithin = 6 * time.Hour
)

// Routes returns the endpoints.
func Routes(c *catalog.Catalog, host *multiraft.Host, blocks *blockstore.Store, replicas *partition.Set, now *heartbeat.NodeTime,
	secrecy func() backup.Secrecy,
) []rest.Route {
	s := server{c, host, blocks, replicas, now, new(sync.Map)}
	return []rest.Route{
		{Pattern: "GET /admin/backup/catalog", Scope: rest.Admin, Serve: s.snapshot},
		// An administrator can read the secrets themselves from the catalog.
		{Pattern: "GET /admin/backup/secrets-key", Scope: rest.Admin, Serve: func(w http.ResponseWriter, _ *http.Request, _ string) {
			rest.JSON(w, http.StatusOK, secrecy())
		}},
		{Pattern: "PUT /admin/backup/baselines/{id}", Scope: rest.Admin, Serve: s.setBaseline},
		{Pattern: "GET /admin/backup/partitions/{id}", Scope: rest.Admin, Serve: s.partition},
		{Pattern: "POST /admin/backup/partitions/{id}", Scope: rest.Admin, Serve: s.partition},
		{Pattern: "DELETE /admin/partitions/{id}/blocks/{name}", Scope: rest.Admin, Serve: s.giveUp},
		{Pattern: "GET /admin/bucket", Scope: rest.Admin, Serve: s.getBucket},
		{Pattern: "GET /admin/bucket/check", Scope: rest.Admin, Serve: s.checkBucket},
		{Pattern: "PUT /admin/bucket", Scope: rest.Admin, Serve: s.setBucket},
	}
}

type server struct {
	catalog  *catalog.Catalog
	host     *multiraft.Host
	blocks   *blockstore.Store
	replicas *partition.Set
	nodeTime *heartbeat.NodeTime
	// damaged has the names of the blocks whose last copying failed its checksum.
	damaged *sync.Map
}

func (s server) snapshot(w http.ResponseWriter, r *http.Request, _ string) {
	if err := s.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	rest.JSON(w, http.StatusOK, backup.Describe(s.catalog, s.nodeTime.Ago))
}

func (s server) setBaseline(w http.ResponseWriter, r *http.Request, _ string) {
	change := catalog.SetBaseline{Tenant: r.PathValue("id")}
	if err := rest.ReadRestoredJSON(w, r, &change.Baseline); err != nil {
		rest.Fail(w, http.StatusBadRequest, "reading the baseline: %v", err)
		return
	}
	switch err := s.catalog.Apply(r.Context(), catalog.Change{SetBaseline: &change}); {
	case errors.As(err, new(*catalog.Invalid)):
		rest.Fail(w, http.StatusBadRequest, "%v", err)
	case err != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// partition leaves out the blocks that the request's body names.
func (s server) partition(w http.ResponseWriter, r *http.Request, _ string) {
	names, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxNamesBytes))
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "reading the names of the blocks to leave out: %v", err)
		return
	}
	p, ok := s.partitionOf(w, r)
	if !ok {
		return
	}
	if err := s.export(w, r, multiraft.Group(p), strings.Fields(string(names))); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "partition %d: %v; ask a node that holds it, or try again", p, err)
	}
}

func (s server) export(w http.ResponseWriter, r *http.Request, g multiraft.Group, omit []string) error {
	ctx, cancel := context.WithTimeout(r.Context(), barrierWithin)
	defer cancel()
	if _, err := s.host.Barrier(ctx, g); err != nil {
		return err
	}
	return s.host.Export(r.Context(), g, func(state []byte, files []multiraft.ExportedFile) error {
		list, err := partition.SnapshotBlocks(state)
		if err != nil {
			return err
		}
		skipLost := r.URL.Query().Get(backup.SkipLostParameter) == "true"
		var lost []string
		for _, m := range list.Blocks {
			file, local := s.remoteFile(r.Context(), model.Partition(g), m.Ref), false
			if i := slices.IndexFunc(files, func(f multiraft.ExportedFile) bool { return f.Name == m.Name }); i >= 0 {
				file, local = files[i], true
				files = slices.Delete(files, i, i+1)
			}
			_, damaged := s.damaged.Load(m.Name)
			switch {
			case slices.Contains(omit, m.Name):
			case skipLost && (damaged || (!local && s.blocks.IsMissing(r.Context(), model.Partition(g), m.Ref))):
				lost = append(lost, m.Name)
			default:
				files = append(files, s.notingDamage(file))
			}
		}
		w.Header().Set(backup.ClusterHeader, blockstore.ClusterFolder(s.catalog.Cluster().ID))
		w.Header().Set(backup.LostHeader, strings.Join(lost, " "))
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendWithin)) // Otherwise the server's own applies.
		w.Header().Set("Content-Type", "application/x-tar")
		if backup.WriteArchive(w, state, files) != nil {
			panic(http.ErrAbortHandler) // It is too late for a status, and the client must not take this for the end.
		}
		return nil
	})
}

// notingDamage remembers whether a block could be copied. That shows only at its end, when the answer can no longer say so.
func (s server) notingDamage(block multiraft.ExportedFile) multiraft.ExportedFile {
	return multiraft.ExportedFile{Name: block.Name, Size: block.Size, Copy: func(w io.Writer) error {
		err := block.Copy(w)
		if errors.Is(err, snapshot.ErrDamaged) || errors.Is(err, blockstore.ErrWrongHash) {
			s.damaged.Store(block.Name, true)
		} else if err == nil {
			s.damaged.Delete(block.Name)
		}
		return err
	}}
}

// remoteFile stands for a block that is only in the bucket.
func (s server) remoteFile(ctx context.Context, p model.Partition, ref blockstore.Ref) multiraft.ExportedFile {
	return multiraft.ExportedFile{Name: ref.Name, Size: ref.Size, Copy: func(w io.Writer) error { return s.blocks.CopyFromBucket(ctx, p, ref, w) }}
}

// giveUp drops a lost block from its partition. Only the leader can.
func (s server) giveUp(w http.ResponseWriter, r *http.Request, _ string) {
	p, ok := s.partitionOf(w, r)
	if !ok {
		return
	}
	replica, held := s.replicas.Get(p)
	if !held || !replica.Status().Leading {
		rest.Fail(w, http.StatusConflict, "this node does not lead partition %d; ask the one that /admin/partitions names", p)
		return
	}
	switch err := replica.Shard().GiveUp(r.Context(), r.PathValue("name"), replica.ProposeBlocks); {
	case errors.Is(err, shard.ErrNoSuchBlock):
		rest.Fail(w, http.StatusNotFound, "%v", err)
	case errors.Is(err, shard.ErrNotLost):
		rest.Fail(w, http.StatusConflict, "%v", err)
	case err != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "%v; try again", err)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// partitionOf returns the partition in a request's path, or answers that there is none.
func (s server) partitionOf(w http.ResponseWriter, r *http.Request) (model.Partition, bool) {
	p, err := strconv.Atoi(r.PathValue("id"))
	if err != nil || p < 0 || p >= s.catalog.Cluster().Partitions {
		rest.Fail(w, http.StatusNotFound, "there is no partition %q", r.PathValue("id"))
		return 0, false
	}
	return model.Partition(p), true
}
