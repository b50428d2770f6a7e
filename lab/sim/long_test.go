//go:build long

package sim

import "testing"

func TestASlowNodeHandsOverAThirdOf4096Ensembles(t *testing.T) { slowNodeHandsOver(t, 4096) }
