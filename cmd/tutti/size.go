package main

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag such as 512MiB or 4GB. It refuses whatever people could read in two ways.
type byteSize int64

var sizePattern = regexp.MustCompile(`^(\d+)(?:\.(\d+))? ?((?i:[kmgtpe]i?b?|b)?)$`)

func (b *byteSize) Set(text string) error {
	text = strings.TrimSpace(text)
	parts := sizePattern.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("write a number and a unit, with no comma or other separator, as in 1536MiB or 1.5GiB")
	}
	whole, fraction, unit := parts[1], parts[2], parts[3]
	if unit == "m" {
		return errors.New("m means thousandths of a byte to Kubernetes, and MiB to Docker: write MiB or GiB")
	}
	if len(fraction) == 3 && whole != "0" {
		return fmt.Errorf("that point could separate thousands: write %s%s%s if it does, and otherwise %[1]s.%[2]s0%[3]s", whole, fraction, unit)
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return errors.New("that is too large")
	}
	if n < humanize.MByte && strings.Trim(whole+fraction, "0") != "" {
		return fmt.Errorf("that is %d bytes, which is next to nothing: give a unit, as in 4096MiB or 4GiB", n)
	}
	*b = byteSize(n)
	return nil
}

func (b *byteSize) String() string {
	if *b == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*b))
}

func (*byteSize) Type() string { return "size" }
