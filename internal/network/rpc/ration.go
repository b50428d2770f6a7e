package rpc

import (
	"net/http"

	"golang.org/x/sync/semaphore"
)

// Rationed serves only so many requests at once that their bodies together are no longer than one may be.
// The others wait unread. A body of unknown length counts as the longest. One may take any time, as long as it keeps arriving.
func Rationed(h http.Handler) http.Handler {
	room := semaphore.NewWeighted(maxBody)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		bytes := r.ContentLength
		if bytes < 0 || bytes > maxBody {
			bytes = maxBody
		}
		if err := room.Acquire(r.Context(), bytes); err != nil {
			Fail(w, err)
			return
		}
		defer room.Release(bytes)
		r.Body = &upload{ReadCloser: r.Body, w: w, tells: r.Header.Get(progressHeader) != ""}
		h.ServeHTTP(w, r)
	})
}
