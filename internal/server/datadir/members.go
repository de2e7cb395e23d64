package datadir

import (
	"os"
	"strings"
)

// Members says which cluster a node was last in. It only keeps "tidemark init" from founding a second one on wiped disks.
type Members struct {
	Cluster uint64 `json:"cluster"`
	// Peers are the addresses of the other members.
	Peers []string `json:"peers"`
}

func (s State) membersName() string {
	return strings.Replace(s.progressName(), "progress", "members", 1)
}

// Members returns what SaveMembers last saved, or none if that cannot be read.
func (s State) Members() (m Members) {
	if s.dir().load(s.membersName(), &m) != nil {
		return Members{}
	}
	return m
}

// SaveMembers replaces that.
func (s State) SaveMembers(m Members) error {
	if err := os.MkdirAll(s.folder, 0o755); err != nil {
		return err
	}
	return s.dir().save(s.membersName(), m)
}
