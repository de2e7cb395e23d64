package backup

import (
	"io"
	"os"
	"sync"
)

// A spool keeps write requests in a temporary file. It is safe for concurrent use.
type spool struct {
	mu       sync.Mutex
	file     *os.File
	requests []spooled
}

type spooled struct {
	bytes  int
	points int64
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "tidemark-requests-")
	if err != nil {
		return nil, err
	}
	return &spool{file: file}, os.Remove(file.Name())
}

func (s *spool) add(request []byte, points int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests = append(s.requests, spooled{len(request), points})
	_, err := s.file.Write(request)
	return err
}

// each must follow the last add.
func (s *spool) each(visit func(request []byte, points int64) error) error {
	if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	for _, r := range s.requests {
		request := make([]byte, r.bytes)
		if _, err := io.ReadFull(s.file, request); err != nil {
			return err
		}
		if err := visit(request, r.points); err != nil {
			return err
		}
	}
	return nil
}

// close takes a nil spool too.
func (s *spool) close() {
	if s != nil {
		_ = s.file.Close() // Nothing more is read from it.
	}
}
