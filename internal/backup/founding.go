package backup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/bucket"
)

// This file has what "tidemark init" asks of a backup or a bucket.

// Check returns an error unless the store has a backup whose settings can be loaded.
func Check(ctx context.Context, from Store) error {
	if _, err := loadManifest(ctx, from); !errors.Is(err, errLaterRunUnknown) {
		return err
	}
	return nil
}

// ClustersIn returns the IDs of the clusters that have a catalog in a bucket.
func ClustersIn(ctx context.Context, b bucket.Bucket) ([]string, error) {
	names, err := b.List(ctx, catalogsFolder)
	return slices.DeleteFunc(names, func(name string) bool { return strings.ContainsAny(name, "-.") }), err
}

// CheckBucket is Check for a cluster's bucket.
func CheckBucket(ctx context.Context, from bucket.Bucket, o BucketOptions) error {
	_, err := findCatalog(ctx, watchedBucket{from}, o.Cluster)
	return err
}
