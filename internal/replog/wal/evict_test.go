package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/disk"
)

type cachedFile struct {
	disk.File
	evicted int64
}

func (f *cachedFile) Evict(size int64) { f.evicted = max(f.evicted, size) }

func TestOnlyTheNewestPartOfTheLogStaysCached(t *testing.T) {
	const segmentBytes, batchBytes = 64 << 20, 300_000
	var l Log
	for end := Offset(batchBytes); end < 3*cachedBytes; end += batchBytes {
		if start := end / segmentBytes * segmentBytes; int(start/segmentBytes) == len(l.segments) {
			l.segments = append(l.segments, segment{start, &cachedFile{}})
		}
		l.evict(end)
		cached := int64(end)
		for _, s := range l.segments {
			cached -= min(s.file.(*cachedFile).evicted, segmentBytes)
		}
		require.GreaterOrEqual(t, cached, min(int64(end), cachedBytes))
		require.Less(t, cached, int64(cachedBytes+evictBytes))
	}
}
