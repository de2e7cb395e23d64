package vfs

import (
	"sync"
	"sync/atomic"
)

// Counted is an FS that knows how many of its files are open.
type Counted struct {
	FS
	open atomic.Int64
}

// OpenFiles returns that number.
func (c *Counted) OpenFiles() int { return int(c.open.Load()) }

func (c *Counted) Create(name string) (File, error) { return c.count(c.FS.Create(name)) }
func (c *Counted) Open(name string) (File, error)   { return c.count(c.FS.Open(name)) }

func (c *Counted) count(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return &countedFile{File: f, open: &c.open}, nil
}

type countedFile struct {
	File
	open   *atomic.Int64
	closed sync.Once
}

func (f *countedFile) Close() error {
	f.closed.Do(func() { f.open.Add(-1) })
	return f.File.Close()
}
