// Package admission decides when a client's command may be sent to the cluster, and whether it may be sent again. It
// is for any process that sends commands on behalf of others, and keeps three rules however they travel:
//
//   - Order. One connection's commands of one slot take effect in order (Order, Settle). Its requests across slots are ordered by key (Sequence).
//   - The fence. A command waits for the earlier writes on which their clients may have given up (Fence).
//   - Doubt. A write that may have applied ends with its saved reply, or as unknown (Doubt).
//
// A command is sent once it has its Turn, its Place may start, and its Permit is clear. All three wait only for commands
// that were taken in earlier, so no two wait for each other.
package admission
