package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
)

func TestACongestedClientsPipelineIsTakenInSlowlyAndLosesNoTimeByThat(t *testing.T) {
	_, g, reader := setUp(t)
	endless := g.takeInWrite("k")
	endless.Launch(admission.Prompt)
	defer func() { g.leave(endless, time.Now()) }()
	for range 30 {
		call(t, g).send(slices.Repeat([]string{"SET k v"}, 100)...)
	}
	tries := 0
	await(t, "a pipeline outlasts the time of its first commands", func() bool {
		tries++
		last, began := fmt.Sprint("last", tries), time.Now()
		call(t, g).send(append(slices.Repeat([]string{"SET k v", "SET other v"}, 10), "SET "+last+" v")...)
		await(t, "its last write has applied", func() bool {
			reader.send("EXISTS " + last)
			return reader.reply() == "1"
		})
		return time.Since(began) > answerWithin
	})
}
