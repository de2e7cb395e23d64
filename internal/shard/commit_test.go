package shard

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/harborlight/tidemark/internal/release"
)

// versionFor returns the cluster version at which a story runs: 8, unless TestStoriesWithAHead tells it.
func versionFor(t *testing.T) func() release.Version {
	if strings.HasPrefix(t.Name(), "TestStoriesWithAHead/") {
		return func() release.Version { return release.V9 }
	}
	return func() release.Version { return release.V8 }
}

func TestStoriesWithAHead(t *testing.T) {
	for _, story := range []func(*testing.T){
		TestReplicasKeepEveryPointThroughSealingAndFaults,
		TestDeletedPointsStayGoneThroughSealingAndFaults,
		TestAReplicaThatIsBehindPublishesNothing,
		TestGivingUpABlockLosesNoPointThatAFollowerStillHas,
		TestALeaderThatNeverSawThePartitionsOnlyBlockSavesItsPoints,
		TestNoBlockIsGivenUpWhileAReplicaCannotSaveItsPoints,
		TestPointsThatAReplicaStillHasOutlastTheLossOfTheirBlock,
		TestADamagedBlockThatWasGivenUpStopsNoRescue,
		TestARescuedPointStandsThoughTheFollowersHaveDifferentLists,
		TestARescuedPointStandsThoughNoFollowerHasAllOfTheLostBlock,
		TestTheEarliestValueThatAnyFollowerHasKeptStands,
		TestARescuedPointGivesWayToAnEarlierOneThatWasNotLost,
		TestARescuedPointStandsAgainstABlockThatBeginsEarlierAndEndsLater,
		TestARescuedPointStandsAgainstAnotherFollowersBlockThatBeginsEarlierAndEndsLater,
		TestBlocksRecordTheirPeriodsBesideOldOnesThatDoNot,
		TestAWholeRescueStandsAgainstABlockThatBeganBeforeAnUpgrade,
		TestAReplicaThatDoesNotAnswerKeepsNoCopyFromBeingDropped,
		TestSealingGoesOnThoughTheListingLacksTheFirstBlock,
		TestSealingAndCollectingGoOnThoughTheListingLacksAMergedBlock,
		TestABlockThatOnlyTheListingLacksIsNotUploadedAgain,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name())[1:], story)
	}
}
