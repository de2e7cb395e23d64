package vfs

import (
	"sync/atomic"
	"syscall"
	"time"
)

// Faulty is an FS that can be made to misbehave for a while. Each fault replaces
// the last of its kind, so a duration of zero ends it.
type Faulty struct {
	FS
	delay, readDelay                          atomic.Int64
	slow, slowReads, stalled, full, failsSync deadline
}

// NewFaulty wraps fsys, at first without any fault.
func NewFaulty(fsys FS) *Faulty { return &Faulty{FS: fsys} }

// Slow adds delay to every sync for the next d.
func (f *Faulty) Slow(delay, d time.Duration) {
	f.delay.Store(int64(delay))
	f.slow.set(d)
}

// SlowReads adds delay to every read for the next d.
func (f *Faulty) SlowReads(delay, d time.Duration) {
	f.readDelay.Store(int64(delay))
	f.slowReads.set(d)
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

func (f *Faulty) Open(name string) (File, error) {
	file, err := f.FS.Open(name)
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

func (f faultyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.slowReads.pending() {
		time.Sleep(time.Duration(f.disk.readDelay.Load()))
	}
	return f.File.ReadAt(p, offset)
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
