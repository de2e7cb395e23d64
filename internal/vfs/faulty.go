package vfs

import (
	"sync/atomic"
	"syscall"
	"time"
)

// Faulty is an FS whose writes can be made to misbehave for a while. Reads are
// left alone, as the page cache would serve most of them. Each fault replaces
// the last of its kind, so a duration of zero ends it.
type Faulty struct {
	FS
	delay                          atomic.Int64
	slow, stalled, full, failsSync deadline
}

// NewFaulty wraps fsys, at first without any fault.
func NewFaulty(fsys FS) *Faulty { return &Faulty{FS: fsys} }

// Slow adds delay to every sync for the next d.
func (f *Faulty) Slow(delay, d time.Duration) {
	f.delay.Store(int64(delay))
	f.slow.set(d)
}

// Stall makes writes and syncs hang for the next d.
func (f *Faulty) Stall(d time.Duration) { f.stalled.set(d) }

// Fill makes the disk full for the next d.
func (f *Faulty) Fill(d time.Duration) { f.full.set(d) }

// FailSync makes syncs fail with an I/O error for the next d.
func (f *Faulty) FailSync(d time.Duration) { f.failsSync.set(d) }

func (f *Faulty) Create(name string) (File, error) {
	f.stalled.wait()
	file, err := f.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return faultyFile{file, f}, nil
}

func (f *Faulty) SyncDir(dir string) error {
	if err := f.beforeSync(); err != nil {
		return err
	}
	return f.FS.SyncDir(dir)
}

func (f *Faulty) Free() (int64, error) {
	if f.full.pending() {
		return 0, nil
	}
	return f.FS.Free()
}

func (f *Faulty) beforeSync() error {
	f.stalled.wait()
	if f.slow.pending() {
		time.Sleep(time.Duration(f.delay.Load()))
	}
	if f.failsSync.pending() {
		return syscall.EIO
	}
	return nil
}

type faultyFile struct {
	File
	disk *Faulty
}

func (f faultyFile) Write(p []byte) (int, error) {
	f.disk.stalled.wait()
	if f.disk.full.pending() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func (f faultyFile) Sync() error {
	if err := f.disk.beforeSync(); err != nil {
		return err
	}
	return f.File.Sync()
}

type deadline struct{ at atomic.Pointer[time.Time] }

func (d *deadline) set(after time.Duration) { d.at.Store(new(time.Now().Add(after))) }

func (d *deadline) pending() bool {
	at := d.at.Load()
	return at != nil && time.Now().Before(*at)
}

func (d *deadline) wait() {
	for d.pending() {
		time.Sleep(10 * time.Millisecond)
	}
}
