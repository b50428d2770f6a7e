package main

import "slices"

// catalog is the deliberate bugs. The F numbers are those of docs/protocol.md.
var catalog = slices.Concat(
	durabilityBugs,
	storeBugs,
	watchBugs,
	cutBugs,
	laneBugs,
	readingBugs,
	lookupBugs,
	electionBugs,
	restartBugs,
	invariantBugs,
	sealBugs,
	repairBugs,
	viewBugs,
	leaseBugs,
	progressBugs,
	replyBugs,
	admissionBugs,
	timeBugs,
	elapsedBugs,
	rootBugs,
	recoveryBugs,
	nameBugs,
	historyBugs,
	commandBugs,
	guardBugs,
	basketBugs,
	marketBugs, queueBugs,
	interpreterBugs,
	scriptBugs,
	sharingBugs,
	userBugs,
	upgradeBugs,
)
