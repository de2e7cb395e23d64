package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/bucket"
)

// A copy of the bucket at the bucket's own address has all the same objects. So the cluster records a bucket's identity:
// the random content of an object that is never rewritten, and when the store made that object, which a copy changes.

// ErrOtherBucket says that the bucket is not the one whose identity was recorded.
var ErrOtherBucket = errors.New("this node's bucket is a copy of the cluster's, or another one at the same address")

func (s *Store) identityObject() string { return path.Join(ClusterFolder(s.cfg.Cluster), "identity") }

// Identity returns the bucket's identity, and first gives it one if it has none.
func (s *Store) Identity(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.cfg.Bucket.Swap(ctx, s.identityObject(), fmt.Appendf(nil, "%016x", rand.Uint64()), bucket.Absent)
	if err != nil && !errors.Is(err, bucket.ErrChanged) {
		return "", err
	}
	content, born, err := s.readIdentity(ctx)
	if err != nil {
		return "", err
	}
	return content + " " + born, nil
}

// CheckIdentity fails with ErrOtherBucket unless the bucket has an identity that Identity returned earlier. Times are
// compared only if both are known, since some mounts of a folder do not tell them.
func (s *Store) CheckIdentity(ctx context.Context, recorded string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	content, born, err := s.readIdentity(ctx)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ownContent, ownBorn, _ := strings.Cut(recorded, " ")
	if err != nil || content != ownContent || (born != ownBorn && born != "" && ownBorn != "") {
		return ErrOtherBucket
	}
	return nil
}

func (s *Store) readIdentity(ctx context.Context) (content, born string, _ error) {
	data, _, err := s.cfg.Bucket.Load(ctx, s.identityObject())
	if err == nil {
		born, err = s.cfg.Bucket.Born(ctx, s.identityObject())
	}
	return fmt.Sprintf("%016x", xxh3.Hash(data)), born, s.metrics.lookup(ctx, err)
}
