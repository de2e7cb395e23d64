package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Peers says which cluster a data folder belonged to when it was last served at an address.
type Peers struct {
	// Host is the machine's name, Data the folder's absolute path there, and Address the node's peer address.
	Host    string          `json:"host"`
	Data    string          `json:"data"`
	Address string          `json:"address"`
	Cluster catalog.Cluster `json:"cluster"`
	// Volume is where the file system that holds Data is mounted. It is empty if that is not known.
	Volume string `json:"volume,omitempty"`
	// Members has the peer addresses of the other members, as they were at a Version of the catalog.
	Version uint64                `json:"version,omitempty"`
	Members map[rpc.NodeID]string `json:"members"`
	// OutOfSight has the addresses of members that seem to share this machine, but ran while their folders could not be seen.
	OutOfSight []string `json:"out_of_sight,omitempty"`
	// Mark is the State.Mark, if there was one when the file was saved.
	Mark uint64 `json:"mark,omitempty"`
}

// State is what a node keeps outside its data folder, since an empty or old folder cannot say that it is one. Its files
// belong to one data folder and one peer address. A node works without them.
type State struct {
	folder              string
	host, data, address string
}

const peersKind, progressKind = "peers", "progress"

// StateOf returns the State of a data folder and a peer address. It is in the user's folder for state.
func StateOf(data, address string) (State, error) {
	folder := os.Getenv("XDG_STATE_HOME")
	if folder == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return State{}, err
		}
		folder = filepath.Join(home, ".local", "state")
	}
	host, err := os.Hostname()
	if err != nil {
		return State{}, err
	}
	data, err = filepath.Abs(data)
	return State{folder: filepath.Join(folder, "tidemark"), host: host, data: data, address: address}, err
}

func (s State) dir() Dir { return Dir{FS: vfs.OS(s.folder)} }

func namePrefix(kind, address string) string {
	return fmt.Sprintf("%s-%.8x-", kind, sha256.Sum256([]byte(address)))
}

func (s State) name(kind string) string {
	return fmt.Sprintf("%s%.8x", namePrefix(kind, s.address), sha256.Sum256([]byte(s.data)))
}

// PeersFile returns the path of the file that has the Peers.
func (s State) PeersFile() string { return filepath.Join(s.folder, s.name(peersKind)) }

// Peers returns what SavePeers has saved, or the zero value.
func (s State) Peers() (p Peers, err error) {
	err = s.dir().load(s.name(peersKind), &p)
	if errors.Is(err, fs.ErrNotExist) {
		return Peers{}, nil
	}
	return p, err
}

// SavePeers sets what Peers returns. A node that has never had peers gets no file.
func (s State) SavePeers(cluster catalog.Cluster, version uint64, members map[rpc.NodeID]string) error {
	if _, err := os.Stat(s.PeersFile()); err != nil && len(members) == 0 {
		return nil
	}
	if err := s.dir().FS.MkdirAll("."); err != nil {
		return err
	}
	p := Peers{Host: s.host, Data: s.data, Volume: volumeOf(s.data), Address: s.address, Cluster: cluster, Version: version, Members: members}
	was, err := s.Peers()
	if err == nil && was.Cluster.ID == cluster.ID {
		p.OutOfSight = was.OutOfSight
	}
	// Another machine's node may have its data at the same path, so a node takes only the mark that its own disk has.
	own := Dir{FS: vfs.OS(s.data)}.StateMark()
	// One that a crash has left in both files stays there, since a restored process may have found it meanwhile.
	takesMark := len(members) > 0 && own != 0 && own != was.Mark && own == s.savedMark(Peers{})
	p.Mark = was.Mark
	if takesMark {
		p.Mark = own
	}
	if err := s.dir().save(s.name(peersKind), p); err != nil || !takesMark {
		return err
	}
	return s.dir().FS.RemoveAll(s.markName())
}

// markName leaves out the peer address, since most single nodes get another in order to grow.
func (s State) markName() string { return fmt.Sprintf("mark-%.8x", sha256.Sum256([]byte(s.data))) }

// Mark returns a random number that stays in the folder for state, given the Peers that were read there. It makes one if there
// is none, and returns 0 if it cannot. The number moves into the peers file, so whoever finds it again has not missed that file.
func (s State) Mark(read Peers) uint64 {
	if mark := s.savedMark(read); mark != 0 {
		return mark
	}
	mark := rand.Uint64() | 1
	if s.dir().FS.MkdirAll(".") != nil || s.dir().save(s.markName(), mark) != nil {
		return 0
	}
	return mark
}

func (s State) savedMark(read Peers) (mark uint64) {
	if read.Mark != 0 || s.dir().load(s.markName(), &mark) != nil {
		return read.Mark
	}
	return mark
}

