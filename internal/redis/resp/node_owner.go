package resp

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// identify says whose share of the room for saved replies a write uses. That is its user's, whose addresses are its callers,
// or without a login its address's. The client's number is stored in replies, so every node and release must find the same.
func identify(pass *kv.Pass, id fair.ClientID) {
	pass.User = id.User
	address := id.Address.As16()
	pass.Client = max(uint32(xxh3.Hash(address[:])), 1)
	if id.User != "" {
		pass.Client, pass.Caller = max(uint32(xxh3.HashString(id.User)), 1), cmp.Or(pass.Caller, pass.Client)
	}
}
