package survivor

import (
	"context"
	"fmt"

	"github.com/harborlight/tidemark/internal/blockstore"
)

// beginFullStop keeps older releases off a disk from before cluster version 11. It refuses if this release would then
// refuse the bucket, since no release could start on the disk.
func (s *survivor) beginFullStop(q RecoveryRequest) error {
	if !q.WithoutBucket {
		b, err := s.openBucket()
		if err == nil && b != nil {
			err = blockstore.CheckFit(context.Background(), b, s.report.Cluster, s.report.Node)
		}
		if err != nil {
			return fmt.Errorf("nothing has been changed, as this release could not seal into the bucket: %w; "+
				"mend the bucket, or recover with the release that wrote this folder", err)
		}
	}
	return s.dir.BarOlderReleases()
}
