// Package known shows open bugs on real processes, each by a script in testdata that an independent test wrote. The README
// describes the bugs. When one is fixed, its script gives way to an ordinary test. They need root and .ci/install-clients:
//
//	go test -v -tags long -timeout 1h ./lab/known
//
// A script exits with 1 if its bug shows, 0 if not, and 2 if its set-up failed. With CONTROL=1 it leaves its trigger out.
package known
