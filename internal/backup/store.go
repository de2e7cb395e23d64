package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harborlight/tidemark/internal/vfs"
)

// A Store keeps the files of one backup.
type Store interface {
	// Put durably stores a file, and returns its size.
	Put(ctx context.Context, name string, r io.Reader) (int64, error)
	// Open fails with fs.ErrNotExist if there is no such file.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// Sibling returns the Store of another name in the same folder as this one.
	Sibling(name string) Store
}

// OpenStore returns the Store at a folder, or at s3://bucket/prefix. The store's
// address and credentials come from AWS's usual variables, files and roles.
func OpenStore(place string) (Store, error) {
	rest, isBucket := strings.CutPrefix(place, "s3://")
	if !isBucket {
		return folder{vfs.OS(place), place}, nil
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://s3.example.com")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		}),
		Secure: endpoint.Scheme == "https",
		Region: os.Getenv("AWS_REGION"),
	})
	name, prefix, _ := strings.Cut(rest, "/")
	return s3Store{client, name, prefix}, err
}

type folder struct {
	vfs.FS
	path string
}

func (f folder) Sibling(name string) Store {
	place := filepath.Join(f.path, "..", name)
	return folder{vfs.OS(place), place}
}

func (f folder) Put(_ context.Context, name string, r io.Reader) (int64, error) {
	if err := f.MkdirAll("."); err != nil {
		return 0, permanentError{err}
	}
	file, err := f.Create(name)
	if err != nil {
		return 0, permanentError{err}
	}
	size, err := io.Copy(file, r)
	return size, errors.Join(err, file.Sync(), file.Close(), f.SyncDir("."))
}

func (f folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, 0, 1<<62), file}, nil
}

type s3Store struct {
	client       *minio.Client
	name, prefix string
}

func (b s3Store) Sibling(name string) Store {
	return s3Store{b.client, b.name, path.Join(path.Dir(path.Clean(b.prefix)), name)}
}

// partSize allows archives of up to 160 GiB, in the 10,000 parts that S3 takes.
const partSize = 16 << 20

func (b s3Store) Put(ctx context.Context, name string, r io.Reader) (int64, error) {
	info, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), strictReader{r}, -1, minio.PutObjectOptions{
		PartSize: partSize, DisableContentSha256: true, SendContentMd5: true,
	})
	return info.Size, b.refusal(err)
}

// A strictReader hides io.ErrUnexpectedEOF, which the S3 client takes for the end of what it is to store.
// That is also the error of a node's answer that is cut short.
type strictReader struct{ io.Reader }

func (r strictReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the node's answer was cut short")
	}
	return n, err
}

func (b s3Store) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return body, b.refusal(err)
}

// refusal names the store in its refusals, which would otherwise read as the cluster's.
func (b s3Store) refusal(err error) error {
	if minio.ToErrorResponse(err).StatusCode/100 != 4 {
		return err
	}
	return permanentError{fmt.Errorf("bucket %s at %s refused; check its name, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION: %w",
		b.name, b.client.EndpointURL(), err)}
}
