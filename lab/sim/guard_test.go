package sim

import (
	"strings"
	"testing"
)

// Ann's hold has ended, and Bob has bought the seat. Her payment checks only her order, whose slot finds the request conditional.
func TestAPaymentThatChecksOnlyItsOrderTakesNobodysSeat(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("CAS.SET a 0 open")
		s.exchange("CAS.SET d 0 bob")
		c, _ := s.coordinate("CAS.DO b IFEQ a open SET a paid SET d ann", 9*stepsInAll)
		result, _, _ := c.Outcome()
		s.require(strings.HasPrefix(result.Error, "GUARDED ") && s.exchange("GET d").reply == "$3\r\nbob\r\n", "the payment gives %v", result)
	})
}
