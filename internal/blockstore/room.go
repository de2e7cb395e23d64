package blockstore

// The cache is the one thing on the disk that can be fetched again, so it gives way first. It keeps to its size, and like the
// retained files it never takes more than a third of the space that would be free without it, beyond LeastFreeBytes.
// A piece that finds no room on the disk stays in memory for a while, so that a full disk makes reads slower but not short.

// Trim shrinks the cache if the disk has filled. It must be called every second or so.
func (s *Store) Trim() {
	if s.cachedBytes.Load() > 0 {
		s.evictDownTo(s.allowedBytes())
	}
}

// allowedBytes is how much of the disk the cache may take now.
func (s *Store) allowedBytes() int64 {
	free, err := s.cfg.FS.Free()
	if err != nil {
		return 0
	}
	return max(0, min(s.cfg.CacheBytes, (free+s.cachedBytes.Load()-LeastFreeBytes)/3))
}

// evictDownTo evicts the pieces that were read longest ago, and reports whether that was enough.
func (s *Store) evictDownTo(bytes int64) bool {
	for s.cachedBytes.Load() > bytes {
		if _, _, ok := s.pieces.RemoveOldest(); !ok {
			return false
		}
	}
	return true
}

func (s *Store) evictPiece(id pieceID, f *file) {
	_, length := id.bounds()
	s.metrics.cacheBytes.Sub(float64(length))
	s.cachedBytes.Add(-id.diskBytes())
	f.discard()
}

// keep puts a piece where reads will find it.
func (s *Store) keep(id pieceID, data []byte) {
	s.loose.noteFetch(id, s.cfg.Clock.Mono())
	if id.isSlice || !s.keepOnDisk(id, data) {
		s.loose.add(id, data)
	}
	if id.block.released.Load() {
		s.dropPiece(id)
	}
}

func (s *Store) keepOnDisk(id pieceID, data []byte) (kept bool) {
	allowed := s.allowedBytes()
	s.cachedBytes.Add(id.diskBytes())
	f := s.newFile(id.block.Name)
	if !s.evictDownTo(allowed) || f.write(data) != nil {
		s.cachedBytes.Add(-id.diskBytes())
		return false
	}
	s.metrics.cacheBytes.Add(float64(len(data)))
	s.pieces.Add(id, f)
	return true
}

func (s *Store) dropPiece(id pieceID) {
	s.pieces.Remove(id)
	s.loose.drop(id)
}
