package watermark

// The versions of the rules by which a partition applies its log. A tick names them, so an old log replays as it first did.
const (
	versionLastingWaits       = 3
	versionPatientLosses      = 4
	versionTrailingWatermarks = 4
	versionShortMerges        = 4
	versionLastingReleases    = 4
	versionRememberedLosses   = 8
	versionUnbrokenRuns       = 8
	versionSources            = 9
	versionSuccessors         = 10
	versionKnownPauses        = 10
	versionEarlyReleases      = 10
	versionSites              = 10
	versionCountedEnds        = 10
	versionCountedDeletions   = 10
	versionDatedPauses        = 11
	versionExactSilences      = 11
	versionLeapTrials         = 11
	versionReadingAhead       = 11
	versionShortOutages       = 11
	versionLastHosts          = 11
	versionUnorderedBacklogs  = 11
	versionLookingAgain       = 12
	versionExitedZones        = 12
	versionDeletedTroubles    = 12
	versionResumedBacklogs    = 12
	versionJitteredPauses     = 12
)
