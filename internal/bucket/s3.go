package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// newS3Client returns a client that takes its address and credentials from AWS's usual variables, files and roles.
func newS3Client() (*minio.Client, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://s3.example.com")
	}
	return minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		}),
		Secure: endpoint.Scheme == "https",
		Region: os.Getenv("AWS_REGION"),
		// The library's default of ten would keep a query waiting for a server that is down.
		MaxRetries: 3,
	})
}

type s3 struct {
	client       *minio.Client
	name, prefix string
}

func openS3(name, prefix string) (Bucket, error) {
	client, err := newS3Client()
	if err != nil {
		return nil, err
	}
	return s3{client, name, prefix}, nil
}

// partSize allows objects of up to 160 GiB, in the 10,000 parts that S3 takes.
const partSize = 16 << 20

// A strictReader hides io.ErrUnexpectedEOF, which the S3 client takes for the end of what it is to store.
// That is also the error of an HTTP answer that is cut short.
type strictReader struct{ io.Reader }

func (r strictReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("what was to be stored was cut short")
	}
	return n, err
}

func (b s3) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	options := minio.PutObjectOptions{DisableContentSha256: true, SendContentMd5: true}
	if size == ToTheEnd {
		options.PartSize = partSize
		r = strictReader{r}
	}
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), r, size, options)
	return b.explain(name, err)
}

func (b s3) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if length != ToTheEnd {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return nil, err
		}
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	return body, b.explain(name, err)
}

func (b s3) List(ctx context.Context, folder string) ([]string, error) {
	var names []string
	options := minio.ListObjectsOptions{Prefix: path.Join(b.prefix, folder) + "/"}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, b.explain(folder, object.Err)
		}
		if _, name := path.Split(object.Key); name != "" {
			names = append(names, name)
		}
	}
	return names, ctx.Err()
}

func (b s3) Delete(ctx context.Context, name string) error {
	return b.explain(name, b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
}

// MayHideAbsence reports whether an error is a refusal such as some buckets give for an object that is missing. One that only says that the bucket is busy is not.
func MayHideAbsence(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	busy := response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusRequestTimeout
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrRefused) && !busy
}

func (b s3) explain(name string, err error) error {
	response := minio.ToErrorResponse(err)
	switch {
	case response.Code == minio.NoSuchKey:
		return fmt.Errorf("%s in bucket %s: %w", name, b.name, fs.ErrNotExist)
	case response.StatusCode/100 == 4:
		return fmt.Errorf("bucket %s at %s %w; check its name, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION: %w",
			b.name, b.client.EndpointURL(), ErrRefused, err)
	}
	return err
}