// PeersWithMark returns the peers files that a mark has moved into, at any address that the node has had.
// A crash can leave it in its own file too, where a process at another address would find it, so then it has not moved.
func (s State) PeersWithMark(mark uint64) (found []Peers) {
	var left uint64
	if err := s.dir().load(s.markName(), &left); mark == 0 || mark == left || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return nil
	}
	names, _ := s.dir().FS.List(".")
	for _, name := range names {
		var p Peers
		if strings.HasPrefix(name, peersKind) && !strings.HasSuffix(name, ".tmp") && s.dir().load(name, &p) == nil && p.Mark == mark {
			found = append(found, p)
		}
	}
	return found
}

// volumeOf returns the topmost folder of a path that is on the same file system as its end, or "" if one cannot be examined.
func volumeOf(path string) string {
	var here, above syscall.Stat_t
	for syscall.Stat(path, &here) == nil && syscall.Stat(filepath.Dir(path), &above) == nil {
		if here.Dev != above.Dev || path == filepath.Dir(path) {
			return path
		}
		path = filepath.Dir(path)
	}
	return ""
}

// LookFor reports whether a peers file says that a member of the cluster runs at an address on this machine, and if so, whether
// its catalog can be seen where that file says.
func (s State) LookFor(address string, cluster uint64) (neighbour, inSight bool) {
	names, _ := s.dir().FS.List(".")
	for _, name := range names {
		var p Peers
		if !strings.HasPrefix(name, namePrefix(peersKind, address)) || s.dir().load(name, &p) != nil ||
			p.Host != s.host || p.Data == s.data || p.Cluster.ID != cluster {
			continue
		}
		_, err := os.Stat(filepath.Join(p.Data, catalogFile))
		neighbour, inSight = true, inSight || !errors.Is(err, fs.ErrNotExist)
	}
	return neighbour, inSight
}

// NoteSight records in the peers file whether a running neighbour's folder can be seen. It must not run beside SavePeers.
func (s State) NoteSight(address string, inSight bool) error {
	p, err := s.Peers()
	switch noted := slices.Index(p.OutOfSight, address); {
	case err != nil || p.Cluster.ID == 0 || inSight == (noted < 0):
		return err
	case inSight:
		p.OutOfSight = slices.Delete(p.OutOfSight, noted, noted+1)
	default:
		p.OutOfSight = append(p.OutOfSight, address)
	}
	return s.dir().save(s.name(peersKind), p)
}

// LaterMembers returns the other members' addresses from the newest peers file of the same cluster, if that is a neighbour's
// and still names this node. They may include some that joined in its absence. The file of a removed node names nobody, and
// neither counts nor gets an answer.
func (s State) LaterMembers(own Peers) []string {
	newest := own
	names, _ := s.dir().FS.List(".")
	for _, name := range names {
		var p Peers
		if strings.HasPrefix(name, peersKind) && !strings.HasSuffix(name, ".tmp") && s.dir().load(name, &p) == nil &&
			p.Cluster.ID == own.Cluster.ID && p.Version > newest.Version && len(p.Members) > 0 {
			newest = p
		}
	}
	addresses := slices.Sorted(maps.Values(newest.Members))
	if len(own.Members) == 0 || !slices.Contains(addresses, s.address) {
		return nil
	}
	return slices.DeleteFunc(append(addresses, newest.Address), func(address string) bool { return address == s.address })
}

// Emptied reports whether another address has been served from this machine, and none of the data folders that it was
// served from belongs to the cluster any more. A file or folder that cannot be read proves nothing, and nor does the
// file of another machine that shares the user's home. Nor does this node's own folder: another container may have one at that path,
// or the address may have been this node's before it went to a peer. Nor does a folder that could not be seen even while its node ran,
// or one of this cluster whose volume is not mounted here.
func (s State) Emptied(address string, cluster uint64) (emptied bool) {
	if own, _ := s.Peers(); own.Cluster.ID == cluster && slices.Contains(own.OutOfSight, address) {
		return false
	}
	names, _ := s.dir().FS.List(".")
	for _, name := range names {
		if !strings.HasPrefix(name, namePrefix(peersKind, address)) || strings.HasSuffix(name, ".tmp") {
			continue
		}
		var p Peers
		if s.dir().load(name, &p) != nil {
			return false
		}
		if p.Host != s.host || p.Data == s.data {
			continue
		}
		if p.Volume != "" && volumeOf(p.Volume) != p.Volume {
			if p.Cluster.ID != cluster {
				continue // Such files are never deleted, and may be from long ago.
			}
			return false
		}
		dir := Dir{FS: vfs.OS(p.Data)}
		saved, err := dir.Catalog()
		if err != nil || (saved == nil && dir.HasDiscarded()) || (saved != nil && saved.InitialCluster.Cluster.ID == cluster) {
			return false
		}
		emptied = true
	}
	return emptied
}
