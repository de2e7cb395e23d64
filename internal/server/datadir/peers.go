package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Peers says which cluster a data folder belonged to when it was last served at an address.
type Peers struct {
	// Data is the folder's absolute path, and Address the node's peer address.
	Data    string          `json:"data"`
	Address string          `json:"address"`
	Cluster catalog.Cluster `json:"cluster"`
	// Members has the peer addresses of the other members.
	Members map[rpc.NodeID]string `json:"members"`
}

// A PeersFile keeps a node's Peers outside its data folder, since an empty or old folder cannot say that it is one.
type PeersFile struct {
	state         string
	data, address string
}

// NewPeersFile returns the file of a data folder and a peer address. It is in the user's folder for state.
func NewPeersFile(data, address string) (PeersFile, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if state == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return PeersFile{}, err
		}
		state = filepath.Join(home, ".local", "state")
	}
	data, err := filepath.Abs(data)
	return PeersFile{state: filepath.Join(state, "tidemark"), data: data, address: address}, err
}

func (f PeersFile) dir() Dir { return Dir{FS: vfs.OS(f.state)} }

func addressPrefix(address string) string {
	return fmt.Sprintf("peers-%.8x-", sha256.Sum256([]byte(address)))
}

func (f PeersFile) name() string {
	return fmt.Sprintf("%s%.8x", addressPrefix(f.address), sha256.Sum256([]byte(f.data)))
}

// Path returns where the file is.
func (f PeersFile) Path() string { return filepath.Join(f.state, f.name()) }

// Load returns what Save has saved, or the zero value.
func (f PeersFile) Load() (p Peers, err error) {
	err = f.dir().load(f.name(), &p)
	if errors.Is(err, fs.ErrNotExist) {
		return Peers{}, nil
	}
	return p, err
}

// Save replaces the file. A node that has never had peers gets none.
func (f PeersFile) Save(cluster catalog.Cluster, members map[rpc.NodeID]string) error {
	if _, err := os.Stat(f.Path()); err != nil && len(members) == 0 {
		return nil
	}
	if err := f.dir().FS.MkdirAll("."); err != nil {
		return err
	}
	return f.dir().save(f.name(), Peers{Data: f.data, Address: f.address, Cluster: cluster, Members: members})
}

// Emptied reports whether another address has been served from this machine, and none of the data folders that it was
// served from belongs to the cluster any more. A file or folder that cannot be read proves nothing.
func (f PeersFile) Emptied(address string, cluster uint64) (emptied bool) {
	names, _ := f.dir().FS.List(".")
	for _, name := range names {
		if !strings.HasPrefix(name, addressPrefix(address)) || strings.HasSuffix(name, ".tmp") {
			continue
		}
		var p Peers
		if f.dir().load(name, &p) != nil {
			return false
		}
		saved, err := Dir{FS: vfs.OS(p.Data)}.Catalog()
		if err != nil || (saved != nil && saved.InitialCluster.Cluster.ID == cluster) {
			return false
		}
		emptied = true
	}
	return emptied
}
