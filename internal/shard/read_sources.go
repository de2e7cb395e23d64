package shard

import (
	"math"

	"github.com/harborlight/tidemark/internal/shard/table"
)

// knownSources remember what a reader has looked up in a shard's files and blocks, which never change. The next series is nearly
// always of the same tenant and shard. Each is kept at its position in its list, and looked up again if another has taken that.
type knownSources struct {
	files  []knownFile
	blocks []knownBlock
}

type knownFile struct {
	of     *table.Table
	tenant uint32
	extent *table.Extent
}

type knownBlock struct {
	of        *sealedBlock
	tenant    uint32
	hasTenant bool
	opened    *table.Table
}

// extent is table.Table.ExtentOf.
func (k *knownSources) extent(position int, t *table.Table, tenant uint32) *table.Extent {
	for position >= len(k.files) {
		k.files = append(k.files, knownFile{})
	}
	f := &k.files[position]
	if f.of != t || f.tenant != tenant {
		*f = knownFile{t, tenant, t.ExtentOf(tenant)}
	}
	return f.extent
}

func (k *knownSources) block(position int, b *sealedBlock, tenant uint32) *knownBlock {
	for position >= len(k.blocks) {
		k.blocks = append(k.blocks, knownBlock{})
	}
	known := &k.blocks[position]
	if known.of != b || known.tenant != tenant {
		*known = knownBlock{of: b, tenant: tenant, hasTenant: b.Overlaps(tenant, math.MinInt64, math.MaxInt64)}
	}
	return known
}

func (k *knownBlock) open() (_ *table.Table, err error) {
	if k.opened == nil {
		k.opened, err = k.of.open()
	}
	return k.opened, err
}
