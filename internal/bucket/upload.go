package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"path"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harborlight/tidemark/internal/clock"
)

// abortPatience is how long a busy server is asked to drop an upload that has failed.
const abortPatience = time.Minute

// upload stores an object of unknown size, in parts. The S3 client's own would abort a failed upload only once, which a busy
// server refuses too. The parts would then be kept and billed, and no listing of objects would show them.
func (b s3) upload(ctx context.Context, name string, r io.Reader) error {
	core, key := minio.Core{Client: b.client}, path.Join(b.prefix, name)
	id, err := core.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return b.explain(name, err)
	}
	var parts []minio.CompletePart
	var data bytes.Buffer
	for more := true; more && err == nil; {
		data.Reset()
		if _, err = io.CopyN(&data, r, partSize); err == io.EOF {
			more, err = false, nil
		}
		if err != nil || (data.Len() == 0 && len(parts) > 0) {
			break
		}
		sum := md5.Sum(data.Bytes())
		options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:]), DisableContentSha256: true}
		var part minio.ObjectPart
		part, err = core.PutObjectPart(ctx, b.name, key, id, len(parts)+1, bytes.NewReader(data.Bytes()), int64(data.Len()), options)
		parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	if err == nil {
		_, err = core.CompleteMultipartUpload(ctx, b.name, key, id, parts, minio.PutObjectOptions{})
	}
	if err != nil {
		aborting, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortPatience)
		defer cancel()
		for errors.Is(b.explain(name, core.AbortMultipartUpload(aborting, b.name, key, id)), ErrBusy) && clock.Sleep(aborting, time.Second) {
		}
	}
	return b.explain(name, err)
}
