// Package formats checks that records and messages are still encoded as each release encoded them. A new field passes
// only if it changes nothing while it is unset. At a release, add its examples with
//
//	go test ./lab/formats -record 0.5.0
//
// Those of 0.4.0 are only of stored forms, since no later release exchanges a message with it.
package formats
