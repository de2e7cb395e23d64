package datadir

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/harborlight/tidemark/internal/rpc"
)

// aloneFile is not named by the peer address, which a node often changes in order to grow.
func (s State) aloneFile(node rpc.NodeID) string {
	return filepath.Join(s.folder, fmt.Sprintf("alone-%s-%.8x", node, sha256.Sum256([]byte(s.data))))
}

// RanAlone reports whether a node has served here as its cluster's only member, and has had no other here since.
func (s State) RanAlone(node rpc.NodeID) bool {
	_, err := os.Stat(s.aloneFile(node))
	return err == nil
}

// NoteAlone sets that.
func (s State) NoteAlone(node rpc.NodeID) error {
	if err := os.MkdirAll(s.folder, 0o755); err != nil {
		return err
	}
	return os.WriteFile(s.aloneFile(node), nil, 0o644)
}

// NoteGrown clears it.
func (s State) NoteGrown(node rpc.NodeID) error { return os.RemoveAll(s.aloneFile(node)) }
