package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A Store keeps the files of one backup.
type Store struct {
	bucket bucket.Bucket
	// folder is empty, except in a sibling.
	folder string
}

// OpenStore returns the Store at a folder, or at s3://bucket/prefix. With create, it makes the folder if need be.
func OpenStore(place string, create bool) (Store, error) {
	if strings.HasPrefix(place, "s3://") {
		b, err := bucket.Open(place)
		return Store{bucket: watchedBucket{b}}, err
	}
	var err error
	if create {
		err = vfs.OS(place).MkdirAll(".")
	}
	return Store{bucket: watchedBucket{bucket.InFolder(vfs.OS(place))}}, err
}

// SiblingName returns the lasting name of the backup that since names beside a place. A link, such as "latest", may be
// moved, so it gives the name of the folder that it leads to.
func SiblingName(place, since string) (string, error) {
	name := path.Base(since)
	if strings.HasPrefix(place, "s3://") {
		return name, nil
	}
	// The parent is that of the folder itself, if the place is a link too. filepath.Join would give the link's.
	parent := place + "/../"
	target, err := filepath.EvalSymlinks(parent + name)
	if err != nil {
		return "", fmt.Errorf("--since %s must name a backup beside the new one: %w", name, err)
	}
	lasting := filepath.Base(target)
	linked, _ := os.Stat(target)
	beside, _ := os.Stat(parent + lasting) // What cannot be found is not the same file.
	if !os.SameFile(linked, beside) {
		return "", fmt.Errorf("--since %s is a link to %s, and a restore would look for %s beside the new backup; "+
			"put that folder there, or a link of its own name", name, target, lasting)
	}
	return lasting, nil
}

// sibling returns the Store of another name in the same folder as this one.
func (s Store) sibling(name string) Store { return Store{s.bucket, path.Join("..", name)} }

// put tells the store's own failures from those of r, which may do better from another replica.
func (s Store) put(ctx context.Context, name string, r io.Reader) error {
	err := s.bucket.Put(ctx, path.Join(s.folder, name), r, bucket.ToTheEnd)
	if _, ofTheDisk := errors.AsType[*fs.PathError](err); ofTheDisk || errors.Is(err, bucket.ErrRefused) {
		return client.Permanent{Err: err}
	}
	return err
}

// open fails with fs.ErrNotExist if there is no such file.
func (s Store) open(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.bucket.Get(ctx, path.Join(s.folder, name), 0, bucket.ToTheEnd)
}

func (s Store) has(ctx context.Context, name string) (bool, error) {
	r, err := s.open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, r.Close()
}

const (
	// readAttempts is how many requests in a row may bring nothing of an object.
	readAttempts = 3
	// uploadPatience is how long a store may take over one part of an upload, or over a listing.
	uploadPatience = 5 * time.Minute
	// anyLength is beyond the end of every object.
	anyLength = 1 << 50
)

// A watchedBucket gives up requests that stall, and takes a read up again where it broke off. An error from reading
// it is either an outage or says something of the object, such as that it is missing.
type watchedBucket struct{ bucket.Bucket }

func (b watchedBucket) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(uploadPatience, func() { cancel(fmt.Errorf("the store has taken nothing of %s for %v", name, uploadPatience)) })
	defer stalled.Stop()
	err := b.Bucket.Put(ctx, name, watchedUpload{r, stalled}, size)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// A watchedUpload has a timer run while the store, and not the reader, is being waited for.
type watchedUpload struct {
	io.Reader
	stalled *time.Timer
}

func (u watchedUpload) Read(p []byte) (int, error) {
	u.stalled.Stop()
	defer u.stalled.Reset(uploadPatience)
	return u.Reader.Read(p)
}

func (b watchedBucket) List(ctx context.Context, folder string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadPatience)
	defer cancel()
	var names []string
	err := whileBusy(ctx, func() (err error) {
		names, err = b.Bucket.List(ctx, folder)
		return err
	})
	return names, outageIf(err)
}

// whileBusy repeats a request for as long as the store asks for that, within bounds.
func whileBusy(ctx context.Context, request func() error) (err error) {
	_ = retry(ctx, func() error { // Its error is the last of these.
		if err = request(); errors.Is(err, bucket.ErrBusy) {
			return err
		}
		return nil
	})
	return err
}

func (b watchedBucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	r := &resumingReader{ctx: ctx, bucket: b.Bucket, name: name, offset: offset, end: offset + length}
	if length == bucket.ToTheEnd {
		r.end = anyLength
	}
	if err := r.open(); err != nil {
		return nil, err
	}
	return r, nil
}

type resumingReader struct {
	ctx         context.Context
	bucket      bucket.Bucket
	name        string
	offset, end int64
	body        io.ReadCloser
	attempts    int // since the last byte
	err         error
}

func (r *resumingReader) open() error {
	length := r.end - r.offset
	if length == anyLength {
		length = bucket.ToTheEnd
	}
	for {
		r.attempts++
		var body io.ReadCloser
		err := whileBusy(r.ctx, func() (err error) {
			body, err = client.UnlessStalled(r.ctx, patience, func(ctx context.Context) (io.ReadCloser, error) {
				return r.bucket.Get(ctx, r.name, r.offset, length)
			})
			return err
		})
		switch {
		case err == nil:
			r.body = body
			return nil
		case errors.Is(err, fs.ErrNotExist):
			return err
		case r.attempts >= readAttempts || errors.Is(err, bucket.ErrRefused) || errors.Is(err, bucket.ErrBusy):
			return r.failure(err)
		}
	}
}

// failure takes an error of the disk, such as a bad sector, to concern only this file.
func (r *resumingReader) failure(err error) error {
	if _, ofTheDisk := errors.AsType[*fs.PathError](err); ofTheDisk {
		return err
	}
	return outage{fmt.Errorf("reading %s: %w", r.name, err)}
}

func (r *resumingReader) Read(p []byte) (int, error) {
	for r.err == nil {
		n, err := r.body.Read(p)
		r.offset += int64(n)
		if n > 0 {
			r.attempts = 0
		}
		switch {
		case err == nil || err == io.EOF:
			return n, err
		case n > 0:
			return n, nil // The next read meets the error again.
		case r.offset == r.end:
			r.err = io.EOF
		case r.attempts >= readAttempts:
			r.err = r.failure(err)
		default:
			_ = r.body.Close()
			r.err = r.open()
		}
	}
	return 0, r.err
}

func (r *resumingReader) Close() error { return r.body.Close() }
