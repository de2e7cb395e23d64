package recovery

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

const reportFormat = 1

// A Report describes the disk of a stopped node.
type Report struct {
	Cluster uint64     `json:"cluster"`
	Node    rpc.NodeID `json:"node"`
	// CopyVersion is the version of its copy of the catalog, which Members and Placements are from. LogVersion is that of its
	// replica of the catalog's log, or 0 if it has none that can be read.
	CopyVersion uint64                                `json:"copy_version"`
	LogVersion  uint64                                `json:"log_version"`
	Members     map[rpc.NodeID]catalog.Member         `json:"members"`
	Placements  map[multiraft.Group]catalog.Placement `json:"placements"`
	Replicas    map[multiraft.Group]multiraft.Remains `json:"replicas"`
	// Origins has the replicas that an earlier recovery revived, and that have not run since.
	Origins Origins `json:"origins,omitempty"`
	// Deletions has the latest finished deletion of each tenant's name, as far as the node knows.
	Deletions map[string]Deletion `json:"deletions,omitempty"`
	// Traces has, for each partition whose replica could be read, the names of which it has logged a deletion.
	Traces map[multiraft.Group]map[string]Trace `json:"traces,omitempty"`
	// RecentDeletions are those that its copy or its replica of the catalog has.
	RecentDeletions []catalog.RecentDeletion `json:"recent_deletions,omitempty"`
}

// reportFile is a Report as the operator carries it between machines.
type reportFile struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"crc32c"`
	Report   json.RawMessage `json:"report"`
}

// Encode returns the contents of a report's file.
func (r Report) Encode() ([]byte, error) {
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reportFile{reportFormat, codec.Checksum(0, body), body})
}

// DecodeReport reads what Encode wrote.
func DecodeReport(data []byte) (r Report, err error) {
	var file reportFile
	if json.Unmarshal(data, &file) != nil || file.Checksum != codec.Checksum(0, file.Report) {
		return r, errors.New("this is no intact report; make one with tidemark recover --report, and copy it unchanged")
	}
	if file.Format != reportFormat {
		return r, fmt.Errorf("make all reports with one release: %w", &codec.VersionError{Got: file.Format, Want: reportFormat})
	}
	err = json.Unmarshal(file.Report, &r)
	return r, err
}
