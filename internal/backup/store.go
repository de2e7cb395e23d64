package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"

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
func OpenStore(place string, create bool) (s Store, err error) {
	if strings.HasPrefix(place, "s3://") {
		s.bucket, err = bucket.Open(place)
		return s, err
	}
	if create {
		err = vfs.OS(place).MkdirAll(".")
	}
	return Store{bucket: bucket.InFolder(vfs.OS(place))}, err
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
