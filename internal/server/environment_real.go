//go:build !faults

package server

import (
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/vfs"
)

func newEnvironment(data string) environment {
	return environment{
		clock: clock.System(), disk: vfs.OS(data),
		wrapBucket: func(b bucket.Bucket) bucket.Bucket { return b },
		routes:     func(*node) []rest.Route { return nil },
	}
}
