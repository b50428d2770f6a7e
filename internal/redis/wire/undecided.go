package wire

// Undecided is the text of the TRYAGAIN for a command that has met a request across slots. Only its first word is
// the same in release 0.3, so the rest tells a client that the node knows TUTTI.AGAIN.
const Undecided = "undecided: a request across slots has one of the keys, or is waiting for it"
