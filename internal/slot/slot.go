// Package slot maps keys to Redis Cluster's hash slots, and slots to ensembles.
package slot

// Count is the number of slots, fixed by the Redis Cluster protocol.
const Count = 16384

// Of returns the slot of a key. If the key has a non-empty {hash tag}, only that counts.
func Of[K ~string | ~[]byte](key K) int {
	from, to := tag(key)
	var crc uint16
	for i := from; i < to; i++ {
		crc = crc<<8 ^ crcTable[byte(crc>>8)^key[i]]
	}
	return int(crc) % Count
}

// Ensemble returns which of a cluster's ensembles owns a slot.
func Ensemble(slot, ensembles int) int { return slot * ensembles / Count }

// Range returns the first and last slot of an ensemble.
func Range(ensemble, ensembles int) (first, last int) {
	start := func(e int) int { return (e*Count + ensembles - 1) / ensembles }
	return start(ensemble), start(ensemble+1) - 1
}

func tag[K ~string | ~[]byte](key K) (from, to int) {
	open := -1
	for i := range len(key) {
		switch {
		case open < 0 && key[i] == '{':
			open = i
		case open >= 0 && key[i] == '}':
			if i == open+1 {
				return 0, len(key)
			}
			return open + 1, i
		}
	}
	return 0, len(key)
}

// crcTable is CRC-16/XMODEM, a byte at a time.
var crcTable = func() (table [256]uint16) {
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
		table[i] = crc
	}
	return table
}()
