// Package backupapi hands out what a backup is made of: the catalog, and each partition as an archive.
//
// Both hold everything that was acknowledged before the request began.
package backupapi

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
)

const (
	maxNamesBytes = 4 << 20
	barrierWithin = 10 * time.Second
	// sendWithin bounds how long a slow client keeps a partition's old files on the disk.
	sendWithin = 6 * time.Hour
)

// Routes returns the endpoints under /admin/backup.
func Routes(c *catalog.Catalog, host *multiraft.Host, blocks *blockstore.Store) []rest.Route {
	s := server{c, host, blocks}
	return []rest.Route{
		{Pattern: "GET /admin/backup/catalog", Scope: rest.Admin, Serve: s.snapshot},
		{Pattern: "GET /admin/backup/partitions/{id}", Scope: rest.Admin, Serve: s.partition},
		{Pattern: "POST /admin/backup/partitions/{id}", Scope: rest.Admin, Serve: s.partition},
	}
}

type server struct {
	catalog *catalog.Catalog
	host    *multiraft.Host
	blocks  *blockstore.Store
}

func (s server) snapshot(w http.ResponseWriter, r *http.Request, _ string) {
	if err := s.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	rest.JSON(w, http.StatusOK, backup.WithoutSecrets(s.catalog))
}

// partition leaves out the blocks that the request's body names.
func (s server) partition(w http.ResponseWriter, r *http.Request, _ string) {
	names, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxNamesBytes))
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "reading the names of the blocks to leave out: %v", err)
		return
	}
	p, err := strconv.Atoi(r.PathValue("id"))
	if err != nil || p < 0 || p >= s.catalog.Cluster().Partitions {
		rest.Fail(w, http.StatusNotFound, "there is no partition %q", r.PathValue("id"))
	} else if err := s.export(w, r, multiraft.Group(p), strings.Fields(string(names))); err != nil {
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
		files, err := s.addRemoteBlocks(r.Context(), model.Partition(g), state, files)
		if err != nil {
			return err
		}
		files = slices.DeleteFunc(files, func(f multiraft.ExportedFile) bool { return slices.Contains(omit, f.Name) })
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendWithin)) // Otherwise the server's own applies.
		w.Header().Set("Content-Type", "application/x-tar")
		if backup.WriteArchive(w, state, files) != nil {
			panic(http.ErrAbortHandler) // It is too late for a status, and the client must not take this for the end.
		}
		return nil
	})
}

// addRemoteBlocks adds to a snapshot's files the blocks that are only in the bucket.
func (s server) addRemoteBlocks(ctx context.Context, p model.Partition, state []byte, files []multiraft.ExportedFile) ([]multiraft.ExportedFile, error) {
	list, err := partition.SnapshotBlocks(state)
	if err != nil {
		return nil, err
	}
	for _, m := range list.Blocks {
		if !slices.ContainsFunc(files, func(f multiraft.ExportedFile) bool { return f.Name == m.Name }) {
			files = append(files, multiraft.ExportedFile{Name: m.Name, Size: m.Size, Copy: func(w io.Writer) error {
				return s.blocks.CopyFromBucket(ctx, p, m.Ref, w)
			}})
		}
	}
	return files, nil
}
