package datadir

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

// progress says how far a node's log had been synced. A data folder that has less has been rolled back.
type progress struct {
	Node    rpc.NodeID `json:"node"`
	SyncSeq uint64     `json:"sync_seq"`
}

// progressBytes is the size to which its JSON is padded, so that one write replaces it.
const progressBytes = 80

// ProgressFile returns the path of the file that SaveProgress writes.
func (s State) ProgressFile() string { return filepath.Join(s.folder, s.progressName()) }

// Progress returns what SaveProgress last saved for a node, or 0 if that cannot be read.
func (s State) Progress(node rpc.NodeID) uint64 {
	var p progress
	if s.dir().load(s.progressName(), &p) != nil || p.Node != node {
		return 0
	}
	return p.SyncSeq
}

// SaveProgress notes a sync sequence number that is durable in the data folder. It is called several times a second, so it
// writes in place and does not sync. A power cut may leave an earlier number or none, which never makes a good folder look old.
func (s State) SaveProgress(node rpc.NodeID, syncSeq uint64) error {
	body, err := json.Marshal(progress{node, syncSeq})
	if err != nil {
		return err
	}
	data := fmt.Appendf([]byte{FormatVersion}, "%-*s", progressBytes, body)
	if err := os.MkdirAll(s.folder, 0o755); err != nil {
		return err
	}
	f, err := os.OpenFile(s.ProgressFile(), os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(binary.LittleEndian.AppendUint32(data, codec.Checksum(0, data)))
	return errors.Join(err, f.Close())
}
