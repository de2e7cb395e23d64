package partition

import (
	"cmp"
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/exemplars"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/partition/usage"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/watermark"
)

// CheckEntry returns an error if Replica.Apply could not decode an entry. Of a write's
// batches it checks only the versions, because the caller of ProposeWrite has decoded them.
func CheckEntry(entry []byte) (err error) {
	in := codec.NewReader(entry)
	in.Version(FormatVersion)
	switch kind := in.Byte(); kind {
	case kindWrite, kindWriteInPeriod:
		if kind == kindWriteInPeriod {
			in.Uvarint()
		}
		in.Uint32()
		for in.Len() > 0 && err == nil {
			err = batch.CheckVersion(in.Bytes())
		}
	case kindWatermark:
		err = watermark.CheckEntry(in.Rest())
	case kindRules:
		err = rulestate.CheckEntry(in.Rest())
	case kindFence:
		err = codec.UnmarshalStrict(in.Rest(), new(partitionpb.FenceEntry))
	case kindForget:
		_, _, err = decodeForget(in.Rest())
	case kindMetadata:
		err = metadata.CheckEntry(in.Rest())
	case kindUsage:
		err = usage.CheckEntry(in.Rest())
	case kindExemplars:
		err = exemplars.CheckEntry(in.Rest())
	case kindPager:
		err = pagerstate.CheckEntry(in.Rest())
	case kindCut:
		err = codec.UnmarshalStrict(in.Rest(), new(partitionpb.CutEntry))
	case kindEpoch:
		in.Uvarint()
	case kindBlocks:
		_, err = block.DecodeList(in.Rest())
	case kindDeleteSeries, kindRepeatedDeletion, kindInheritedDeletion:
		if kind == kindInheritedDeletion {
			in.Uvarint()
		}
		_, err = shard.DecodeDeletion(in.Rest())
	case kindDeleteTenant:
		err = codec.UnmarshalStrict(in.Rest(), new(partitionpb.DeleteTenantEntry))
	case kindDashboard:
		err = dashboard.CheckEntry(in.Rest())
	case kindHistory:
		err = history.CheckEntry(in.Rest())
	case kindSave:
		err = codec.UnmarshalStrict(in.Rest(), new(partitionpb.SaveEntry))
	case kindLeastEpochs:
		err = codec.UnmarshalStrict(in.Rest(), new(partitionpb.LeastEpochsEntry))
	case kindRecovery:
		err = codec.UnmarshalStrict(in.Rest(), new(partitionpb.RecoveryEntry))
	default:
		err = unknownKind(kind)
	}
	return cmp.Or(in.Err(), err, in.Finish())
}

func unknownKind(kind byte) error {
	return fmt.Errorf("an entry of kind %d was %w", kind, codec.ErrVersion)
}

// CheckSnapshot returns an error if a snapshot is not in this build's formats. It changes nothing on disk.
func CheckSnapshot(dir vfs.FS, from multiraft.Snapshot) error {
	shardState, err := new(Replica).restoreAllButShard(from.State)
	if err != nil || shardState == nil {
		return err
	}
	return shard.CheckSnapshot(dir, shardState)
}
