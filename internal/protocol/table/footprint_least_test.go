package table

import "testing"

func TestLeastNeedsIsNeverTooHighForAMixOfSizes(t *testing.T) {
	const small, large = 50, 64 << 10
	for _, seats := range []int{0, 10, 1000} {
		if least, needs := LeastNeeds(seats+1, seats*small+large), seats*needsOf(0, small)+needsOf(0, large); least > needs {
			t.Errorf("beside %d seats, %d bytes are taken for %d", seats, needs, least)
		}
	}
}
