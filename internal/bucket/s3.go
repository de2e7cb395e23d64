package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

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

// A strictReader hides io.ErrUnexpectedEOF, the error of an HTTP answer that is cut short. The S3 client would take
// it for the end of what it is to store, and a reader for the end of the object.
type strictReader struct{ io.Reader }

func (r strictReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the transfer was cut short")
	}
	return n, err
}

func (b s3) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	if size == ToTheEnd {
		return b.upload(ctx, name, strictReader{r})
	}
	options := minio.PutObjectOptions{DisableContentSha256: true, SendContentMd5: true}
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), r, size, options)
	return b.explain(name, err)
}

func (b s3) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, _, err := b.get(ctx, name, offset, length)
	return body, err
}

func (b s3) get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, Tag, error) {
	var options minio.GetObjectOptions
	if length != ToTheEnd {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return nil, Absent, err
		}
	}
	body, info, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if minio.ToErrorResponse(err).Code == "InvalidRange" {
		return http.NoBody, Absent, nil // The object ends before the range, and so does what a folder gives.
	} else if err != nil {
		return nil, Absent, b.explain(name, err)
	}
	isPage := strings.HasPrefix(header.Get("Content-Type"), "text/html")
	if header.Get("Content-Range") == "" && (offset > 0 || isPage) {
		_ = body.Close()
		return nil, Absent, b.notS3(http.StatusOK)
	}
	return struct {
		io.Reader
		io.Closer
	}{strictReader{body}, body}, Tag(info.ETag), nil
}

func (b s3) Load(ctx context.Context, name string) ([]byte, Tag, error) {
	body, tag, err := b.get(ctx, name, 0, ToTheEnd)
	if err != nil {
		return nil, Absent, err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxRecordBytes))
	return data, tag, err
}

func (b s3) Born(ctx context.Context, name string) (string, error) {
	info, err := b.client.StatObject(ctx, b.name, path.Join(b.prefix, name), minio.StatObjectOptions{})
	if err != nil {
		return "", b.explain(name, err)
	}
	return info.LastModified.UTC().Format(time.RFC3339), nil
}

func (b s3) Swap(ctx context.Context, name string, data []byte, old Tag) error {
	options := minio.PutObjectOptions{DisableContentSha256: true, SendContentMd5: true, DisableMultipart: true}
	if old == Absent {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(old))
	}
	key := path.Join(b.prefix, name)
	_, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)), options)
	status := minio.ToErrorResponse(err).StatusCode
	err = b.explain(name, err)
	if status == http.StatusPreconditionFailed || status == http.StatusConflict || errors.Is(err, fs.ErrNotExist) {
		return ErrChanged
	}
	return err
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
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrRefused) && !isBusy(response)
}

func isBusy(response minio.ErrorResponse) bool {
	switch response.Code {
	case "RequestTimeout", "SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled":
		return true
	}
	status := response.StatusCode
	return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || (status/100 == 5 && status != http.StatusNotImplemented)
}

func (b s3) explain(name string, err error) error {
	response := minio.ToErrorResponse(err)
	switch {
	case response.StatusCode == http.StatusNotFound && response.XMLName.Local == "":
		// The client calls any 404 NoSuchKey, also one from a proxy that has no route.
		return b.notS3(response.StatusCode)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("the connection to bucket %s was closed: %v", b.name, err)
	case response.Code == minio.NoSuchKey:
		return fmt.Errorf("%s in bucket %s: %w", name, b.name, fs.ErrNotExist)
	case isBusy(response):
		return fmt.Errorf("bucket %s at %s %w: %w", b.name, b.client.EndpointURL(), ErrBusy, err)
	case response.StatusCode/100 == 4:
		return fmt.Errorf("bucket %s at %s %w; check its name, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION: %w",
			b.name, b.client.EndpointURL(), ErrRefused, err)
	}
	return err
}

func (b s3) notS3(status int) error {
	return fmt.Errorf("bucket %s at %s gave an answer of %d that is not S3's; check the endpoint, and any proxy before it",
		b.name, b.client.EndpointURL(), status)
}
