package memory

// HugePages has the addresses in the heap that have been moved to huge pages.
type HugePages map[uintptr]bool
